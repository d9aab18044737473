# L75: a record was valid at any key

**Symptom.** After [two](l75-metadata-object-with-other-content.md) [fixes](l75-chunk-without-a-pinned-version.md), cleanup still trusted a chunk with another one's content, and writes an earlier chunk of outcomes.

**Cause.** Each reader needed its own check of the content, and two had none.

**Fix.** A record of format 3 has the hash of its key below the store's prefix, under its checksum. The one decoder compares it, so this covers heads, logs and leases too, and a copy of a store still opens.

Seeding the checksum with the key would save those 8 bytes, and was the first plan. But 0.4.0 checks the checksum before the format version, so it would take every new record for damaged, and its coordinator deletes a damaged lease and takes the lead. With a field, it reports the format version and does nothing. This follows from its code.

**Removed.** A commit no longer hashes the file paths of all fragments. The rule that told an earlier archive record from an earlier chunk by sequence numbers is gone, so such a chunk of an earlier format now stops writes too, like a damaged record.

**Kept.** Objects of formats 1 and 2 stay in use for as long as versions share them, so their checks remain, in `unbound_objects.rs`, with the gaps that the first fix lists. Rewriting them at the first commit was rejected: it would bind wrong content for good, as in [H68](h68-hash-of-an-unconfirmed-chunk.md). A whole restore rewrites them.

**Tests.** table: `outcome_chunk_with_the_content_of_its_predecessor_is_damaged`, `fragment_chunk_with_the_content_of_another_stops_the_sweep`.
