# Prefixes, typos, synonyms and highlights

**Problem.** A word keeps its 50 most frequent alternatives in the live rows of the whole table, so that a result depends on neither shards nor parts. A shard has up to 50 dictionaries, and a prototype that scanned them took 23 to 37 ms for a prefix at 125 million rows.

| Decision | Alternative, rejected by arithmetic and not built |
| --- | --- |
| The first query for a first letter merges that range of a segment's dictionaries, and the cache keeps it | A stored vocabulary adds a serial merge to every build, also for tables that never use it. Scanning the parts repeats the merge in each query. |
| Deleted rows are subtracted by their [term counts](text-deleted-rows.md) | A vocabulary for each version would be merged again after each commit. |
| Each task lists its first 200 alternatives. The receiver proves that no omitted one can be among the first 50, or asks for 8 times as many. | Complete lists have every term with one letter, from every shard. The first 50 of each shard give results that depend on the shards. |
| Edits walk the sorted terms with a table of distances, and skip each prefix that is too distant | An automaton for each word costs more to build than a walk of one letter's terms. |
| An alternative is an ordinary term of the search, and only the exact score takes the maximum of a word's alternatives | A second search loop. |
| A term that is an alternative of two words is listed twice | One clause with two weights would break the proof of estimated statistics. |

**Highlights** tokenize the returned rows again, since stored offsets would about double the positions. Normalization changes lengths, so the normalized text is aligned with the shortest pieces of the original that produce it. A property test showed that a piece must also keep the halfwidth voicing signs and the ignorable characters after it, because normalization reorders marks across them.

**Bounds.** At first the bounds of a word's alternatives were summed, so their 100 lists were nearly all essential. Now each list adds only its excess over the word's earlier lists in that column. For a word and a prefix of one letter, in 2 million rows of real words on a shared machine, the median fell from 11.3 ms to between 5.2 and 6.9. The mean CPU time fell only from 11.1 to between 7.4 and 10.7, since each candidate is now tested against many lists instead. A prefix of three letters did not gain. Uniting a word's lists in one bitmap for each window is the next step.

## Completions in the selected rows

A filter, or another word under `and`, could exclude all 50 completions (A102). Such a query now has a second lookup. Each task seeks one selected row for each of the 50, which ends early in a wide selection.
Only if it lacks one does it walk the prefix's terms in the parts with selected rows, and count each list's selected documents. The lists and their proof are those of the first lookup.
The table's 50 stay, so a filter rarely changes a score, and the result has every completion that a table of only the selected rows would keep.

A task's memory is one count for each completion in its selected rows. Its time is at most one pass over the prefix's lists, and about two tests of the filter for each row.

| Alternative, not built | Why |
| --- | --- |
| Always count the selected rows | A wide filter would test every posting of the prefix, and scores would depend on it. |
| The table's order among the completions that some selected row has | The proof needs each term's frequency from shards in which it is not selected, so a narrow filter needs complete lists. |
| The first in order of bytes, which can stop early | `plush m` would find `mab` and lose `monkey`. |
| Look further only if the page is not full | Pages, counts and facets would disagree. |

Milliseconds of search on 2 million generated rows, in two alternate runs without LTO. They include searching the added completions.

| Before; now | 1 letter | 2 letters | 3 letters |
| --- | --- | --- | --- |
| After a word, under `and` | 10, 9.7; 17, 21 | 7.2, 5.8; 8.9, 8.5 | 4.4, 3.9; 5.6, 4.6 |
| A filter by category | 28, 24; 25, 25 | 7.4, 7.3; 7.4, 8.2 | |
| A range of 100 keys | 5.5, 6.5; 13, 14 | 2.4, 2.5; 5.3, 4.4 | |

At first a sparse selection was only a list, with a binary search for each posting. The first column then had 26 and 24, 31 and 30, and 18 and 20.
