# One conversion of values

## Problem

About 70 fixed bugs, and seven open ones, were values that one input format converted differently from another. JSON Lines had its own checks (`is_valid_number`, `check_map_key`, `clear_empty_times`) and its own decoder (`arrow_json`), Arrow and Parquet had `convert_exactly`, and partition directories had a mixture. CSV would have been one more.

## Decision

`convert_values` in `stagedex-rows/src/input/conversion.rs` converts an Arrow array to a column's type, or fails if a value would change. Each format only produces arrays of its own kinds.

| Format | Produces |
| --- | --- |
| Arrow, Parquet, Python objects | Their arrays |
| JSON Lines | For each leaf: integers, floats, booleans or strings. A map's key is parsed as one more value. |
| CSV | JSON Lines |
| A partition of a temporal, decimal or float column | One JSON value |

Vectors have their own function, which all formats share, because they round.

`test_write_back.py` holds the property: for 8 seeds of 73 columns, with random nested types and extreme values, a result in Arrow, JSON or CSV is written back and changes nothing. It found that JSON reorders a map's entries, as it did before; the documents now say so.

## Options for CSV

- **`arrow_csv`'s own inference and casts.** It makes `007` an integer, and would have needed its own rules for times, vectors, widening and omitted columns. Not built.
- **Text arrays into `convert_values`.** This needs no second parse, but inference and the three surveys of widening read JSON values or typed arrays, so each would get a third form. Not built.
- **Rewriting records as JSON Lines.** Chosen: 350 lines, and no new rule. It costs a second parse.

`arrow_csv` only splits and unquotes fields. Its parser accepts a quotation mark that is never closed, and then takes the following rows for one field, so `csv_records.rs` checks each record first. That also gives errors their lines.

## Cost

The CPU seconds of a cluster for a first append of 400,000 rows with five columns, one of them timestamps. The builds use the dev profile, and alternate on a shared machine, nine runs each.

| Input | Before | After |
| --- | --- | --- |
| JSON Lines | 2.15 to 2.82 | 2.06 to 2.40 |
| CSV | | 3.93 to 4.66 |

The first version took about a fifth more for JSON. Its pattern for quoted integers also matched the quotation mark of the next name, so the survey of numbers parsed every line.

## Not unified

- The Python client still chooses an Arrow type for objects, and asks the schema which dicts are maps (P43). Filters still parse their literals in `stagedex-scalar`, and `?` values are sent as text.
- A partition of an integer, boolean or binary column uses Arrow's lenient cast, because `month=09` is valid there and nowhere else.
- A date or timestamp beyond the year 262,142 is a number in JSON. Accepting numbers outside the calendar would store seconds since 1970 as days.
