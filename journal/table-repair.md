# Checkpoints, retention and repair

**Problem.** One flipped bit in a head (H12) or an archive record (H59) ended a table, although its rows were intact. A backup does not help: an older head lacks the later commits. Separately, retention counted from the write of the next manifest, so a delayed swap shortened it (K20).

## What a repair must know

The first plan took the counters from a listing and let the operator pick any manifest. On paper it failed in three ways:

- A sweep removes the evidence. An idle table's listing shows neither the last transaction number nor a drop.
- A manifest is written before its swap, so its existence does not prove a commit.
- A paused sweeper may still delete an expired version that the listing shows whole.

| Option | Cost | Result |
| --- | --- | --- |
| A second head, written before each acknowledgement | One more round trip in every commit | Rejected without a prototype. It is exact, but commits are bound by round trips. |
| The leader's memory | None | Used if the damaged object still has the ETag of that state. Then nothing is lost. |
| A copy of the head before each sweep | For each pass: a listing, a read of the head, and a read or a verified write | Chosen |
| The parent and the outcome in each manifest | With the 8 bytes that bind a record to its key, an append's metadata grew from 2,306 to 2,601 bytes in the scale test | Chosen |

No sweep uses a head newer than the newest checkpoint, so every later manifest still exists. A manifest proves the commit of a parent from an earlier swap, even if its own swap failed. Only the last swap stays undecided, and only then must the operator choose.

The repair commits a copy of the chosen manifest under a serial above all that it saw, since query nodes may have cached a rejected one. Pins and opened transactions leave no object, so the sequence and transaction numbers skip a billion, and expiry restarts its wait. A damaged head fences nobody, so the leader reads its lease after it has read that head.

An archive is rebuilt from the same manifests, and from any intact chunk, listed or not. That reads every metadata object once: 3,000 versions took 1.9 s of simulated time under continuous commits. It was not timed on a real store. The first attempt loses its swap to those commits, so the next one holds them back, and reads only the new objects.

## Mistakes

- The repair's objects first had the new head's sequence number. In seed 4 of the random simulation, objects of an attempt that lost were a billion ahead of the head, and cleanup took that head for an older copy, which stopped all writes. They now have a number that the lost head could have assigned.
- An archive chunk proves the versions in it. So the chunk of a failed repair would have proved the operator's choice to the next repair. Undecided versions stay in the head.
- A drop has no manifest, so a repair undid it and forgot its idempotency key. A repeat of that drop then removed the next table of its name. The leader now writes a checkpoint before it replies to a drop.
- A repair's manifest named no parent, so that it would prove nothing. If its leader died before the checkpoint, the next repair lost the keys of the adopted commits, and a repeated append was stored twice. It now names its source, which counts only once a later commit proves the repair.
- With a damaged checkpoint of a repair, the next repair had no candidate: the source might have been swept, and the copy was excluded. Cleanup also only checked that a checkpoint existed; it now reads it.

## Retention

A checkpoint is written after its head, and so is a manifest of a later swap. Retention counts from the earlier of the two timestamps. A time in the head would need a list that grows with the retention, in the object that every node polls. A version now stays up to one cleanup interval longer, and a table that is always written has 2,016 checkpoints at the defaults. The system simulation now checks retention from the swap.

## Not done

The leader's two damaged modes stay, although a repair could replace them: without them, a damaged chunk of versions would stop writes until an operator acts, and `restore` could not replace a damaged manifest. An older head that was put back is not repaired, since its history may have forked.

**Tests.** `repair.rs`, `repair_checkpoints.rs` and `repair_faults.rs` in the simulation of `stagedex-table`, `delayed_swap_does_not_shorten_the_retention_of_the_previous_version`, and `python/tests/storage/test_repair.py`.
