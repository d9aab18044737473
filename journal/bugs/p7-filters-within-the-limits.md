# P7: filters within the documented limits were refused

Found by an independent test by a model.

**Symptom.** `IN` with 5,000 items such as `DATE '2024-01-01'` got 400, and so did 31 levels of `AND` and `OR`.

**Cause.** The keywords of list items counted as operators. The limit of 64 levels was that of the parser's recursion, which takes up to four steps for each.

**Fix.** Keywords of literals after a comma do not count. The levels of parentheses are counted on the tokens, and the parser may recurse four times as deep.

**Test.** `test_filter_may_list_5000_typed_dates`, `test_filter_may_nest_64_levels`.

**Cost.** None.
