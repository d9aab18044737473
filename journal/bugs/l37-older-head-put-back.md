# L37: with an older head, cleanup deleted later commits

Found by an independent test by a model.

**Symptom.** An operator replaced a lost head by that of a backup. `verify` passed, and once new writes had reused the transaction numbers, cleanup deleted the data files of all later commits.

**Cause.** `Head::explain_garbage` takes every unreferenced object below the head's counters for garbage, and a head was assumed never to go back.

**Fix.** A pass first compares its listing with the head. A metadata object beyond the next sequence number, a file of a transaction number that the head has not assigned, or a file whose number has another id in the outcomes proves that the head went back. The last rule still holds after new writes have reused the numbers, and only cleanup removes outcomes. The pass then fails before it expires or deletes anything, the leader opens no transaction, and `verify` lists the objects. A leader that has seen a newer head refuses at once.

A listing before a leader's first write was rejected: it would add one request for each 1,000 objects to every failover. So writes are accepted until a new leader's first pass has listed the table; their files are kept too.

**Tests.** table: `sweep_keeps_the_commits_that_an_older_copy_of_the_head_lacks`, and `running_leader_refuses_an_older_copy_of_the_head`, which replaces a test that appended to such a head; `test_cleanup_keeps_later_data_files_after_an_older_head_is_put_back`.

**Cost.** `verify` lists the table and reads its archive once more. A copy that was taken during writes, against the manual, refuses writes until the objects that `verify` lists are moved away.

**Limit.** If every later commit was of a transaction that the older head shows as open, and there were only two or three swaps, the objects equal those of swaps that failed. No rule can tell them apart.
