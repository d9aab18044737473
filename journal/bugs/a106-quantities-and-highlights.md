# A106: Quantities matched the end of a fraction or were missed, and a highlight covered the rest of a text

Found by independent tests by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `2in` found `1/2in`, and `5mm` found `.5mm` | A quantity ignored what precedes its digits | In tokenizer version 5, the joined term is `1/2in` or `0.5mm` |
| Under n-grams, `5m` missed `5-m-Kabel` | A chain of hyphens gave only its whole spelling | In version 5, it also gives each quantity in it |
| After U+0130 U+0640 U+0307, a highlight ran to the end | Normalization removes the elongation, and then joins the letter and the mark around it | An optional sign belongs to the piece before it |

Only the joined term changes, so `1/2` still finds `1/2in`. Making every fraction one word was rejected: `1/2` would then need
its own rule for dates, and `22 caliber` would miss `.22 caliber`. A slash also separates two quantities, as in `110/220V` and
`3/32GB`. So a fraction must be reduced and below 1, have a denominator of 3 or a power of two, and a unit that is written so.

An independent test of the first fix found two regressions. It took the end of `1/2/3m` and `13/16A` for a fraction, and the prefix
`1/2i` completed to nothing. `last_of_several_sizes_is_no_fraction` and `test_prefix_inside_the_unit_of_a_fraction` cover them.

`500ml` still finds `1 500 ml`, which may as well be one bottle of 500 ml.

**Tests.** `quantity_does_not_find_the_end_of_a_fraction` and `ngrams_find_a_quantity_in_a_hyphenated_word`, which also show that
an index of version 4 keeps its tokens; `test_highlight_after_an_elongation_inside_a_composed_letter`.

**Cost.** Numbers with a slash leave the tokenizer's fast path. An existing index needs a rebuild.
