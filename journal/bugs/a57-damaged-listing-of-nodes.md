# A57: A damaged listing hid a node that served a dropped table

Found by an independent test by a model.

**Symptom.** One flipped bit in a listing of the nodes' records let a creation reuse a name while a cut-off node, which the creator did not know yet, still served the dropped table.

**Cause.** A listing has no checksum, and the creation relied on one.

**Fix.** It takes the union of two.

**Test.** `test_one_damaged_listing_does_not_hide_a_cut_off_node`.

**Cost.** One more listing, in parallel, when a recently dropped name is reused.
