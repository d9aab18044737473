# Transactions, idempotency and the committer

## Problem

Requests to the leader can be duplicated or delayed, a swap can have an unknown outcome, and a streamed body's hash is known only at its end. The alternatives below were rejected by reasoning about a timeline, not by measurement, unless a number is given.

## Who chooses a transaction's id

A first draft let the writer choose a random id. A copy of `Open` that arrives after the outcome has been trimmed would then reopen a closed transaction whose files are already swept, and a copy of `Commit` would publish them. So the head assigns a counter, and the writer's random number only deduplicates retries. A late copy opens a new transaction that nobody uses, and it times out. "Closed" becomes `number < next_number and not open`, which is permanent and needs no outcome.

Create, drop and restore were first one request each. That fails like this: a drop is refused with 404, the client creates the table, and a copy of the drop arrives. Recording refusals would create heads for arbitrary names. They are now ordinary two-step transactions, which costs one more swap for rare operations and removes all special cases.

## When an idempotency key is claimed

| Option | Fault |
| --- | --- |
| Claim at open; a retry waits | A retry after the writer died waits for the 30-minute orphan timeout |
| Claim at open; a retry aborts the holder | A delayed copy of an old attempt aborts the live one, and two retries can abort each other |
| **Record at open, bind at commit** | Two live writers both upload; one upload becomes garbage |

The third departs from a first draft, which claimed the key at open. The second commit finds the key bound, and closes with the first result or with a conflict if its fingerprint differs. Builds and multi-request appends, whose response is the transaction itself, pass their fingerprint to `Open` and bind there. A key is bound per table name and survives a drop, since a retried append must not land in a re-created table.

## Unknown outcomes

Every transition is idempotent, so the committer has one path for a lost race and for an unknown outcome: read the head and apply the same commands again. A batch that changes nothing is answered only after a fresh read, since only a swap proves that the cached head was current.

Wrong guess: a limit of 32 attempts was enough. Each attempt contains up to 60 s of store retries, so the simulation showed a commit that landed six minutes after its writer had given up. That is allowed, but it also blocked the queue. A batch now starts no attempt after 30 s.

## Upserts under a stream of appends

An upsert must replace rows in fragments that arrived after its base, and the leader reads no rows, so an optimistic upsert is stale at every attempt. Ordering it before the concurrent appends is wrong, because versions are totally ordered and visible. Instead a stale answer carries a reservation: other row changes wait for 1 s, doubling up to 8 s, or until the writer closes. With 16 appenders that never pause, the upsert is stale exactly once. A dead writer costs 1 s. Builds are never stale and never wait.

Grouping: 500 concurrent appends, with the create, took 7 swaps.

## Manifest and archive layout

Estimates for 10,000 one-fragment appends, at about 130 bytes an entry:

| Layout | Bytes written an append |
| --- | --- |
| One list | 650,000 |
| Chunks of 256, the rest inline | 17,000 |
| Chunks of 64, the rest inline | 6,000 to 8,000 |
| **Aligned id ranges of 512, 64 and 8** | 1,891 (measured, archive included) |

Ranges of ids, not of positions, keep the removal of a fragment inside one chunk. The archive has a record of its own because a list of chunks in the head would grow, and a linked list would need a sequential read for each chunk. The head stayed at 2,364 bytes or less.

## Limits

The leader keeps a table's whole archive, and cleanup the references of every retained manifest, in memory. Both grow with the number of commits within the retention time, and a new leader's first pass reads every retained manifest. [M1](bugs/m1-references-of-retained-versions.md) has the measurements, up to the 600,000 versions of one commit a second for seven days.
