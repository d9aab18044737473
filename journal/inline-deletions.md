# Deleted offsets in the manifest

**Problem.** A write rewrote one deletion file for each fragment that it changed: a read, an upload and a read-back, 32 at a time, and then a load on each query node. For 1,000 scattered keys that is 96 sequential round trips.

| Option | For a commit that changes 1,000 fragments, by arithmetic | |
| --- | --- | --- |
| A file for each fragment | 3,000 requests | Replaced |
| One file with the whole bitmap of each changed fragment | 1,000 reads when cold, and 2.5 MB if 5% of 25,000 rows are deleted. The file stays until its last bitmap is superseded. | Not built |
| Offsets in the manifest, and files for at most 32 fragments | 96 requests in 3 round trips | Chosen |

Only the chosen option was built, and its time has not been measured. `scattered_deletions_write_few_files_and_survive_a_rebase` checks the number of files.

- A fragment with over 256 inline offsets gets a file in any case, which bounds the manifest.
- A commit that changes at most 32 fragments writes the same files as before, so outside readers of small tables see no difference.
- An outside reader that knows only `deletion_path` would silently return rows that are deleted inline. For such a fragment `deletion_path` therefore names the manifest, which is no bitmap, and that reader fails.
- A query node keeps the bytes of a deletion file beside its decoded bitmap, because each change of the inline offsets decodes it again. That doubles the memory of deletions.
