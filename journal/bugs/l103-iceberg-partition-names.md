# L103: an Iceberg partition column named like `sales-region` was imported as null

Found by an independent test by a model.

**Symptom.** An identity partition with a space, a hyphen, a dot or a leading digit gave null in every row. All partitions then compared equal, so equality deletes removed live rows and revived deleted ones.

**Cause.** Writers escape such a name in a manifest, as `sales_x2Dregion`. The `iceberg` crate matched Avro fields by name, and gave a missing one its default.

**Fix.** [Our own reader of manifests](../lakehouse-metadata.md) finds each field by its id. A partition field that a manifest lacks is an error.

**Tests.** `test_partition_whose_name_avro_escapes_has_its_values_and_its_own_deletes`. The matching of delete files, which moved too, also has `test_position_deletes_apply_by_partition_or_by_the_bounds_of_their_paths` and `test_deletes_apply_to_the_older_files_of_a_widened_partition`.

**Cost.** About 1,000 lines that the crate used to provide.
