# One slow endpoint among many

**Problem.** The loads of a fleet [converged on its slowest store](fleet-eighth.md#the-third-attempt) and collapsed it. A node keeps 16 large loads of two requests each in flight, and replaces those that end. So 66 nodes came to hold about 2,100 requests on one store, which matches the 2,200 connections that we saw.

## Reproduction

`benchmarks/slow_tunnel.py` puts one file store behind a user-space tunnel on the store's core, with an MTU of 60,000, a queue of 500 packets and a fixed rate. The fleet's real queue length is unknown, and this one is harsher: 600 connections worked there. The file store's example `loading` runs the nodes' clients in one process, with 64 loads of two 2 MiB requests each.

```sh
unshare --net bash    # as root
ip link set lo up
python3 benchmarks/slow_tunnel.py --rate 90 --core 8 -- loading serve /tmp/slow 0.0.0.0:23000 &
for i in 1 2 3; do loading serve /dev/shm/fast-$i 127.0.0.1:2300$i & done
loading load http://127.0.0.1:2300{1,2,3} http://10.99.0.2:23000
```

The collapse came from the network queue. It dropped about 12,000 packets a second, and reads then stalled for longer than their timeout. Each retry or hedge opened a connection, 7,000 in the end, and started from the first byte. The tunnel carried 34 to 90 MB/s, and more than twice the needed bytes in all.

Not reproduced: the fleet's stores have 4 GiB of memory and a read-ahead of 8 MiB. By arithmetic, 2,200 streams evict their own read-ahead, and exceed the kernel's memory for sockets. The reader's window bounds both, but we did not measure that.

## Options

Each row is **one run** of the dev profile, on five cores of a machine at a load average of 50 to 85. The limit is the slow store's bytes divided by 90 MB/s. "Records" is the time to read a small record from every endpoint.

| 66 nodes; limit 49 s | Half; 90%; all nodes done, s | Records: median; worst, s | Extra MB | Retries | Dropped packets |
| --- | --- | --- | --: | --: | --: |
| Before | Not done after 200 | | | | 1,658,000 |
| Reader: 4 long reads an endpoint, fixed | 77; 81; 84 | 0.24; 10.6 | 1,581 | 216 | 106,000 |
| Reader: an adaptive count | 57; 58; 59 | 0.32; 3.0 | 202 | 0 | 17,400 |
| Reader: an adaptive window of bytes, and hedges that end | 48; 50; 52 | 0.29; 1.2 | 28 | 0 | 14,300 |
| Store: a send window | 66; 67; 67 | 0.09; 4.4 | 83 | 238 | 601 |
| Both windows (chosen) | 53; 53; 54 | 0.09; 0.7 | 2 | 0 | 40 |

| 300 nodes; limit 56 s | | | | | |
| --- | --- | --- | --: | --: | --: |
| The reader's window alone | Not done after 200 | | | | 1,783,000 |
| Both | 80; 81; 82 | 0.09; 1.3 | 970 | 344 | 68 |
| Both, and later hedges on a slow endpoint | 72; 77; 77 | 0.09; 6.5 | 821 | 244 | 0 |
| The same, with one fast store instead of three | 61; 61; 61 | 0.09; 0.5 | 1 | 0 | 331 |

So both are needed: one read from each of 300 nodes still overflows the queue, and the store alone cannot limit its connections. In the last run the tunnel was full once the fast store had finished. Until then the one process of all clients probably lacked CPU time. That may also be the cause of the waste in the two rows before it, but we did not trace those.

- **The reader's window** halves after a slow read, and doubles in each round trip while it is full and fast. A single endpoint has none: S3 may be slow for each connection and still need hundreds. It counts bytes, since a least count of one would serialize short reads. Uploads have none, as a worker has few.
- **One window for each endpoint was wrong.** A review showed that unanswered reads of one table held it, and failed another table's cold queries. There is now one for each table too. Within a table, an object that hangs still delays other cold reads of its endpoint. Returning the share of a silent read would fix that, but silence is also the symptom of overload. It was not built.
- **The send window** takes turns by chunks of 256 KiB. With a bound on whole responses, the last of 66 would be silent for seconds, and its reader would hedge or time out. Counting each socket's unacknowledged bytes would let slow clients occupy the window, so any acknowledged chunk frees all earlier ones. Neither alternative was built.
- **Hedges** were the last waste: in the simulation of 10 nodes they cost 24%. Waiting for as long as the last whole read took left 15%, all before any read had ended. The age of a read that is progressing now counts too, which leaves under 5%.
- **The loader** gives an endpoint 1.5 times its share of the large loads, and at least two. This does not shorten a load that the slowest store limits, but the node's other files no longer wait for it. Only unit tests cover its effect.
- **The leader** [yields only to a standby that reaches the endpoint](bugs/h21-leader-without-one-endpoint.md).

## The real roles

"Before" is the release build of `feab545c`, and "after" the dev profile. In one run each, 45 query nodes loaded 64 fragments from four stores, of which one sent 60 MB/s. Its bytes take 37 s.

| | Half; 90%; all nodes done, s | Dropped packets | Warnings |
| --- | --- | --: | --- |
| Before | 57; 60; 60 | 53,700 | 44 ejections, and failed loads |
| After | 41; 41; 42 | 98 | None |

**Builds are not slower.** Twelve one-thread workers indexed that table, with one store at 10 MB/s. One program alternately ran without and with both windows: 31.8, 36.0, 31.3 and 46.8 s against 39.2, 37.2, 30.3 and 39.8. The time follows the bytes that the hash puts on the slow store, 264 to 405 MB: it was 1.12 to 1.18 times their limit without the windows, and 1.04 to 1.15 with them. An earlier comparison of the two profiles gave 31, 33, 31 and 41 s before, and 42, 50, 39 and 36 after; it did not record the bytes of the first three pairs.

Through a tunnel without a rate limit, in three alternating pairs, one worker's reads took 1.5 to 2.9 s before and 1.4 to 1.7 after. Those of eight took 19 to 32 s before, and 5.0 to 5.5 after.

## What remains

Every replica reads its own copy, so the slowest store's rate and the replica count set the time of a load. Only loading from a peer, or a second copy of the files, would lower that limit. None of this has run on separate machines yet.
