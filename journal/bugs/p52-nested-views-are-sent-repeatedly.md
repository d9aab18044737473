# P52: Nested views are sent once for each slice

Found by an independent test by a model.

**Symptom.** The client encodes 48 MiB of `list<string_view>` as 506 MiB.

**Cause.** It splits a batch into slices of 4 MiB, and a slice of a view keeps all buffers. Only top-level view types are replaced.

**Fix.** View types are replaced at every depth.

**Test.** `test_nested_views_are_sent_once`.
