# One slow store, and backups that made it slower

**Problem.** On 866 workers, the text and shuffle stages each ended with about 130 attempts that
drained at a constant rate for 10 s, while the fleet idled. Training took 15.5 s.

## Finding the cause

| Guess | Evidence | Verdict |
| --- | --- | --- |
| A hot object that every worker reads | The busiest store moved 1.5 times the median, as hashing alone gives. Only 1% of the tasks were late, though all read the model. | Wrong |
| Training's reads queue behind 1,700 text attempts | Nine tenths of those had ended after 3.5 s. Training took 4 s in another run with as many. | Wrong |
| One slow store | The four tails of two runs had 74, 62, 71 and 72 accepted attempts. One store's 21 fragments are 70 tasks. The other 63 to 108 attempts were cancelled: backups, or what they overtook. | Fits |

Training samples every store, and each merge task reads from dozens, so one store delays them all.
We did not learn why that store was slow. The same stores showed no tail under 200 workers.

To reproduce it, we capped one of 32 stores at 400 Mbit/s, and built a text index of 40M rows in
6,197 tasks on 64 machines that each offered 8 threads. The timeline had the same shape: 96% of the
tasks ended within 7 s, and the rest drained at a constant rate for 19 s.

## The change

A fragment has one copy, so a backup reads it from the same store and halves the original's
bandwidth. A backup helps when the worker is slow, or when the slow store receives the output.

| Option | Verdict |
| --- | --- |
| Fewer backups of every kind | Those that cannot help would use up the limit. Not built. |
| None while an attempt reads | A worker with a broken link would hold its tasks until their requests time out. Not built. |
| Heartbeats tell whether an attempt is reading, and such a one gets a backup only while backups take under 2% of the threads, instead of 10% | Chosen |

| Limit for reading attempts | Seconds, alternating | MB through the slow store |
| --- | --- | --- |
| 10% | 28.0, 30.1 | 2,246; 2,290 |
| 2% | 23.1, 21.5 | 1,837; 1,497 |

The budget allowed two pairs, not three. The rest of the tail is the slow store's own bytes, which
only a second copy of the table would avoid. The same limit applies to merge tasks on an overloaded
machine, whose backups repeated their reads.
