# L75: cleanup trusts a chunk of versions that lacks a pinned one

Found by an independent test by a model.

**Symptom.** A chunk of versions had its predecessor's content, and so lacked a version that only a query's pin retained. `verify` passed, and cleanup deleted that version's files. 0.3.0 has it too.

**Cause.** The [first fix](l75-metadata-object-with-other-content.md) required only the versions from `expiry_serial` on.

**Fix.** The archive must also have those of `held_serials` and `long_lease_serials`.

**Test.** table: `version_chunk_that_lacks_a_pinned_version_stops_the_sweep`.

**Cost.** One pass over those serials for each chunk that is checked.

**Left.** An earlier archive record that lacks no retained version is trusted, like an earlier chunk of outcomes, so it can repeat a write. This follows from the code, and was not run.
