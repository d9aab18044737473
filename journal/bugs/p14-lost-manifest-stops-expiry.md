# P14: a lost manifest of an old version stopped expiry

Found by an independent test by a model.

**Symptom.** On an idle table that version never expired, so every pass failed on it.

**Cause.** The bisection over ages took an unlisted manifest for a new one, and so never looked at the later ones.

**Fix.** It bisects only the listed objects. An unlisted one is old if a later one is.

**Test.** table: `version_whose_manifest_is_lost_expires`.

**Cost.** None.
