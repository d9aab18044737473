# P7: a TLS node without keys refused its own origin

Found by an independent test by a model.

**Symptom.** The requests of `/ui` got 403.

**Cause.** Only `http://` and the host counted as the same origin.

**Fix.** The scheme is that of the request's connection.

**Test.** `test_tls_node_without_an_api_key_accepts_its_own_origin`.

**Cost.** None.
