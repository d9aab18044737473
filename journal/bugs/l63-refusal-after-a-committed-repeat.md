# L63: a write is refused although a repeat with its key has committed

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** One attempt of a write opened its transaction, and another with the same `Idempotency-Key` then committed. The first got 409 if its node had paused beyond `--orphan-timeout`. An upsert got 400 for omitted columns if the row was deleted between the two opens. Both say that the write had no effect.

**Cause.** Only an open, and the commit of an open transaction, looked up the key.

**Fix.** After an abort or an error that is not retryable, a request with a key sends the new command `FindOutcome`, and returns the committed result if there is one. The creation and the drop of a table do the same. A first version opened and aborted a second transaction instead. That cost two writes of the head, and seed 45 of the system's simulation refused the abort.

**Test.** `a_refused_attempt_returns_the_result_of_its_committed_repeat` and `an_aborted_creation_returns_the_result_of_its_committed_repeat`.

**Cost.** One more command in protocol `v3`, which no earlier release has. Such a refusal takes one more request to the leader and one read of the head, and becomes a 503 if that fails.
