# A110: `verify` named only the first damaged object of a manifest

Found by an independent test by a model.

**Symptom.** Of three damaged segment objects, `verify` named one.

**Cause.** A manifest's objects are read concurrently, and the first error cancelled the other reads.

**Fix.** Damage cancels no read of a segment object, and the error names all. That also covers a node that cannot load the version
at all. Of several damaged chunks of the fragment list, still only one is named.

**Test.** `test_each_damaged_segment_object_is_named`.
