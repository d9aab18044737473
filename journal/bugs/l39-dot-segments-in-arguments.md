# L39: `.` or `..` in an argument hid a partition

Found by an independent test by a model.

**Symptom.** `append t sales/day=5/data/. sales/day=6/data/.` dropped `day`, and so did `sales/day=5/data sales/day=5/../day=6/data`.

**Cause.** The user's `/./` was taken for the marker that ends the argument, and arguments were compared as they were spelled.

**Fix.** `.` is removed from the path after the marker. Arguments are compared with their segments resolved. The file is still opened by the path as given, so symbolic links keep their meaning.

**Test.** `test_dot_segment_hides_no_partition`.

**Cost.** None.
