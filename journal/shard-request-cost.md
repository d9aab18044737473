# The fixed cost of asking one shard

## Problem

A query of 2 billion rows on small machines asks about 64 nodes, each once for all of its shards. At an
estimated 0.45 ms of CPU for each request, 5,000 queries a second would spend 144 cores on it. The goal was half.

## Profile

`stagedex-bench metadata --rows 600000 --dimension 8 --fragments 320 --shards 32 --query-nodes 32
--workers 4 --query-concurrency 8`. The shards are so small that a query by key is nearly all fixed cost.

The profile of text queries is flat. On the runtime's threads, the kernel takes 22%, the allocator 12%,
copies 3%, and the rest is spread over futures, channels, timers and the WebSocket. The threads that search take
about a sixth. The kernel's share, one send and one receive at each end and the wake-ups, is the floor of this design.

An idle tier of 32 nodes also used 0.6 cores: every node polled and pinged every other twice a second.

## Changes

- A socket's task runs its requests itself. A message passed two more channels, a split socket, and a second task.
- A response polls only its own request. `try_join_all` polled all of up to 30.
- Routing visits each node once, instead of once for each shard.
- Futures of rare branches are boxed, and large ones are pinned once. Each `async fn` that takes a future by
  value holds it twice, and the loopback transport allocated the whole server future for every remote request.
- A node pings about 12 nodes in each round of polls, instead of all.

## Measurements

CPU milliseconds of all query nodes, alternately, on 4 cores of a shared machine with a load average of up to
290. The changes were not measured separately, and the later program also has another choice of shard counts and hedges.

| | Before | After |
| --- | --- | --- |
| Idle, for 100 ms | 64, 61, 58 | 46, 43, 43 |
| Key query | 3.36, 4.22, 2.86 | 2.63, 3.02, 2.29 |
| Key query, less the idle time | 2.28, 2.56, 1.89 | 1.90, 2.22, 1.69 |
| Text query | 5.94, 6.53, 4.35 | 4.23, 4.79, 4.11 |
| Text query, less the idle time | 3.99, 4.25, 2.95 | 3.21, 3.62, 3.17 |

Two earlier pairs of 4 s gave 3.67 and 3.17 against 3.33 and 2.44 for keys, and no gain for text: 5.89 and 5.29
against 5.83 and 5.55.

The goal is missed: a query by key costs 11 to 17% less, or 20 to 28% with the idle time. It costs about 0.06 ms
for each shard here, far below the estimate. These cores were never idle and the network was the loopback
interface, so the cost of waking a core and of a network driver is absent. Only separate machines can show that.

## A latent fault of hedging

The new order of polls made the simulation of expensive tasks fail in 2 of 24 seeds. A late task checked only once
whether its other replica had a short queue, and otherwise waited for the slow node. It now checks again each
time its age grows by a quarter, and all 24 seeds pass.

## Not tried

- Writing the response from the thread that searched, which would save one of the wake-ups.
- Omitting the profile's steps from responses. The log of slow queries needs them.
- Polling fewer nodes. Polls still grow with the square of the node count.
