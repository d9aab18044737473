# H57: a pin by a 0.3.0 query node lets cleanup delete a running query's file

Found by an independent test by a model.

**Symptom.** The upgrade lowered `--pin-ttl`, and a remaining 0.3.0 node then served an earlier version. A running query of a new node got `damaged_file`.

**Cause.** The old node's pin rewrote the head without `long_lease_serials`, which expired those versions at once. The field required no feature, on the wrong assumption that no lease outlasts an upgrade.

**Fix.** The head requires the feature `long_lease_serials` while the field is not empty, so 0.3.0 does not swap it then. The feature is removed afterwards, since it would otherwise prevent a return to 0.3.0 for good. The loss of the head's other new fields only delays expiry or repeats work.

**Test.** table: `head_requires_a_feature_only_while_it_has_long_lease_serials`.

**Cost.** After `--pin-ttl` is lowered, and until the versions from before have expired, a 0.3.0 node can only read the table's latest version. The documented upgrade has no such node by then.
