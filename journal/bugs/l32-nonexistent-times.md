# L32: leap seconds and skipped local times were moved

Found by an independent test by a model.

**Symptom.** 23:59:60 became the next or the previous second, and 02:30 in a daylight-saving gap became 03:30.

**Cause.** Arrow's parser resolves both silently, and only the precision was checked.

**Fix.** Both are refused, for the column's zone and for one that the text names. An ambiguous local time
keeps its digits, and is still accepted.

A first version compared the parser's local time, which still reads 02:30 with the offset before the gap.

**Test.** `test_time_that_would_become_another_is_refused`.

**Cost.** Two more parses of a local time in a named zone; not measured.
