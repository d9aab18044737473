# L6: a repeated key with another partition was acknowledged and dropped

Found by an independent test by a model.

**Symptom.** Two appends had one key and the same bytes, with `country=US/` and `country=DE/` in `file_name`. The second got the first's result, and stored nothing. The same held for a repeated part.

**Cause.** The fingerprint covered only the bytes, although the path supplies values.

**Fix.** `Input::fingerprint` also covers the name and value of each partition. The rest of the path supplies nothing, so a renamed file is still a repeat.

**Test.** writer: `a_repeated_key_with_another_partition_is_a_conflict`.

**Cost.** A request with partitions that 0.3.0 answered gets 409 if it is repeated after the upgrade. Other fingerprints are unchanged.
