# L121: an upserting import keeps the row of `day=9` over that of `day=10`

Found by an independent test by a model.

**Symptom.** `stagedex upsert` of a directory kept day 10's row of a key, and an import of the same files kept day 9's.

**Cause.** The listing sorts keys by bytes. [L111's fix](l111-files-apply-out-of-order-or-in-part.md) ordered only the files of the command line.

**Fix.** Both use `name_order.rs`. Where the command refuses an ambiguous order, the import treats its source like a snapshot, which may repeat a key only with `if_greater`. A refusal would also meet the many sources whose keys are distinct. Other modes keep the order of bytes, since no row of theirs replaces another.

A partition follows the same rule. The first fix exempted it, and an independent test by a model found that `run=20270109153000` then won over `run=202701101530`.

**Tests.** `test_partitions_of_two_precisions_have_no_order`, `test_upsert_orders_numbered_objects_by_value` and `test_upsert_needs_if_greater_to_repeat_a_key_in_objects_of_ambiguous_order`.

**Cost.** A source with ambiguous names is refused also if only one of its objects repeats a key. The command also refuses partitions that are no times, such as `zip=1` beside `zip=01234`.
