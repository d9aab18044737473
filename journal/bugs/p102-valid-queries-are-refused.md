# P102: valid queries are refused

Found by independent tests by a model. The tests are in `test_ranking_rules.py`.

| Query | Cause | Fix |
| --- | --- | --- |
| A boost by a date from JSON or CSV | Such dates are stored as text. | The boost parses them while the column has only dates, as a filter does. |
| `text_match` on a column with two indexes of equal age | Its plan lacked the query's `text_index`. | That index decides among the oldest. A newer one is still not used, so no answer changes. |
| A sorted hybrid query with `collapse` over a million matches | Its windows excluded no listed value, since that would change the nearest rows. | They exclude them from the matches of the text alone. |

**Not fixed: a synonym of several tokens.** An alternative of a word is one term throughout scoring, `and` and highlights. A Korean word is a sequence of bigrams, so it needs a phrase as an alternative. Taking each token as an alternative would match unrelated rows, and ignoring the entry would miss rows silently. The refusal names the word. `test_korean_word_is_a_synonym` is expected to fail.
