# H68: A repaired table stayed damaged

Found by an independent test by a model. It was a regression of the fix of L75.

**Symptom.** A chunk of 0.3.0 had its earlier content while an append committed. After the right chunk was copied back, queries and writes got `damaged_file`.

**Cause.** Each commit hashed the loaded content of all chunks, also of those that no hash had confirmed.

**Fix.** A shared chunk keeps the hash that it was written with, or none. The hash also covers the column count now, since the same test found that a chunk from before an added column passed.

**Tests.** `repaired_chunk_of_an_earlier_release_is_intact_in_later_versions`, `chunk_from_before_an_added_column_is_damaged`.

**Cost.** A chunk of an earlier release stays without a hash until it is rewritten.
