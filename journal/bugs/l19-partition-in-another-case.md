# L19: `Day=5/` was ignored for a column `day`

Found by an independent test by a model.

**Symptom.** `append t Day=5/` of JSON rows stored null in `day`.

**Cause.** A partition in the argument is ignored if it is no column, and names are case-sensitive. Hive and Spark ignore case.

**Fix.** It is refused if a column differs only in case, and neither the file nor another partition supplies that column. Filling the column was rejected, because no other name matches in another case.

**Test.** rows: `root_partition_in_another_case_is_refused_unless_its_column_has_values`.

**Cost.** That refusal.
