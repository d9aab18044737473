# A29: A filtered vector query returned a row twice

Found by an independent test by a model.

**Symptom.** A query of an old version waited for the store, a second one with `candidate_count` ran meanwhile, and the first had one key twice.

**Cause.** A search with dense hits runs two passes, and each looked up the segments' row positions in the cache. The first found none, and added the listed rows by their original vectors. The other query then cached the positions, so the second pass added the same rows by their codes.

**Fix.** Both passes use the positions that the first found.

**Test.** `test_row_is_returned_once_if_another_query_caches_the_positions_of_its_segment`.

**Cost.** None.
