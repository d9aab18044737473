# M23: the n-grams of a long word with a symbol exceeded the memory limit

Found by an independent test by a model, as the rest of [M19](m19-memory-of-ngram-rows.md). No release has it.

**Symptom.** Under `ngram3`, one word of 8 MiB with a final `¹` took a worker of 256 MiB to 706 MiB. An unindexed one of 16 MiB took a query node of 704 MiB to 1,374 MiB.

**Cause.** The tokenizer buffered every token of such a word, to sort them with those of the word without its symbols.

**Fix.** Those are all at the first position, so only that position is buffered. The tokens and positions are the same.

**Test.** `ngrams_of_a_long_word_with_a_symbol_are_not_buffered`.

**Cost.** None known.
