# P8: an import failed on a header that is not ASCII

Found by an independent test by a model, on MinIO.

**Cause.** `object_store` refuses a response whose `Content-Disposition` or other metadata is not ASCII. The error has no status, so it was retried for minutes.

**Fix.** The HTTP client removes such headers. Stagedex reads none of them.

**Test.** `test_import_reads_an_object_with_a_non_ascii_header`.

**Cost.** One pass over each response's headers; not measured.
