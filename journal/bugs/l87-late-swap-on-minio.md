# L87: on MinIO, a late swap after a lost head erased acknowledged commits

Found by an independent test by a model.

**Symptom.** One PUT of the head was delayed and retried, the head was lost, and the PUT arrived. A new node served that older head. If it was one commit old, `verify` passed, the next append got the same version number, and cleanup deleted the lost commit's file.

**Cause.** MinIO of January 2025 applies `If-Match` to a missing key, which the probe never tried. The [first fix](l87-delayed-request-of-a-repair.md) left such a store to cleanup's check, which must excuse the objects of the next swap.

| Option | Verdict |
| --- | --- |
| Refuse the store | MinIO is the usual store outside a cloud. |
| Record a lower bound only after a write with an unknown outcome | A pin of a query node, or a paused leader, can be the late writer, and the leader does not know of those. |
| Compare sequence numbers only | A failed and a successful swap share one, and pins raise that of an older head. |
| A second object on every store | Other stores would pay for a fault that they cannot have. |
| **A second object only where the probe finds the defect** | Chosen |

**Fix.** The coordinator updates a deleted key on each endpoint. If that succeeds, its heads have `has_watermark`, and it records the last commit in `checkpoints/TABLE/watermark` before any reply. Every read of such a head, also an unchanged one, fails if the head lacks that commit. A repair takes the watermark as proof of the commit, and so needs no `--manifest`.

**Left.** The loss of the watermark together with the head is as before. A node that polls many tables by a listing takes an unchanged ETag for an unchanged head, so only its `strong` queries notice.

**Tests.** table: `late_swap_on_minio_hides_no_commit`, `replaced_leader_acknowledges_no_commit_on_a_lost_head_on_minio`, `damaged_watermark_is_replaced_and_other_stores_have_none`.

**Cost.** On such a store, one more PUT in sequence for each swap that commits, and one more GET for each read of a head, in parallel except for the first. Elsewhere, about five requests for each endpoint when a coordinator starts. These are counted from the code.
