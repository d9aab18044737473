# H19: a request for an unknown transaction took a minute

Found by an independent test by a model.

**Symptom.** A commit, part or abort with an unknown id of a low number got a retryable 503 after 60 s.

**Cause.** Such an id may be of a transaction whose outcome is no longer recorded. That was `unavailable`, which the node retried, although it is permanent.

**Fix.** It is 410 `expired`, with the message that the outcome is unknown. 404 would tell a client that its rows were never committed.

**Test.** `test_commit_of_an_unknown_transaction_is_refused_at_once`.

**Cost.** The status of these requests changes from 503 to 410.
