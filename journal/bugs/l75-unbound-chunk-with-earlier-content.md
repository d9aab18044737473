# L75: a chunk of format 1 or 2 with its predecessor's content is trusted

Found by an independent test by a model.

**Symptom.** A chunk of outcomes of 0.4.0 got the content of the chunk that it had replaced, and a repeated append was stored twice. A chunk of fragments of 0.3.0 revived deleted rows in the same way. `verify` passed.

**Cause.** These objects are not bound to their keys, and nothing that refers to them has their hash.

**Fix, for outcomes.** Each version has an outcome, and outcomes expire in order. So the version after the last commit of such a chunk, builds aside, must have one. Otherwise the chunk is damaged.

**Not fixed, for fragments of 0.3.0 and earlier.** Their manifest has only the chunk's id. Take a table whose version 11 deleted rows, with that chunk replaced by its predecessor, after version 10 and the outcomes have expired. A table whose delete matched no row has the same head, manifest fields and chunk content, so a reader of these has nothing to compare. These other sources were examined:

| Evidence | Why it is no fix |
| --- | --- |
| The predecessor has the same write id | It is swept with its version, and a query would have to read earlier versions to find it. |
| The deletion file is unreferenced | So are the files of aborted deletes, and only a listing shows it. |
| The outcome's `row_count` | It expires after two hours. |
| The envelope's write id | 0.3.0 drew it and the nonce of the chunk's id independently. |
| The `sequence` in the chunk's id is that of the delete | The content has no sequence, and an append that completes a chunk's range also writes that content under a new id. Only an unexpired record says which operation a sequence had. |
| The chunk's timestamp is later than the manifest's | A backup copies objects in any order. |
| Rewrite all chunks at the upgrade | It would bind wrong content for good, as in [H68](h68-hash-of-an-unconfirmed-chunk.md). |

A restore of the latest version rewrites its chunks in format 3, which ends the exposure of a table that is intact.

**Tests.** table: `unbound_outcome_chunk_with_the_content_of_its_predecessor_is_damaged`. `unbound_fragment_chunk_from_before_a_delete_is_damaged` is expected to fail.

**Cost.** One pass over the outcomes when a leader loads an archive that has such a chunk. `verify` reads the chunks of outcomes twice.
