# A102: Typos, completions and synonyms matched or ranked wrongly

Found by an independent test by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The brand `Jackel` outranked 100 titles with `jacket` | Alternatives shared an IDF only within a column | All but the word itself take its lowest IDF of any column |
| `steel s` matched `steel pan` under `and` | One term satisfied two words | A word of the query is no alternative of another. Terms that several words still share are assigned by bipartite matching. |
| `fork` matched `for` under `english+ascii_folding` | The index keeps stop words for their accented spellings | Those terms are no alternatives, and get none |
| `car seat car` matched `cart seat carrier` | A repeated word is one term, and that was the prefix | Under `and` it gets no completions |
| `mer` found nothing under a filter, or after `plush` with `and` | A prefix kept only its 50 most frequent completions in the table | If the selected rows lack one of those, [it also gets their first 50 others](../text-alternatives.md#completions-in-the-selected-rows) |

Giving a shared term to only one of its words is simpler than the matching, but `blick bluck` would then miss `black block`.
Under `or`, such a term still scores for both words.

**Tests.** `test_ranking_rules.py`, and the oracle of the differential test, which tries every assignment. `short_prefixes_match_the_oracle` covers the completions.

**Cost.** Under `and`, `tv television` needs two tokens even if the words are synonyms. An `and` query whose words share an alternative reads those words' lists twice.
A prefix with 50 completions takes a further round trip under a filter or `and`, and then up to about twice the CPU time.
