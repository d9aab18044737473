# H15: clients hung on a paused node

Found by an independent test by a model.

**Symptom.** Write commands never returned, and Python's `restore` and large `add` ignored `request_timeout`.

**Cause.** These requests may take long, so they had no timeout, or one of an hour. The kernel of a paused
node keeps its connections open.

**Fix.** During a request without a timeout, the Rust client requests `/healthz` every 5 s, and fails over if
that takes 20 s. Python starts with `request_timeout`, and doubles it after each attempt that reaches it. A
fixed timeout would fail a request that only takes long.

**Test.** `test_delete_command_fails_over_from_a_paused_node`,
`test_python_call_fails_over_after_request_timeout` and
`test_restore_may_take_longer_than_the_request_timeout`.

**Cost.** One small request every 5 s. Python repeats a long `restore` or commit under the same key.
