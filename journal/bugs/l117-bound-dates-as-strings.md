# L117: Python's `delete` with a bound date removed rows that hold no date

Found by an independent test by a model.

**Symptom.** `delete("expires < ?", date(2025, 1, 1))` also deleted the rows with `""` and `01/31/2030`.

**Cause.** The client sent a date as a plain string, which a string column compares as text wherever its value is no time.

**Fix.** A date or a timestamp is sent as a `DATE` or `TIMESTAMP` literal. That matches no empty string, and is refused for a column
that may hold other text.

**Test.** `test_bound_dates.py`.

**Cost.** A program that compares a bound date with a `string` column that cannot widen, such as a declared one or that of a frame, now gets 400, and must pass `isoformat()`. An independent test by a model found that the changelog named only declared columns.
