# H116: A new leader read every version before it deleted an orphan

Found by an independent test by a model.

**Symptom.** 6 to 7 GETs for each retained version, and 350 bytes for each object. `GET /versions` held all versions, and `/ui` polled it.

**Cause.** The references of the versions were only in the leader's memory, and a pass held its whole listing.

**Fix.** Cleanup stores [summaries](../reference-summaries.md), and filters its listing. `GET /versions` takes `limit` and `before`, and reads only the chunks of that page. Without them it sends all versions as before, 10,000 at a time. `/ui` asks for 100.

**Tests.** table: `long_history.rs`; `test_versions_of_a_long_history_are_listed_whole_or_in_pages`.

The expected failure compared the reads after 30 and 300 versions, and was removed. Up to 1,023 versions are still read, so that comparison would still fail, and so does the tester's script, whose first leader never runs a pass. `new_leader_reads_no_summarized_version_to_delete_an_orphan` instead allows 100 requests for 6,164 versions.

**A regression of the fix.** An independent test by a model damaged one old manifest. Computing its span's summary then failed each pass before the transactions' timeouts, the expiry and the checkpoint, and from the 65th span on for good. Such a pass now runs without the filter, as it does for a damaged chunk, and the sweep reports the damage. It therefore holds all paths again until that version expires. `test_damaged_history.py` shows it.

**A wrong oracle.** Seed 8000109 of `sweep_of_a_random_history_is_exact` left one unreferenced file. It belonged to the last commit before a repair, whose files [the repair keeps](l113-repair-discards-commits-silently.md) on purpose. The test now exempts the transactions that the head holds, and requires that their version is retained.
