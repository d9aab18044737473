# H15: a wait overran its timeout, or ended while a node answered

Found by an independent test by a model.

**Symptom.** `wait(timeout=2)` took 71 s beside a paused coordinator. `wait()` and `build wait` gave up on a
build that then committed.

**Cause.** The timeout did not limit a poll's retries. Only the error of the last URL was examined, and `build
wait` sent its first request outside the loop.

**Fix.** The timeout limits the retries and each attempt, which still gets 2 s. An answer of any URL in the
last round continues the wait.

**Test.** `test_wait_ends_at_its_timeout_while_the_leader_is_paused`,
`test_wait_continues_while_one_of_two_urls_answers` and `failed_read_reports_the_answer_of_a_node`.

**Cost.** None.

**Regression.** A further independent test by a model found that the limit on each attempt raised `TypeError`
with `request_timeout=None`. `None` is now an infinite timeout. Test: `test_request_timeout_can_be_disabled`.
