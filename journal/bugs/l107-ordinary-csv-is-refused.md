# L107: the fixes refused ordinary CSV

Found by an independent test by a model.

**How it showed.** `19.99, 5.5, 12.50`, `40.7128, 51.507350` and `0.5, 0.250` were refused, although 0.5.0 read them rightly. So were numbers after a file with only `""` in their column, but not before it. `""` among dates matched `v < '2024-02-01'`, so a delete of old rows removed those without a date.

**Cause.** Each fix had chosen the rarer reading of an ambiguous field: that padding is a release number, and that `""` is text.

## The rule

A field stands for a value of its column's type, and the column's values decide that type, in any order. A file is refused only if it has evidence that this type would lose information.

| Field | Reading | Refused |
| --- | --- | --- |
| `12.50` | 12.5 | Beside `12.5`, since two fields would become one. `3.10` beside `3.9`, as a counter that gains a digit. |
| `""` | An empty string in text; null among numbers, booleans, arrays and dates | Never |

For trailing zeros, these rules were compared:

| Refuse if | `19.99, 5.5, 12.50` | `0.5, 0.250` | `3.9, 3.10` | `1.3, 1.20` |
| --- | --- | --- | --- | --- |
| The scales differ (before) | Refused | Refused | Refused | Refused |
| Numbers and releases sort differently | Read | Refused | Refused | Refused |
| Two fields become one | Read | Read | Read | Read |
| **That, or `N.10` follows `N.9`** | Read | Read | Refused | Read |

`0.5, 0.250` and the releases `1.3, 1.20` have the same form, so no rule reads one and refuses the other. The test case `1.20` beside `1.3` was therefore replaced by `1.100` beside `1.99`.

For `""` in a column without other values:

| Option | Verdict |
| --- | --- |
| Null | It loses PostgreSQL's empty strings if text follows. |
| An empty string, and refuse later numbers (before) | It refuses pandas' `QUOTE_NONNUMERIC`, depending on the order of files. |
| Null if the header is quoted | R and pyarrow quote the header, and mean an empty string. |
| **An empty string, which is read as null once the column has another type** | Chosen. It is what one file with all rows gives. |

Fragments and scalar indexes already read `""` as null after a widening to timestamps. `has_only_empty_fields` extends that to every type. An empty string of JSON or Arrow clears it, so that one is still never lost to numbers.

A column of dates stays a `string`, so the `""` of an earlier file, or of JSON, remains in it. Such a column now orders no empty string before a date. At first the negation of that comparison omitted it too, although it is not null; an independent test found that, and that the DuckDB example read `""` as null only among times. A `replace` ends in `conflict` if a delete with such a comparison preceded the column's first other text.

## What is impossible

- `3.10, 3.11` are releases or prices. The bytes are equal, so any rule misreads one. Text would sort every price wrongly (A103), and a refusal would meet every price list.
- `3.10` in a later file than `3.9` meets a `Float64` column, where it is a price like any other.
- A writer that quotes every field spells null and the empty string alike.

`--string-columns` or a declared type supplies what the format lacks. `test_csv_releases_of_one_scale_stay_text` stays an expected failure.

**Tests.** In `test_csv.py`, the new cases of `test_ordinary_column_is_inferred`, and `test_quoted_empty_field_*`.

**Cost.** `1.20` beside `1.3` is stored as 1.2, as in 0.5.0. A stored `""` of CSV can turn null.

## The header as evidence

Equal fields can still differ in their column's name. An inferred column that is named `release`, or whose last word is `version`, now refuses `3.10` even beside only `3.11`. `conversion` and `co2_release` are no such names, and `2.00` is padding. A number such as `2.05` exempts only `release`, since `18.04` and `20.10` are versions. It is refused, not made text, since the name may mislead. `test_version_cannot_lose_a_trailing_zero` failed without it. This narrows the bug and does not end it: the expected failure now has a neutral name.

Two other changes were examined, and not built. Each case has an expected failure in `test_csv_issues.py`.

| Change | Why not |
| --- | --- |
| Read the stored `""` as null once dates follow | Fragments and indexes null it by seeing another type, but a column of dates stays `string`, and may also hold a real `""` of JSON. Widening it to `Date32` instead would make the type of results depend on the order of files. |
| Keep `""` in a file that quotes every field | It is null for pandas' `QUOTE_ALL`. Each date column that starts empty would then keep empty strings, by the row above. |

`38,40` among semicolons stays 38.4 in a column that has numbers, also if they all were integers. A refusal would meet the first `1,5` in each column of quantities, whose type can no longer be declared. Among commas it is refused. `test_numeric_column_takes_a_decimal_comma_only_among_semicolons` records both.
