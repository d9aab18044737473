# H42: a table that was created again after a lost head refuses writes after the upgrade

Found by an independent test by a model.

**Symptom.** 0.3.0 let a user create a name again after its head was lost. After the upgrade, that table's writes and its drop get `damaged_file`.

**Cause.** The first table's objects have numbers that the new head has not assigned, so the [check of L37](l37-older-head-put-back.md) takes the head for an older copy.

**Decision.** The refusal stays. The objects are the only copy of the first table's acknowledged rows, and nothing in the store tells this case from an older head. Without the check, cleanup deletes them. The manual and the upgrade notes have the step: move away the objects that `verify` lists.

**Test.** table: `sweep_keeps_the_commits_that_an_older_copy_of_the_head_lacks` covers the refusal and that step.

**Cost.** Such a table takes no write until an operator has acted.
