# H12: one damaged trailer stopped the file store

Found by an independent test by a model.

**Symptom.** After one bit of a data file's trailer changed, the store did not start.

**Cause.** A damaged trailer makes the key unknown, and without a head a table would seem not to exist.

**Fix.** Each file has two copies of its trailer, each with its own hash, so any damage that leaves one intact is recovered. A third suffix covers both, which makes the file valid for earlier releases: the stores of 0.3.0 and 0.5.0 read it. In a file with one copy, the store corrects one flipped bit by the hash. A first fix skipped the file, which caused [L56](l56-import-omits-damaged-trailer.md).

**Left.** If both copies are lost, as by a truncation or a zeroed sector, the store refuses to start. Any key could be that file's, so every listing, 404 and older head would be a possible wrong answer.

**Rejected.** Earlier releases would ignore a file with the key's hash in its name. A backup can omit extended attributes. A separate log of keys needs its own compaction, and would give a wrong key to a reused number after a restore of the directory.

**Tests.** `test_file_store_starts_with_a_damaged_trailer`, and `object_survives_any_damage_that_leaves_one_copy_of_its_trailer`. `test_file_store_starts_with_an_emptied_file` is expected to fail.

**Cost.** About 70 bytes and the length of the key for each object.
