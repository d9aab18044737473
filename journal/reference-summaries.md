# Cleanup with millions of retained versions

**Problem (H116).** A new leader read the manifest and the new chunks of every retained version before it deleted anything, and each pass held the path of every object. A week of 3 commits a second is 1.8 million versions and 27 million objects: 85 minutes and 9 GB, by extrapolation.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Assume that an object is referred to from its commit until it is superseded, and read only the ends | Restores, repairs and replacements bring objects back. A future operation that does so would lose data silently. |
| Sweep only the transactions since a stored watermark | A paused worker writes its orphan under an old transaction. |
| A digest for each range of transactions | It shows that a range has changed, but the proof that an object is garbage still needs all references. |
| Hold all hashes exactly | 216 MB for a week, without a limit |
| **Store the result of the scan for each 1,024 versions, and filter the listing with a Bloom filter** | Chosen |

## Design

A **summary** has the hash of each object that a version of its span stops referring to, and when. It is computed by the scan that the leader already had, so it assumes nothing about operations. Every reference of a retained version is in a summary, or in a version that the leader scans itself: those after the last span, and those that only a pin or a transaction holds.

A summary's name has its serials, and a hash of the span's last manifest and of the table's last repair. Its content repeats the name. One that is missing, damaged or of another history is computed again. The head does not list it, so there is no new format, and 0.5.0 ignores it.

A pass puts the spans that are too young to expire into a filter of at most 64 MiB, and drops their objects while it lists. A false positive only keeps garbage for one more pass, since each pass has a new seed. It can hide no keep-alive, no chunk of the archive, and no evidence of an older head. At most 64 spans are left out of the filter, which bounds the paths that a pass holds after a drop or a lower retention. The listing runs in up to 63 concurrent ranges.

The first design summarized only from `expiry_serial` on. But a repair of the head moves the whole history to `long_lease_serials`, so spans now cover every retained range.

## Results

GETs of a new leader up to the end of its first pass, with processes, after one pass of its predecessor. The tester measured the earlier numbers, without that pass, which made no difference then.

| Versions | Before | After |
| --: | --: | --: |
| 157 | 1,109 | 1,029 |
| 1,196 | | 1,254 |
| 1,542 | 9,244 | |
| 4,320 | | 1,734 |
| 9,305 | 65,927 | |

It reads one object for each span, and the versions since the last one: at most 1,023, and about 7 GETs each.

A takeover and its first pass in the simulation, with 30 ms for each request and about 2 objects a version, in single runs:

| Versions | Requests | Time | Held | Peak |
| --: | --: | --: | --: | --: |
| 20,000 | 745 | 2.0 s | 14 MB | 17 MB |
| 200,000 | 1,252 | 2.6 s | 27 MB | 39 MB |

By extrapolation, a week takes about 140 MB, and 300 MB at the peak, plus the paths of the latest version. Most of that is the version records (K19). A full week was not run.

## Costs, and what remains

- Each pass still lists every object, and reads every summary: 27,000 pages and about 300 MB for a week. Late orphans can be anywhere, so only a listing finds them.
- The leader reads each manifest up to twice, and one whole manifest for each span.
- The first pass after an upgrade or a repair computes all summaries, which takes as long as a first pass did. It keeps its progress, in bounded memory.
- A pass sweeps at most 65,536 expired versions. A dropped table with a week of them takes 28 passes.
- With a full filter, about 1 in 3,000 orphans stays for one more pass.
- A backward step of the leaders' clocks delays the expiry of filtered versions by that step.
