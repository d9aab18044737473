# Slow stores and serial steps in a build of small tasks

**Problem.** On 400 workers and 48 stores, a rebuild of 50M x 64 in 21,000 tasks ended its last task after 23 s. Attempts spent 58% of their time on reads, 29% on writes and 7% computing. The 82 text merges took 9 s each, and the first partition task started 3.5 s after the last shuffle task.
