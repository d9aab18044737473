# A44: one attached symbol changed an n-gram ranking

Found by an independent test by a model, as a regression of a fix for [A13](a13-text-matches.md). No release has it.

**Symptom.** For `solar`, a longer row with an unrelated `footnote¹` ranked above a shorter one.

**Cause.** Such a value was indexed twice, with and without its symbols, which doubled each term frequency.

**Fix.** The second copy is removed, which reopened that case of A13.

**Test.** `test_attached_symbol_does_not_change_an_ngram_ranking`.

**Cost.** None, since A13 has another fix.
