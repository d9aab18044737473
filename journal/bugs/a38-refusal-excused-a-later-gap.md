# A38: one refused poll lifted the staleness limit across a later pause or idle period

Found by an independent test by a model.

**How it showed.** The store refused one poll of an idle table, and then recovered with a latency of 0.7 s. The first `bounded` query, 25 s later, returned a deleted row. A pause of the node had the same effect.

**Cause.** The store counted as unreachable until the next successful poll, however long the node had sent none. The time since a refused poll of an idle table also counted as silence.

**Fix.** A gap of over 2.5 s between ticks ends that state, and a poll that fails within 10 s is no evidence of silence.

**Test.** `refused_polls_do_not_excuse_a_later_pause_or_idle_period_on_a_slow_store` in the table's simulation.

**Cost.** After such a gap, the first query waits for one read of the head or for its failure, as the guarantees say.
