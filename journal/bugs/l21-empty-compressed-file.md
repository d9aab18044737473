# L21: A `.gz` file of zero bytes was accepted

Found by an independent test by a model.

**Symptom.** A directory was committed without the rows of a truncated file.

**Cause.** Compression is recognized by its first bytes, so the file passed for JSON Lines without rows.

**Fix.** An input of zero bytes whose name ends in `.gz` or `.zst` is refused.

**Test.** `compressed_file_of_zero_bytes_is_refused`.

**Cost.** None.
