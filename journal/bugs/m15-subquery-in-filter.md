# M15: A filter overflowed the stack

Found by a model while it fixed a related bug.

**Symptom.** `id IN (SELECT 1 FROM a MATCH_RECOGNIZE(PATTERN (` and 4,000 parentheses aborted a query node of
0.3.0. Any client that may query could send it. Over 30 other deep or long constructs were refused.

**Cause.** sqlparser's recursion limit does not cover row patterns.

**Fix.** Filters have no subqueries, so the keywords that start one are now column names, and that part of the
grammar is unreachable. By reading, the other recursive parsers are bounded: JSON at 128 levels, FlatBuffers
by its verifier, and a Parquet schema by `skip_schema`.

**Test.** `unsupported_syntax_does_not_overflow_the_stack`.

**Cost.** None.
