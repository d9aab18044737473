# L5: a part that overlapped its commit was acknowledged and dropped

A known issue of 0.3.0, reproduced by an independent test by a model.

**Symptom.** A part beyond `part_count` was still uploading while the transaction committed. Both got 200, and the part's rows were not in the table.

**Cause.** The part answered from the state that the transaction had before its body arrived, and the commit listed the parts once.

**Fix.** A commit writes a seal with its `part_count`, and then lists the parts. A part writes its record, lists the seals, and then asks the leader whether the transaction is still open, since the seals of a closed one are swept. So one of the two sees the other. Each attempt has its own seal, and a refused one deletes it. Both sides also check before they write, so that an ordinary refusal leaves nothing behind. A count in the head would be simpler, but costs a swap for each part.

**Tests.** writer: `a_part_whose_upload_overlaps_a_commit_without_it_is_refused`, `a_commit_in_flight_refuses_only_the_parts_that_it_excludes`.

**Cost.** Two listings and one keep-alive more for each part; one write and one listing more for each commit. The time was not measured. After a commit with an unknown outcome, the transaction takes no later part.
