# L51: the step for a copied store missed writes that have no file

Found by an independent test by a model.

**Symptom.** Under 0.3.0, a copy's delete of a whole data file, its restore and its drop of an index were [committed to the original](l2-address-is-not-a-cluster.md). `verify` passed, so the step ended with the rows or the index still missing.

**Cause.** The step said that such a write "shows as a missing file". These commits refer to no new file.

**Fix.** The step compares the tables and the version histories of both clusters, and uses `verify` only to find the objects to copy.

**Test.** None in the repository, because the step starts from the 0.3.0 program. It was followed on real processes. The histories showed an append, a delete of one row, a delete of a whole file, a restore, a dropped index and an added column; `verify` showed only the first two. After the step, each table had its rows, columns and index. The lists of tables showed a dropped table, whose rows the copy still served. An import through the copy did not commit in that run.

**Limit.** A version does not record which cluster received its request, so the operator must know what was sent to each.

**Cost.** None.
