# M4: A declared type overflowed the stack

Found by an independent test by a model.

**Symptom.** A type with a single-quoted `"` before 20,000 nested lists aborted the node.

**Cause.** The depth check knew only double quotes, but Arrow's parser knows both.

**Fix.** The check tracks both kinds.

**Test.** `quotes_in_a_declared_type_do_not_hide_its_depth`.

**Cost.** None.
