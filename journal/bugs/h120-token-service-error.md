# H120: a 400 of the token service failed builds and cached queries

Found by an independent test by a model.

**Symptom.** Once the cached token had expired, a mock of Azure's token service that answered 400 failed them. A 401 did not.

**Cause.** Any 400 outside a list of codes counted as permanent, also if it came from the token's request.

**Fix.** The cache of credentials marks its errors, and no marked one is permanent. A node that starts still exits if it gets no token for 5 s.

**Test.** `test_import_waits_while_the_token_service_answers_400`.

**Cost.** None.
