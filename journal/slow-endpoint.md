# One slow endpoint among many

The loads of a fleet [converged on its slowest store](fleet-eighth.md#the-third-attempt), and collapsed it. Readers now have a window for each endpoint, and the file store has one for its network queue.
