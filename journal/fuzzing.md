# Fuzzing the decoders

## The problem

The decoders had seeded mutation tests only, which change one to three bytes of a valid file. Those
cannot reach a state that needs several fields to agree, or a longer varint.

## Design

| Question | Choice | Other option |
| --- | --- | --- |
| Checksums | Files come from `MemoryFiles`, which has none | Recomputing them for each input only costs time. |
| Input | A whole file, seeded with valid ones that the target writes at start | A list of patches needs no seeds, but libFuzzer could not insert bytes or copy a compared value into place. |
| Where the bodies live | In each crate's `tests/common/damage.rs`, which the target includes | A crate of their own would duplicate the tests' builders. This way CI compiles and runs them. |
| Panics in `parquet` and `arrow` | The `input` target ignores those that the reader catches | libFuzzer's hook aborts on every panic. |
| Sanitizer | None, since the toolchain is stable | So an out-of-bounds access in an `unsafe` kernel is found only if it crashes. |

## Runs

One core for each target, with debug assertions and overflow checks: 45 s, then 300 s, and for `input`,
`text` and `vector` 300 s more after the fixes. Each run continued the corpus of the last.

| Target | Executions | Covered edges, first and last | Findings |
| --- | --: | --- | --: |
| `input` | 4,559,669 | 10,040; 17,604 | 0 |
| `text` | 3,409,554 | 1,172; 2,308 | 2 |
| `vector` | 2,692,035 | 1,363; 2,431 | 0 |
| `fragment` | 1,706,983 | 2,163; 4,109 | 0 |
| `scalar` | 1,084,853 | 2,421; 2,839 | 0 |

The readers of cold ranges were added to `text` and `vector` after the first run, which accounts for most
of their new edges. Two runs of `text` ended at a finding. The coverage of `input` was still growing.

## Findings

Both need a file with a valid checksum, so only a faulty writer could cause them. Both inputs are now
fixtures of `crates/stagedex-text/tests/integration/build.rs`.

1. **Overflow.** The reader of excerpts used a dictionary's section without comparing it with the file's
   length, as the reader of whole parts did. Both now share the check.
2. **Timeout.** Positions of width 0 take no bytes, so a 12 KB part could declare billions, and a phrase
   query decoded them for over 20 s. Their number is now limited. My first fix assumed that a term's
   positions differ, and failed the test whose tokenizer repeats a term at one position. An index
   without positions has width 0 and any frequency, so `verify` no longer reads its positions.

## Runs on release 0.4.0

With the same settings, 301 s for each target.

| Target | Executions | Finding |
| --- | --: | --- |
| `input` | 1,803,567, and 827,231 on ea55172 | None |
| `text` | 1,174,361, and 514,467 on ea55172 | None |
| `scalar` | 707,621 | None |
| `vector` | 693,881, in 401 s after the fix | [M18](bugs/m18-offset-sizes-an-allocation.md) |
| `fragment` | 1,721,323, after the fix | [H48](bugs/h48-layout-marks-vectors-as-generic.md) |

## JSON Lines as people save it

Fifty variants of one file (encodings, line ends, key orders, spellings of values) were loaded as a first
append. None was misread: three gave another schema, rightly, because their JSON types or keys differed.
One had no rows and eight were refused, among them `NaN`, a trailing comma and lines that end in CR alone. The parser's
message, such as "expected value", did not name those causes, so errors now quote the text around the position.
