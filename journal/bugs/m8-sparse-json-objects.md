# M8: sparse JSON objects decoded to gigabytes

Found by an independent test by a model.

**Symptom.** 4.5 MB of rows such as `{"id": 7, "attributes": {"key7": "a"}}`, with 1,000 distinct keys, took a node to 2.4 GiB. One line with a list of 300,000 empty objects did worse.

**Cause.** A struct has a slot for each field in each row or list item. Batches were sized by the top-level columns, and 16 were decoded at once before any check.

**Fix.** The parser adds up the slots of the structs before it builds an array. A chunk with over 1 MiB of them is decoded later, alone, in batches of about 4 MiB. A row whose slots exceed the limit of 32 MiB is refused at once; it was refused before too, but after decoding.

**Test.** `test_append_of_sparse_json_objects_stays_within_the_limit`, `test_json_line_of_many_sparse_objects_is_refused_within_the_limit`.

**Cost.** Such chunks are decoded on one thread; not measured.
