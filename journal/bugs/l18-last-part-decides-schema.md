# L18: The last part of a first `add` decided the schema

Found by an independent test by a model.

**Symptom.** A first Python `add` of over 64 MiB took its types from its small last part: doubles were
rounded, or embeddings became lists.

**Cause.** Four parts were uploaded at once, and the first to arrive fixed the schema.

**Fix.** If the table has no schema, the client waits for the first part, as the command line does.

**Test.** `test_first_part_decides_the_schema`. The test of an invalid part that overtakes a valid one now
gives its table a schema first, since no part can overtake otherwise.

**Cost.** One more request for a large `add`, and the first 64 MiB of a first one are uploaded alone; not
measured.

The script that found it also expects normalized float64 lists named `features` to be a vector. They are now a
list whichever part comes first, because [values alone no longer round](l18-doubles-rounded-by-inference.md).

A first part could still make a vector that [rounded later parts](l18-later-parts-rounded.md).
