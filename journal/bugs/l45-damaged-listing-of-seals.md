# L45: a damaged listing let a commit drop an acknowledged part

Found by an independent test by a model.

**Symptom.** One changed bit in a listing of the seals gave a part 200, while a commit that excluded it was in flight.

**Cause.** The race of a part and a commit is decided by listings, which have no checksum.

**Fix.** Each deciding listing is read twice, and what either shows counts. A part also checks that each listed seal exists under that name.

**Test.** `test_damaged_listing_of_the_seals_acknowledges_no_excluded_part`.

**Cost.** One more concurrent listing for each part and each commit. The same damage in both listings of the parts is not detected.
