# An eighth of the user's job, with format 3

## Questions for separate machines

Written before any cluster started.

1. **One shard, on 17 machines.** A query node of 32 GiB cannot keep a shard's refine codes in its page cache. How many queries a second does it serve when they come from its virtual disk? How much disk does a machine really have, and how fast are a one-core store and a one-core loader? One machine with a store on tmpfs cannot tell, and these figures set the size of the next cluster.
2. **250 million rows, on about 135 machines.** Does a rebuild on 50 one-core workers commit within 10 minutes under 5,000 queries a second, with no failed query and a p99 of 100 ms, also when the leader and two query nodes fail? The table has 0.9 TB, and the tier needs over 100 cores.
