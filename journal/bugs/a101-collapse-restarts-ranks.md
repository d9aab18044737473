# A101: `collapse` restarted the ranks in the middle of a hybrid page

Found by an independent test by a model.

**Symptom.** With 12 families of 10 variants, the 11th row of a hybrid page scored as much as the first.

**Cause.** A later window excluded the listed values by a filter. That leaves a distance or a BM25 score unchanged, but not a rank.

**Fix.** The windows of a fused ranking exclude nothing, and each adds only whole pages, so one ranking gives each page.

That alone would refuse a page of 10 on a large table with 8 categories, after a search for a million rows. The true rank of a row
behind millions of others cannot be had cheaply. So once a window of at least 6,400 rows adds no page, later windows exclude the
listed values, and their ranks continue after that window's last. Such a score is an upper bound, below 2 / 6,460.

**Tests.** `test_collapsed_hybrid_pages_have_the_ranks_of_all_rows`, `test_collapsed_hybrid_page_reaches_values_behind_a_dominant_one`.

**Cost.** A fused page that the first 100 rows do not fill can take up to four windows where it took two.
