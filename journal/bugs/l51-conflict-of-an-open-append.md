# L51: the changelog took a conflict as proof of a stored write

Found by an independent test by a model.

**Symptom.** The 0.3.0 client was killed in an `add` of 60,000 dicts with a key. The new client's repeat raised `ConflictError`, of which the changelog said "it has been stored". No row was.

**Cause.** The key resumes the open transaction, whose parts have the bytes of the old client. A committed transaction gives the same message. The steps for sets and for partitions in `file_name` made the same claim; a part with a partition also gets 409 whether or not it has committed.

**Fix.** One step replaces the three. It says to look for the write, and to repeat it with a new key if it is absent.

**Test.** None in the repository, because the step starts from the 0.3.0 program and client. It was followed on real processes after an interrupted `add` and after a complete one. Both tables ended with each row once.

**Cost.** None.
