# A30: a data frame as a query vector searched for its column labels

Found by an independent test by a model.

**Cause.** The client iterated over the argument. A frame yields its labels, a mapping its keys, and a set has no order.

**Fix.** It refuses what a `?` value refuses as ambiguous, and sets and strings.

**Test.** `test_vector_that_is_no_sequence_of_numbers_is_refused`.

**Cost.** None.
