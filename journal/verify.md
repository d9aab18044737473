# Verifying a version on all query nodes

**Problem.** `verify` read every file on one node. For 52 million rows at 260 MB/s that took over
3 minutes, and the run on 996 machines lost a store before it ended. Two billion rows of 768 dimensions
would take hours.

| Option | Verdict |
| --- | --- |
| Tasks on the workers | Not built. It has the most bandwidth, but needs a leader, a transaction and a log for a read, and the interface lets a read-only key verify on a query node. |
| Each node returns a checksum of its files' rows | Not built. A mismatch names no row, so the exact check would remain as a second implementation. |
| **Each node returns the rows of a file, and one node marks them** | The check is unchanged. A sorted address costs one or two bytes, against over 100 bytes a row of a vector or text file. |

Nodes take files from one queue. When it is empty, the node that got the request reads whatever peers
have not returned. That handles a slow, paused or lost peer without a timeout. It also rereads each file
on which a peer failed, so a peer's wrong credentials cannot make a version look damaged. The cost is
that up to one file for each thread is read twice.

Verification has a lane of its own. In the executor of long scans, each file would have needed an
admission, and a burst of scans would have failed a verification that was minutes old.

It now loads the links of all nodes for a short time, instead of one node's for a long time.
