# P8: a node with a wrong GCS or Azure token never exited

Found by an independent test by a model, on a mock.

**Cause.** Both providers answer 401 to a wrong token and to an expired one, and the start retried every 401 without limit.

**Fix.** A new process has no token that a refresh would replace. So it exits if its first request still gets 401 after 5 s. A later 401 is retried as before.

**Test.** `test_node_with_a_wrong_gcs_key_exits`.

**Cost.** One GET at each start.
