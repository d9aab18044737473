# A41: one damaged listing omits a table from `GET /tables`

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** With one bit flipped in a key of the listing of heads, `GET /tables` answered 200 without that table.

**Cause.** A listing has no checksum. `list_head_paths` listed once, and its callers skip a path without an object. A leader's takeover and cleanup missed the table in the same way, until their next listing.

**Fix.** `list_head_paths` returns the union of two concurrent listings. That also removes the duplicate if the damaged key is another table's.

**Test.** `test_damaged_listing_omits_no_table`.

**Cost.** One more listing of the heads for each `GET /tables` and each cleanup interval.
