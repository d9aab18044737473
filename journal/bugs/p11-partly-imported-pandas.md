# P11: the first concurrent calls raised AttributeError

Found by an independent test by a model.

**Symptom.** 39 of the first 40 `add` calls of 8 threads failed if pandas was installed but not imported.

**Cause.** The client read pandas from `sys.modules` while pyarrow imported it in another thread.

**Fix.** A module that is in `sys.modules` is fetched with `import_module`, which waits for its import.

**Test.** `test_conversion_waits_for_an_import_by_another_thread`.

**Cost.** Not measured.
