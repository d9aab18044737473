# Files that every worker reads

**Problem.** When training ends, every worker reads the same model, and later every partition task reads the same calibration queries. One object is on one store. At 1,000 workers and 50M x 64 that is 5.4 GB from a store that moves 200 MB/s: 27 s, by arithmetic. At 2 billion x 768 it is 80 GB from one S3 key. Plans and manifests are no such problem, since workers get their part in the lease.

Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Whole replicas | One worker would upload 32 copies, or a further stage would make them. |
| Read the centroids from the outputs of the training tasks, which are already spread | Each of 20,000 leases would list 45 files. |
| Workers pass the model to each other | A new transport with its own failures, for a few MB |
| A second copy in up to 64 stripes (chosen) | One more upload of the model. Stripe paths follow from the file's path and size, so no lease, log or format changes. |

The file's own checksums verify the joined stripes. A missing or corrupt stripe only makes the reader fall back to the file, so stripes need no entry in the build log, and cleanup [retains them with their file](bugs/h114-model-read-from-one-object.md). A stripe has at least 32 KiB on several endpoints, and 4 MiB on one, where requests cost money and only large models matter.

**The cache was too small for the production model.** A worker kept shared files in 1/32 of its memory limit. At 3 GiB that is 96 MiB, so every task would have read a model of 201 MB again. It is now 1/12.
