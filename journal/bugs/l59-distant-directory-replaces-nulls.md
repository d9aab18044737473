# L59: a distant directory replaced a file's explicit nulls

Found by an independent test by a model.

**Symptom.** A file whose `owner` is null, appended as `/data/owner=sales/work/export/rows.parquet`, was stored with `sales`. A first append from below `lr=0.1/outputs/` got a column `lr`.

**Cause.** The fix of [L39](l39-partition-above-an-ordinary-directory.md) made every directory of an argument a partition again, as in 0.3.0. No rule can tell `owner=sales/export` from `day=7/data`.

**Fix.** If an ordinary directory of the argument lies between such a directory and the file, and the file has that column with only nulls, the append is refused. Keeping the nulls might drop a partition, and filling them might replace values. A file without the column still gets the directory's value, which replaces nothing.

The extra column stays, as in 0.3.0, although the test's script expects none: without it `day=7/data` loses its day. Making it optional was rejected, because a later append by a relative path would store null as the day. The refusals that follow name the column and change no data.

**Test.** `test_distant_directory_replaces_no_explicit_null`.

**Cost.** That refusal. One more pass over JSON Lines that lacks such a column; not measured.
