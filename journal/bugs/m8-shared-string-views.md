# M8: string views that share a value took minutes to refuse

Found by an independent test by a model.

**Symptom.** An Arrow body of 6.6 MB, whose 100,000 views all referred to one value of 4 MiB, occupied a decoder slot for minutes.

**Cause.** Arrow's decoder validates the UTF-8 of each view, 400 GB in all, before the limit on decoded rows sees the batch.

**Fix.** `ipc_views.rs` sums the lengths in the buffers of views before a message is decoded, also in nested columns, dictionaries and compressed messages, and applies the same limit. Decoding without validation first would run unchecked offsets through the decoder.

**Test.** `test_string_views_that_share_400_gb_are_refused_at_once`.

**Cost.** One more pass over the views, which are decompressed twice; not measured. Other types cost nothing.
