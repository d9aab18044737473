# M6: JSON bodies were charged in advance

Found by independent tests by a model.

**How it showed.** 75 requests that declared a body and sent one byte made a node answer every query with 429. An idle node refused the 28th concurrent query without `Content-Length`.

**Cause.** Admission charged the declared length, or 1 MiB for an unknown one, to a semaphore that never took anything back.

**Fix.** Admission reads the body itself and charges the bytes as they arrive. It uses the budget type of uploads and responses, so a body that has stalled for a second ends when another request needs its room.

**Tests.** `stalled_json_bodies_give_way_to_other_requests` and `chunked_body_is_charged_for_its_bytes` in `tests/integration/api/connection_limits.rs`.

**Cost.** One copy of each JSON body and a few short locks for each request; not measured. A body of over 1 MiB now gets 413 also on a route that ignores its body.
