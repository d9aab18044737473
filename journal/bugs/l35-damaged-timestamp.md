# L35: one damaged timestamp expired retained versions

Found by an independent test by a model.

**Symptom.** One flipped bit in a listing's `LastModified` expired all versions up to that manifest. Tests of the relatives showed three more: a damaged reading of the store's clock did the same, a damaged keep-alive aborted a live append, and a damaged timestamp released the idempotency key of `POST /tables`.

**Cause.** Timestamps have no checksum, and one response decided.

**Fix.** An object is old by the store's clock only if a HEAD of it and a second reading of the clock agree. Manifests, keep-alives and chunks of outcomes share that code. The keys of table creations are confirmed by HEADs too.

**Tests.** `python/tests/storage/test_damaged_responses.py`: the three `test_damaged_listing_*`, and `test_damaged_reading_of_the_store_clock_expires_no_version`.

**Cost.** One PUT and two HEADs more for each comparison that finds an old object, which is a few in a pass. Expired creation keys are deleted one by one.
