# L120: A `replace` applied a delete's filter to a widened column

Found by an independent test by a model. 0.5.0 has it too.

**Symptom.** A JSON column held dates and `""`. After the export, `sold_on IS NULL` deleted one row, and a timestamp widened the column. The `replace` with `if_greater` of that export committed 199 of 299 rows. A filter that no longer parsed, such as `d LIKE '2024%'`, failed the import with `invalid filter`, which named no delete.

**Cause.** A delete was passed on as its filter's text alone. The tasks parsed it, and read the source, with the latest schema, in which `""` is null.

| Widening | Meaning of an earlier filter |
| --- | --- |
| Dates and `""` as text, to a time | Changes: `""` is null, and the spelling is lost |
| Nulls or empty lists, to any type; text, to permanent text | Kept, if the filter still parses |
| Integers, to `Float64` | Kept, except that `v <= 0.99999999999999999999` then matches 1, and `v = id` no longer parses |
| A time, to a finer unit | Kept |

| Option | Verdict |
| --- | --- |
| Read the source with the delete's schema | A source that is imported after the widening has already stored `""` as null. It would serve only a source that was stored earlier, and was not built. |
| Refuse every filter whose column has changed its type | One fraction in a column of integers would end imports that are right today. |
| Check only in the `history` task | The tasks that apply the filter are planned later, and may have a wider schema. |
| **Pass the columns with the filter, and check wherever it is applied** | Chosen |

**Fix.** `Deletes` has each filter that tested a column that could widen, with its version and those columns. `check_filter_meaning` runs in the `history`, `filter` and `resolve` tasks. It ends the import in `conflict` in the cases above that change the meaning, and names the version, the filter and the column.

**Elsewhere.** An update selects its rows by key and has no filter. A delete that meets a new schema before its commit is evaluated again.

**Tests.** All six cases of `test_filter_that_changed_its_meaning_is_a_conflict` failed without the fix. `test_filter_that_kept_its_meaning_is_resolved` guards against needless conflicts. No test widens a column between a `history` job and the next job.

**Cost.** An import now ends in `conflict` for any such filter on dates as text, also if the source has no `""` and the result was right. The intermediate files of deletes hold such a filter twice.
