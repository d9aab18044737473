# The recall gate

## The problem

Each recall bug up to 0.4.0 got its own test, in one of three harnesses, and its own rule in the search.
Few of those tests looked at cost. So a fix could make every query of a table read ten times as much and
still pass, as `families_1.5%_l2` below shows, and a new design could not be tried on all the data at once.

## The design

`stagedex-recall-gate` has over 400 generated cases. Each builds one index at the defaults, and must reach a
recall of 0.95 for each kind of query under each of its filters. A few affected queries would vanish
in a mean with ordinary ones, so the kinds are measured separately. A wrong number of hits, a repeated
hit or an excluded row is an error.

```sh
cargo test --workspace --test recall_gate                  # 8 to 14 core-minutes
target/debug/stagedex-recall-gate families --size-factor 5 --seed 2
python -m benchmarks.embeddings embeddings minilm_catalog minilm_wordnet mpnet_wordnet
target/debug/stagedex-recall-gate --embeddings embeddings minilm mpnet
```

| Cases | Origin |
| --- | --- |
| `append_*` | A2 and A3: appended rows that the model does not describe |
| `duplicates_*` | A4 |
| `between_*`, `sorted_topics` | A5 |
| `tfidf`, `one_hot` | A23 |
| `remote_topics`, `short_topics`, `spread_topics` | A24, A36 and A42 |
| `families_*` | A35 and A43 |
| `norms_*`, `offset_*`, `scale_*` and the like | The tests of `stagedex-vector`; see [outliers](vector-outliers.md) |
| `scattered_*` | New: the neighbors of a few queries are in unrelated partitions, as for a brand's name |
| `low_variance_*` | New: queries in the directions in which the rows vary least |
| `model_*`, `features_*` | [Held-out geometries](#held-out-geometries), written after the index of format 3 |

A model wrote the generators. They follow the distributions of the earlier tests, not their exact rows,
and some are smaller. Where a prototype perturbed mpnet's embeddings, the gate perturbs `manifold` rows, so
that it needs no model.

- **It drives `stagedex-vector` directly,** through `adapter.rs`, so that a change of the index compiles only
  two crates. The adapter therefore repeats the merge of `stagedex-search`. Its prefilter is exact, where a node's
  has false positives, and it does not search as a cold node.
- **The ground truth shares no code with the index.** A matrix product in `f32` overflows on `append_scaled_1e25`,
  and cannot order near-duplicates. One in `f64` only rejects rows, and the others get a direct distance.
- **250 queries of each kind** give a standard error of about 0.005 near 0.95. Queries that share their
  neighbors, as in `families_0.1%` with its six families, are a smaller sample than that. Under `dot`, all
  queries of one tight cluster have the same hits, so such cases use rows of one norm, or omit that metric.
- **Real embeddings** take 15 core-minutes for both MiniLM sets and 11 for mpnet. 60,000 titles take 1.6, and
  still show the failure under `dot`, so CI uses those.

## Figures of the index of 0.4.0

14 generated cases fail. `append_scaled_0.1_manifold_l2` was not known: an append of short rows lowers the
recall of the *ordinary* queries to 0.917. The generated `scattered_brands_dot` has 0.744, and real brands 0.622.

Each line has a case and its filter. For each kind of query, it then has the recall, and the means of
kB read, rows scanned, refine reads, exact vector reads and CPU µs. The times are of one run of a
development build on a busy machine.

### Real embeddings

400,000 titles and 160,000 texts of WordNet with MiniLM, and 40,000 texts with mpnet:

```text
FAIL minilm_catalog_4_shards_filtered_l2: brands 0.938 11135 117572 220 1 1828; ordinary 0.995 859 2988 68 0 310; products 0.985 4354 38796 232 0 888
FAIL minilm_catalog_4_shards_filtered_l2 filter_30%: brands 0.944 12575 138797 177 0 2277; ordinary 0.996 1055 7709 70 0 384; products 0.990 4630 45316 159 0 780
minilm_catalog_4_shards_filtered_l2 filter_3%: brands 0.962 19148 185991 138 0 3308; ordinary 0.997 3116 24970 65 0 732; products 0.993 6481 61047 88 0 1094
minilm_catalog_4_shards_filtered_l2 filter_0.1%: brands 0.995 1530 505 100 0 290; ordinary 0.999 1396 465 58 0 319; products 0.997 1434 476 76 0 306
minilm_catalog_4_shards_filtered_l2 filter_region: brands 0.978 23518 276113 387 3 6148; ordinary 0.988 12803 144615 214 3 4780; products 0.983 22908 264319 481 7 7100
FAIL minilm_catalog_4_shards_filtered_l2 delete_20%: brands 0.936 11084 116492 204 1 1677; ordinary 0.996 986 3544 69 0 265; products 0.986 4522 40288 221 0 763
FAIL minilm_catalog_4_shards_filtered_l2 delete_region: brands 0.941 13503 141571 213 0 2478; ordinary 0.993 1924 11619 70 0 493; products 0.987 5441 47772 188 1 970
FAIL minilm_catalog_cosine: brands 0.947 5557 104651 87 1 510; ordinary 0.994 360 1298 21 0 80; products 0.985 2470 42582 105 0 260
FAIL minilm_catalog_dot: brands 0.622 2130 25415 98 0 384; ordinary 0.989 910 1760 43 0 155; products 0.976 1342 10194 142 0 238
minilm_wordnet_4_shards_filtered_l2: ordinary 0.982 2639 24068 131 0 623; questions 0.976 5254 45957 192 0 949
minilm_wordnet_4_shards_filtered_l2 filter_30%: ordinary 0.987 4021 45155 129 0 946; questions 0.986 6965 71467 192 0 1420
minilm_wordnet_4_shards_filtered_l2 filter_3%: ordinary 0.992 12476 90554 130 0 2460; questions 0.994 14635 91905 185 0 3014
minilm_wordnet_4_shards_filtered_l2 filter_0.1%: ordinary 0.997 618 190 95 0 364; questions 0.997 610 187 104 0 454
minilm_wordnet_4_shards_filtered_l2 filter_region: ordinary 0.990 9252 89859 161 0 2387; questions 0.992 12467 118294 244 0 3035
minilm_wordnet_4_shards_filtered_l2 delete_20%: ordinary 0.981 3017 27202 132 0 657; questions 0.976 5704 49670 190 0 940
minilm_wordnet_4_shards_filtered_l2 delete_region: ordinary 0.983 4168 36416 137 0 848; questions 0.976 7235 62653 203 0 1561
minilm_wordnet_cosine: ordinary 0.981 1375 18684 38 0 222; questions 0.970 2521 39550 59 0 377
minilm_wordnet_dot: ordinary 0.986 1670 21019 69 0 345; questions 0.980 2986 44901 102 0 500
FAIL mpnet_families_4_shards_filtered_l2: affected 0.729 8470 23147 2674 0 2590; ordinary 0.992 3136 12059 185 0 636
FAIL mpnet_families_4_shards_filtered_l2 filter_30%: affected 0.947 8763 33013 1528 0 2242; ordinary 0.995 4208 21475 170 0 904
mpnet_families_4_shards_filtered_l2 filter_3%: affected 0.995 4351 1408 711 0 1032; ordinary 0.999 3457 1236 153 0 818
mpnet_families_4_shards_filtered_l2 filter_0.1%: affected 0.996 233 55 55 0 251; ordinary 0.997 211 51 48 0 244
mpnet_families_4_shards_filtered_l2 filter_region: affected 0.993 11065 38651 1418 0 2380; ordinary 0.996 6698 29273 194 0 1056
FAIL mpnet_families_4_shards_filtered_l2 delete_20%: affected 0.773 8501 24453 2223 0 2061; ordinary 0.993 3565 13385 182 0 611
FAIL mpnet_families_4_shards_filtered_l2 delete_region: affected 0.924 10102 30789 2021 0 2355; ordinary 0.994 5004 18396 180 0 789
FAIL mpnet_families_cosine: affected 0.704 6708 23549 5109 0 3317; ordinary 0.980 727 6169 53 0 156
FAIL mpnet_families_dot: affected 0.884 16249 39883 12443 0 8062; ordinary 0.986 1477 9162 111 0 317
mpnet_wordnet_4_shards_filtered_l2: ordinary 0.991 3099 11801 175 0 695; questions 0.992 5796 20541 391 0 1109
mpnet_wordnet_4_shards_filtered_l2 filter_30%: ordinary 0.995 4043 20486 163 0 828; questions 0.992 6565 28923 322 0 1311
mpnet_wordnet_4_shards_filtered_l2 filter_3%: ordinary 0.997 3469 1237 146 0 683; questions 0.997 3493 1224 224 0 653
mpnet_wordnet_4_shards_filtered_l2 filter_0.1%: ordinary 0.996 216 53 50 0 248; questions 0.995 215 52 51 0 247
mpnet_wordnet_4_shards_filtered_l2 filter_region: ordinary 0.995 6583 28975 184 0 1197; questions 0.994 8974 35997 327 0 1949
mpnet_wordnet_4_shards_filtered_l2 delete_20%: ordinary 0.992 3509 13149 174 0 708; questions 0.994 6247 22139 372 0 1225
mpnet_wordnet_4_shards_filtered_l2 delete_region: ordinary 0.995 4725 17422 169 0 897; questions 0.992 7133 25457 355 0 1406
mpnet_wordnet_cosine: ordinary 0.984 767 6856 50 0 151; questions 0.985 1461 15039 112 0 279
mpnet_wordnet_dot: ordinary 0.988 1232 8454 93 0 195; questions 0.988 2554 22353 283 0 413
```

The 60,000 titles of CI:

```text
minilm_catalog_4_shards_filtered_l2: brands 0.966 7367 25388 650 0 683; ordinary 0.998 986 1650 325 0 159; products 0.995 3177 10047 355 0 319
minilm_catalog_4_shards_filtered_l2 filter_30%: brands 0.980 8546 30502 401 0 783; ordinary 0.999 1637 4212 144 0 219; products 0.995 3727 12518 160 0 362
minilm_catalog_4_shards_filtered_l2 filter_3%: brands 0.996 5039 11273 1704 0 817; ordinary 0.999 3344 6396 968 0 501; products 0.999 4436 10188 1258 0 683
minilm_catalog_4_shards_filtered_l2 filter_0.1%: brands 0.998 102 53 53 0 80; ordinary 0.998 102 53 53 0 76; products 0.998 102 53 53 0 76
minilm_catalog_4_shards_filtered_l2 filter_region: brands 0.986 10694 38521 558 0 1101; ordinary 0.998 3671 11250 627 0 743; products 0.995 6269 21572 590 0 780
minilm_catalog_4_shards_filtered_l2 delete_20%: brands 0.972 7558 26053 719 0 707; ordinary 0.998 1165 2005 335 0 188; products 0.994 3284 10360 367 0 326
minilm_catalog_4_shards_filtered_l2 delete_region: brands 0.976 8637 30219 760 0 796; ordinary 0.999 2232 5359 448 0 263; products 0.993 4240 13678 494 0 394
minilm_catalog_cosine: brands 0.964 2684 24561 387 0 230; ordinary 0.998 405 608 305 0 63; products 0.995 1396 11389 299 0 140
FAIL minilm_catalog_dot: brands 0.664 907 5163 434 0 169; ordinary 0.992 477 538 387 0 71; products 0.976 660 2759 380 0 87
```

### Generated cases

```text
append_city_l2: ordinary 0.996 41 1618 618 6 113; affected 1.000 589 20364 20000 9997 12452
append_city_l2 filter_custom: ordinary 0.994 36 1549 352 4 85; affected 1.000 406 20364 8574 4286 5148
append_dense_16_4_shards_cosine: ordinary 0.993 62 883 191 0 89; affected 1.000 347 12308 10450 29 658
append_dense_16_4_shards_l2: ordinary 0.992 154 6605 681 1 173; affected 0.995 252 7985 7204 33 504
append_dense_16_rebuilt_l2: ordinary 0.994 36 984 119 0 40; affected 0.988 14 264 123 0 26
append_dense_384_cosine: ordinary 0.995 125 459 16 0 50; affected 1.000 5219 12127 8966 26 5126
append_dense_384_dot: ordinary 0.987 743 6432 167 5 218; affected 1.000 6452 12169 11877 1218 5364
append_dense_384_l2: ordinary 0.992 130 503 17 0 47; affected 0.999 4898 12141 8122 25 4099
append_dense_384_rebuilt_cosine: ordinary 0.998 260 502 138 0 51; affected 0.996 206 203 128 0 47
append_dense_384_rebuilt_dot: ordinary 0.993 236 343 160 0 76; affected 0.981 3480 8815 5222 4 508
append_dense_384_rebuilt_l2: ordinary 0.997 250 466 126 0 52; affected 0.996 203 184 128 0 38
append_dense_64_4_shards_dot: ordinary 0.994 487 7962 3194 19 284; affected 1.000 1112 12086 12050 3454 3549
append_dense_64_rebuilt_l2: ordinary 0.993 38 180 127 0 24; affected 0.993 38 193 123 0 25
append_dense_long_16_4_shards_cosine: ordinary 0.993 56 463 159 3 84; affected 1.000 63 1100 961 400 428
append_dense_long_16_4_shards_l2: ordinary 0.991 63 507 151 0 65; affected 1.000 378 3649 995 400 525
append_dense_long_16_rebuilt_l2: ordinary 0.974 12 251 105 0 22; affected 0.995 18 474 474 0 42
append_dense_long_384_cosine: ordinary 0.996 126 311 18 3 52; affected 1.000 314 567 418 400 600
append_dense_long_384_l2: ordinary 0.993 163 591 15 0 67; affected 1.000 938 6400 478 400 608
append_dense_long_384_rebuilt_cosine: ordinary 0.998 158 192 126 0 36; affected 0.998 283 448 448 0 70
append_dense_long_384_rebuilt_l2: ordinary 0.997 150 175 113 0 30; affected 1.000 291 459 459 0 60
append_dense_manifold_cosine: ordinary 0.986 1056 10065 54 0 172; affected 0.989 15067 18784 16000 9 10906
append_drifted_16_4_shards_cosine: ordinary 0.993 64 595 182 0 82; affected 0.983 346 3528 312 0 174
append_drifted_16_4_shards_dot: ordinary 0.996 217 3777 340 0 167; affected 0.993 307 4377 366 0 212
append_drifted_16_4_shards_l2: ordinary 0.991 72 782 195 0 97; affected 0.985 308 3709 365 0 161
append_drifted_16_rebuilt_l2: ordinary 0.969 15 306 105 0 29; affected 0.965 14 282 101 0 25
append_drifted_384_cosine: ordinary 0.996 736 3195 15 0 248; affected 0.997 5274 14339 5755 0 4819
append_drifted_384_dot: ordinary 0.987 593 3186 14 0 188; affected 0.995 2840 8522 3040 0 1710
append_drifted_384_l2: ordinary 0.993 584 3191 15 0 228; affected 0.997 3447 11265 3241 0 3220
append_drifted_384_rebuilt_cosine: ordinary 0.996 129 191 14 0 37; affected 0.997 123 135 14 0 44
append_drifted_384_rebuilt_dot: ordinary 0.985 155 187 14 0 51; affected 0.986 150 166 14 0 48
append_drifted_384_rebuilt_l2: ordinary 0.993 127 187 14 0 38; affected 0.996 121 122 14 0 39
append_drifted_long_384_cosine: ordinary 0.996 286 495 15 0 63; affected 0.999 3779 11611 3047 0 1930
append_drifted_long_384_dot: ordinary 0.991 505 680 104 0 113; affected 0.999 1681 5921 340 0 440
append_drifted_long_384_l2: ordinary 0.993 442 491 15 0 82; affected 0.994 7545 12161 12155 0 7058
append_drifted_long_384_rebuilt_cosine: ordinary 0.996 113 199 15 0 45; affected 0.998 375 2737 13 0 73
append_drifted_long_384_rebuilt_dot: ordinary 0.991 407 320 38 0 103; affected 0.990 360 297 13 0 87
append_drifted_long_384_rebuilt_l2: ordinary 0.994 137 314 55 0 54; affected 0.994 2982 5901 4625 0 3178
append_drifted_long_64_4_shards_cosine: ordinary 0.997 92 316 139 0 73; affected 0.996 1058 4811 418 0 258
append_drifted_long_64_4_shards_dot: ordinary 0.992 360 967 724 0 170; affected 0.998 934 4137 677 0 368
append_drifted_long_64_4_shards_l2: ordinary 0.995 92 298 139 0 74; affected 0.998 1250 5738 358 0 273
append_drifted_long_64_rebuilt_l2: ordinary 0.993 29 177 112 0 25; affected 0.999 289 4763 132 0 76
append_element_-1e23_384_cosine: ordinary 0.997 394 403 16 0 80; affected 0.996 455 616 60 0 124
append_element_-1e23_384_dot: ordinary 0.993 601 577 15 9 118; affected 0.997 624 687 16 9 129
append_element_-1e23_384_l2: ordinary 0.995 393 400 16 0 77; affected 0.995 391 408 16 128 151
append_element_-1e23_384_rebuilt_cosine: ordinary 0.996 109 208 14 0 41; affected 0.996 162 388 55 0 51
append_element_-1e23_384_rebuilt_dot: ordinary 0.995 120 202 14 8 51; affected 0.997 144 329 15 8 53
append_element_-1e23_384_rebuilt_l2: ordinary 0.995 110 208 15 0 33; affected 0.994 112 212 15 128 158
append_element_-1e23_64_4_shards_cosine: ordinary 0.996 91 308 141 0 70; affected 0.998 130 478 151 0 79
append_element_-1e23_64_4_shards_dot: ordinary 0.998 298 726 216 9 106; affected 0.998 315 823 222 9 113
append_element_-1e23_64_4_shards_l2: ordinary 0.995 91 294 140 0 77; affected 0.997 97 314 141 128 146
append_element_-1e23_64_rebuilt_l2: ordinary 0.991 29 180 108 0 29; affected 0.990 29 186 107 128 139
append_element_1e12_16_4_shards_cosine: ordinary 0.985 56 503 193 0 74; affected 0.982 63 567 196 0 71
append_element_1e12_16_4_shards_dot: ordinary 0.981 131 1070 348 15 167; affected 0.981 134 1090 350 16 170
append_element_1e12_16_4_shards_l2: ordinary 0.982 63 548 190 0 69; affected 0.986 118 1030 689 161 211
append_element_1e12_16_rebuilt_l2: ordinary 0.968 15 308 108 0 31; affected 0.972 25 531 322 108 104
append_element_1e12_384_cosine: ordinary 0.997 796 2326 22 0 218; affected 0.996 876 2580 88 0 238
append_element_1e12_384_dot: ordinary 1.000 1081 3223 58 19 301; affected 1.000 1098 3321 58 19 290
append_element_1e12_384_l2: ordinary 0.996 781 2263 22 0 219; affected 0.995 920 2511 261 180 424
append_element_1e12_384_rebuilt_cosine: ordinary 0.997 136 266 15 0 47; affected 0.995 178 417 32 0 52
append_element_1e12_384_rebuilt_dot: ordinary 1.000 168 195 33 19 67; affected 1.000 168 191 33 19 84
append_element_1e12_384_rebuilt_l2: ordinary 0.995 141 270 15 0 39; affected 0.995 311 561 303 180 210
append_element_3e38_16_4_shards_cosine: ordinary 0.991 60 433 148 0 78; affected 0.992 68 496 153 0 81
append_element_3e38_16_4_shards_dot: ordinary 0.998 241 1202 167 8 143; affected 0.998 240 1207 168 8 108
append_element_3e38_16_4_shards_l2: ordinary 0.992 68 482 146 0 75; affected 0.992 68 494 144 128 127
append_element_3e38_16_rebuilt_l2: ordinary 0.972 13 267 107 0 22; affected 0.972 13 270 107 128 141
append_element_3e38_384_cosine: ordinary 0.997 390 400 16 0 99; affected 0.997 452 630 55 0 111
append_element_3e38_384_dot: ordinary 0.997 601 577 15 9 98; affected 0.995 624 683 16 9 122
append_element_3e38_384_l2: ordinary 0.995 393 400 16 0 101; affected 0.995 391 408 16 128 183
append_element_3e38_384_rebuilt_cosine: ordinary 0.996 108 206 14 0 38; affected 0.997 158 384 52 0 57
append_element_3e38_384_rebuilt_dot: ordinary 0.997 120 202 14 8 62; affected 0.996 138 301 15 8 65
append_element_3e38_384_rebuilt_l2: ordinary 0.995 110 208 15 0 40; affected 0.994 112 212 15 128 131
append_reversed_manifold_cosine: ordinary 0.986 1023 9313 54 0 172; affected 0.994 18424 19409 19409 0 10376
FAIL append_scaled_0.1_manifold_l2: ordinary 0.917 3776 14830 2675 0 1747; affected 0.994 15184 21052 15855 0 9172
append_scaled_1.4_manifold_l2: ordinary 0.987 1367 9991 54 0 188; affected 0.987 1492 11114 50 0 195
append_scaled_1e-3_16_4_shards_cosine: ordinary 0.985 56 502 193 0 78; affected 0.987 56 502 195 0 85
append_scaled_1e-3_16_4_shards_dot: ordinary 0.999 411 9956 8977 1347 2497; affected 0.999 401 9824 8900 1336 2359
append_scaled_1e-3_16_4_shards_l2: ordinary 0.991 79 1338 414 84 148; affected 1.000 283 6957 6144 3000 3841
append_scaled_1e-3_16_rebuilt_l2: ordinary 0.967 19 422 105 0 31; affected 0.991 14 299 103 0 25
append_scaled_1e-3_384_cosine: ordinary 0.998 788 2290 22 0 226; affected 0.994 794 2325 21 0 222
append_scaled_1e-3_384_dot: ordinary 0.987 524 3186 14 0 203; affected 0.986 525 3190 14 0 205
append_scaled_1e-3_384_l2: ordinary 0.993 399 2339 15 0 158; affected 0.995 1777 4312 3015 0 1479
append_scaled_1e-3_384_rebuilt_cosine: ordinary 0.996 139 273 15 0 54; affected 0.994 134 270 14 0 53
append_scaled_1e-3_384_rebuilt_dot: ordinary 0.989 165 256 15 0 50; affected 0.988 169 253 15 0 61
append_scaled_1e-3_384_rebuilt_l2: ordinary 0.993 133 194 14 0 54; affected 0.994 129 139 14 0 48
append_scaled_1e-42_384_cosine: ordinary 0.997 390 396 16 0 88; affected 0.994 390 402 15 0 81
append_scaled_1e-42_384_dot: ordinary 0.987 172 586 14 0 63; affected 0.992 171 589 14 11 79
append_scaled_1e-42_384_l2: ordinary 0.993 147 478 15 0 57; affected 1.000 427 1718 415 400 596
append_scaled_1e-42_384_rebuilt_cosine: ordinary 0.996 109 205 14 0 40; affected 0.994 109 208 14 0 41
append_scaled_1e-42_384_rebuilt_dot: ordinary 0.986 121 187 14 0 42; affected 0.990 123 192 14 11 56
append_scaled_1e-42_384_rebuilt_l2: ordinary 0.992 111 251 14 0 41; affected 1.000 575 884 800 400 763
append_scaled_1e-42_64_4_shards_cosine: ordinary 0.996 91 307 141 0 74; affected 0.996 97 332 143 0 83
append_scaled_1e-42_64_4_shards_dot: ordinary 0.995 122 345 159 0 95; affected 1.000 126 369 162 42 140
append_scaled_1e-42_64_4_shards_l2: ordinary 0.995 88 287 133 0 71; affected 1.000 387 1604 292 410 372
append_scaled_1e-42_64_rebuilt_l2: ordinary 0.992 29 171 103 0 29; affected 1.000 46 134 134 410 265
append_scaled_1e25_384_cosine: ordinary 0.997 387 395 16 0 85; affected 0.994 389 402 16 0 99
append_scaled_1e25_384_dot: ordinary 1.000 115 186 14 400 414; affected 1.000 115 190 14 400 514
append_scaled_1e25_384_l2: ordinary 0.993 163 591 15 0 76; affected 1.000 0 0 0 6400 7928
append_scaled_1e25_384_rebuilt_cosine: ordinary 0.997 107 203 14 0 34; affected 0.993 110 211 14 0 37
append_scaled_1e25_384_rebuilt_dot: ordinary 1.000 123 224 14 430 603; affected 1.000 129 243 14 430 570
append_scaled_1e25_384_rebuilt_l2: ordinary 0.993 112 204 15 0 44; affected 1.000 0 0 0 6400 10203
append_scaled_1e25_64_4_shards_cosine: ordinary 0.996 91 307 141 0 71; affected 0.996 98 332 143 0 76
append_scaled_1e25_64_4_shards_dot: ordinary 1.000 121 335 159 400 371; affected 1.000 124 359 162 400 307
append_scaled_1e25_64_4_shards_l2: ordinary 0.995 89 302 136 0 73; affected 1.000 0 0 0 6400 5052
append_scaled_1e25_64_rebuilt_l2: ordinary 0.992 29 174 106 0 25; affected 1.000 0 0 0 6400 9679
append_very_dense_16_4_shards_dot: ordinary 1.000 347 8517 7751 2188 2627; affected 1.000 251 6582 6134 3000 2562
append_very_dense_16_rebuilt_l2: ordinary 0.974 16 328 103 0 28; affected 0.991 26 461 457 0 49
append_very_dense_384_cosine: ordinary 0.996 237 1071 39 24 125; affected 1.000 1665 3168 3018 3000 4917
append_very_dense_384_dot: ordinary 0.989 791 3189 707 641 967; affected 1.000 1681 3166 3017 3000 4095
append_very_dense_384_l2: ordinary 0.993 217 899 51 19 102; affected 1.000 1667 3166 3016 3000 3916
append_very_dense_384_rebuilt_cosine: ordinary 0.997 185 182 118 0 44; affected 0.996 182 142 128 0 43
append_very_dense_384_rebuilt_dot: ordinary 0.984 210 283 147 4 49; affected 1.000 3523 6000 5972 2334 2442
append_very_dense_384_rebuilt_l2: ordinary 0.996 182 177 113 0 41; affected 0.998 178 133 121 0 38
append_very_dense_64_4_shards_cosine: ordinary 0.997 91 433 139 0 79; affected 1.000 543 6209 6137 3000 2913
append_very_dense_64_4_shards_l2: ordinary 0.996 98 456 232 48 108; affected 1.000 540 6192 6109 3000 2556
append_very_dense_64_rebuilt_l2: ordinary 0.990 35 174 114 0 22; affected 0.996 35 141 135 0 28
between_2_clusters_cosine: ordinary 0.988 416 3150 60 0 74; affected 0.990 1132 13970 122 0 154
between_2_clusters_dot: ordinary 0.990 519 3623 61 0 122; affected 0.990 1023 12296 119 0 181
between_2_clusters_l2: ordinary 0.986 516 5108 61 0 79; affected 0.988 724 8501 118 0 120
between_8_clusters_cosine: ordinary 0.987 438 3301 63 0 80; affected 0.986 1553 17208 347 0 448
distant_groups_32_dot: ordinary 1.000 38 569 132 0 40
distant_groups_32_l2: ordinary 0.977 140 1565 1548 0 120
distant_groups_600_dot: ordinary 0.999 560 994 160 0 76
distant_groups_600_l2: ordinary 0.998 845 711 632 0 118
dominant_column_32_dot: ordinary 1.000 30 155 155 0 34
dominant_column_32_l2: ordinary 0.997 20 119 119 0 26
dominant_column_600_dot: ordinary 1.000 353 143 143 0 51
dominant_column_600_l2: ordinary 0.998 319 122 122 0 53
drifting_rows_4_shards_l2: ordinary 0.971 481 9629 465 0 400
duplicates_1000_within_1e-3_32_2_shards_rebuilt_cosine: ordinary 0.994 639 5967 219 0 228; affected 0.990 148 1634 1019 0 155
duplicates_1000_within_1e-3_32_2_shards_rebuilt_l2: ordinary 0.995 585 6029 167 0 202; affected 0.992 150 1706 1007 0 146
duplicates_1000_within_1e-3_32_cosine: ordinary 0.983 64 1556 193 28 68; affected 1.000 127 2197 2000 1000 1411
duplicates_1000_within_1e-3_32_l2: ordinary 0.976 65 1557 193 20 62; affected 1.000 135 2513 2000 1000 1000
duplicates_1000_within_1e-3_384_2_shards_rebuilt_cosine: ordinary 0.997 2316 6011 162 0 262; affected 0.994 1622 3661 1606 0 299
duplicates_1000_within_1e-3_384_2_shards_rebuilt_l2: ordinary 0.998 2285 6064 163 0 261; affected 0.996 1596 3630 1649 0 303
duplicates_1000_within_1e-3_384_cosine: ordinary 0.995 183 1321 32 4 75; affected 1.000 1204 2523 2000 1000 2795
duplicates_1000_within_1e-3_384_l2: ordinary 0.996 176 1223 20 0 59; affected 1.000 1194 2187 2000 1000 1671
duplicates_15_within_0e0_32_2_shards_rebuilt_cosine: ordinary 0.994 171 1882 256 10 102; affected 1.000 180 1527 504 15 156
duplicates_15_within_0e0_32_2_shards_rebuilt_l2: ordinary 0.992 203 2339 254 9 120; affected 1.000 211 1822 517 15 160
duplicates_15_within_0e0_32_cosine: ordinary 0.983 71 1156 214 10 64; affected 1.000 46 428 428 15 80
duplicates_15_within_0e0_32_dot: ordinary 0.996 92 1460 144 10 82; affected 0.991 87 1388 153 17 90
duplicates_15_within_0e0_32_l2: ordinary 0.979 80 1358 217 8 57; affected 1.000 47 433 433 15 73
duplicates_15_within_0e0_384_2_shards_rebuilt_cosine: ordinary 0.998 640 1616 217 9 150; affected 1.000 736 1410 467 15 215
duplicates_15_within_0e0_384_2_shards_rebuilt_l2: ordinary 0.996 404 1649 62 9 210; affected 1.000 400 1222 77 15 219
duplicates_15_within_0e0_384_cosine: ordinary 0.996 187 885 24 9 95; affected 1.000 142 277 20 15 98
duplicates_15_within_0e0_384_dot: ordinary 0.996 328 979 48 10 132; affected 1.000 247 549 32 15 110
duplicates_15_within_0e0_384_l2: ordinary 0.999 172 779 23 9 89; affected 1.000 143 261 20 15 85
duplicates_2000_within_0e0_32_2_shards_rebuilt_cosine: ordinary 0.991 120 1230 145 0 72; affected 1.000 203 1813 174 30 129
duplicates_2000_within_0e0_32_2_shards_rebuilt_l2: ordinary 0.986 131 1379 150 0 82; affected 1.000 189 1712 140 30 122
duplicates_2000_within_0e0_32_cosine: ordinary 0.980 44 670 111 0 35; affected 1.000 30 192 192 20 56
duplicates_2000_within_0e0_32_l2: ordinary 0.976 49 778 111 0 33; affected 1.000 31 211 211 20 56
duplicates_2000_within_0e0_384_2_shards_rebuilt_cosine: ordinary 0.995 316 793 132 0 69; affected 1.000 420 925 169 30 149
duplicates_2000_within_0e0_384_2_shards_rebuilt_l2: ordinary 0.994 221 1011 28 0 116; affected 1.000 588 2127 54 30 240
duplicates_2000_within_0e0_384_cosine: ordinary 0.992 131 439 16 0 55; affected 1.000 91 124 10 20 79
duplicates_2000_within_0e0_384_l2: ordinary 0.994 132 446 16 0 49; affected 1.000 122 169 13 20 72
duplicates_200_within_1e-6_32_2_shards_rebuilt_cosine: ordinary 1.000 946 6347 172 37 285; affected 1.000 117 945 481 211 304
duplicates_200_within_1e-6_32_2_shards_rebuilt_l2: ordinary 1.000 944 7282 169 39 282; affected 0.999 118 970 476 210 296
duplicates_200_within_1e-6_32_cosine: ordinary 0.984 53 803 115 10 43; affected 1.000 35 252 252 211 151
duplicates_200_within_1e-6_32_l2: ordinary 0.978 54 850 117 9 42; affected 1.000 34 233 233 212 251
duplicates_200_within_1e-6_384_2_shards_rebuilt_cosine: ordinary 1.000 1218 2179 180 45 233; affected 1.000 829 1533 488 210 482
duplicates_200_within_1e-6_384_2_shards_rebuilt_l2: ordinary 1.000 3209 6736 245 39 373; affected 1.000 806 1510 499 210 395
duplicates_200_within_1e-6_384_cosine: ordinary 0.995 139 493 16 18 69; affected 1.000 150 173 19 211 329
duplicates_200_within_1e-6_384_l2: ordinary 0.996 173 664 34 15 99; affected 1.000 302 482 208 224 404
duplicates_20_within_1e-4_32_2_shards_rebuilt_cosine: ordinary 0.992 146 1556 166 31 121; affected 1.000 97 795 231 31 100
duplicates_20_within_1e-4_32_2_shards_rebuilt_l2: ordinary 0.991 149 1566 170 31 108; affected 1.000 101 790 230 31 94
duplicates_20_within_1e-4_32_cosine: ordinary 0.972 70 1180 215 10 58; affected 1.000 46 445 445 20 81
duplicates_20_within_1e-4_32_dot: ordinary 0.993 107 1831 145 9 79; affected 0.996 91 1515 161 20 89
duplicates_20_within_1e-4_32_l2: ordinary 0.965 72 1165 120 9 60; affected 1.000 72 1040 173 20 77
duplicates_20_within_1e-4_384_2_shards_rebuilt_cosine: ordinary 0.998 556 1392 147 29 153; affected 1.000 362 684 224 29 130
duplicates_20_within_1e-4_384_2_shards_rebuilt_l2: ordinary 0.997 571 1436 150 29 129; affected 1.000 392 745 224 29 117
duplicates_20_within_1e-4_384_cosine: ordinary 0.998 189 889 31 11 94; affected 1.000 126 244 23 20 94
duplicates_20_within_1e-4_384_dot: ordinary 0.989 467 2328 49 10 155; affected 1.000 259 631 38 20 123
duplicates_20_within_1e-4_384_l2: ordinary 0.998 192 926 28 11 94; affected 1.000 148 305 26 20 98
duplicates_of_built_rows_cosine: ordinary 0.986 2949 14663 100 3 754; affected 1.000 2918 14485 85 31 823
duplicates_of_one_row_32_cosine: ordinary 0.984 64 1181 157 0 45; affected 1.000 13 18 18 10 24
duplicates_of_one_row_32_cosine filter_custom: ordinary 0.984 64 1181 157 0 44; affected 0.996 103 1743 62 0 306
duplicates_of_one_row_32_dot: ordinary 0.992 82 1432 304 0 64; affected 1.000 38 428 224 23 74
duplicates_of_one_row_32_dot filter_custom: ordinary 0.992 82 1432 304 0 64; affected 0.999 41 500 218 0 293
duplicates_of_one_row_32_l2: ordinary 0.976 67 1280 161 0 44; affected 1.000 14 45 45 10 24
duplicates_of_one_row_32_l2 filter_custom: ordinary 0.976 67 1280 161 0 46; affected 0.997 37 446 51 0 256
duplicates_of_one_row_384_cosine: ordinary 0.992 240 739 137 0 44; affected 1.000 128 79 79 10 39
duplicates_of_one_row_384_cosine filter_custom: ordinary 0.992 240 739 137 0 44; affected 0.995 221 488 87 0 239
duplicates_of_one_row_384_dot: ordinary 0.985 230 1170 17 0 76; affected 1.000 577 2707 20 11 161
duplicates_of_one_row_384_dot filter_custom: ordinary 0.985 230 1170 17 0 71; affected 0.996 618 5036 16 0 355
duplicates_of_one_row_384_l2: ordinary 0.990 158 700 18 0 53; affected 1.000 101 63 11 10 40
duplicates_of_one_row_384_l2 filter_custom: ordinary 0.990 158 700 18 0 51; affected 0.992 219 702 18 0 286
FAIL families_0.1%_dot: ordinary 0.982 896 4793 56 0 147; affected 0.868 2467 9614 1257 0 846
FAIL families_0.1%_l2: ordinary 0.988 1401 13919 153 0 294; affected 0.912 5551 36804 2566 0 1819
FAIL families_0.75%_dot: ordinary 0.988 834 3972 56 0 168; affected 0.873 3875 9830 2882 0 1683
families_1.5%_4_shards_filtered_cosine: ordinary 0.989 16765 27259 11831 0 8665; affected 0.974 16206 27087 11180 0 8315
families_1.5%_4_shards_filtered_cosine filter_30%: ordinary 0.994 9623 30407 4590 0 3994; affected 0.990 9242 29767 4337 0 4162
families_1.5%_4_shards_filtered_cosine filter_3%: ordinary 0.994 3915 1204 727 0 1033; affected 0.995 3899 1204 707 0 1117
families_1.5%_4_shards_filtered_cosine filter_0.1%: ordinary 0.999 221 54 53 0 345; affected 0.998 222 54 53 0 346
families_1.5%_4_shards_filtered_cosine filter_region: ordinary 0.988 8828 23035 3790 0 3925; affected 0.993 8538 23030 3533 0 3839
families_1.5%_4_shards_filtered_cosine delete_20%: ordinary 0.993 15502 27771 9908 0 8080; affected 0.982 14955 27409 9334 0 7611
families_1.5%_4_shards_filtered_cosine delete_region: ordinary 0.990 13800 29622 7249 0 6580; affected 0.989 13590 29409 6878 0 5982
families_1.5%_dot: ordinary 0.993 9747 16717 9068 0 4885; affected 0.981 9104 16417 8329 0 5616
families_1.5%_l2: ordinary 0.988 11915 25236 10972 0 6145; affected 0.956 11269 25053 10221 0 6135
families_100%_cosine: ordinary 0.980 5963 52044 3908 0 2602
families_100%_dot: ordinary 0.991 4502 35929 3227 0 1794
families_100%_l2: ordinary 0.983 6478 55999 4663 0 3311
families_5%_dot: ordinary 0.996 11148 18266 10545 0 8295; affected 0.977 10152 17128 9479 0 7029
families_5%_l2: ordinary 0.991 10830 24539 9775 0 5844; affected 0.962 10530 24619 9401 0 5840
FAIL families_across_appends_dot: ordinary 0.990 3713 6859 108 0 675; affected 0.902 4056 7095 417 0 766
FAIL families_across_appends_l2: ordinary 0.991 2380 12595 151 0 301; affected 0.866 5402 18182 2455 0 1661
families_aligned_0.5_dot: ordinary 0.983 890 4609 57 0 191; affected 0.970 1093 4826 250 0 333
FAIL families_aligned_0.8_dot: ordinary 0.985 872 4434 56 0 196; affected 0.899 2032 6460 1126 0 855
families_in_manifold_0.45_cosine: ordinary 0.985 1059 10399 65 0 201; affected 0.984 1292 12014 196 0 306
FAIL families_in_manifold_0.9_cosine: ordinary 0.982 1096 10672 60 0 222; affected 0.751 6186 21840 3717 0 2943
families_in_small_appends_dot: ordinary 0.984 2848 3657 244 0 461; affected 0.989 2860 3757 245 0 435
families_in_small_appends_l2: ordinary 0.992 3323 8579 420 0 630; affected 0.993 3347 8745 428 0 663
FAIL families_of_30_dot: ordinary 0.996 3077 9153 2093 0 1766; affected 0.909 3876 15614 2292 0 1892
isotropic_48_cosine: ordinary 0.982 864 15725 386 0 149
isotropic_48_dot: ordinary 0.979 886 16425 386 0 149
isotropic_48_l2: ordinary 0.988 940 17462 388 0 145
isotropic_600_cosine: ordinary 0.984 5101 12096 2717 1 521
isotropic_600_dot: ordinary 0.987 4928 11956 2493 0 501
isotropic_600_l2: ordinary 0.989 4478 12000 1771 0 511
low_variance_manifold_768_cosine: ordinary 0.988 943 8117 60 0 208; affected 0.985 57002 59662 59662 4 45173
low_variance_manifold_768_dot: ordinary 0.989 1426 10000 140 0 312; affected 0.984 21986 30000 20955 1 16186
low_variance_manifold_768_l2: ordinary 0.985 946 8170 59 0 252; affected 0.986 56936 59580 59580 4 44140
low_variance_mixture_384_cosine: ordinary 0.989 244 655 22 0 61; affected 0.983 17018 38169 26090 2 16920
low_variance_mixture_384_dot: ordinary 0.988 320 1096 18 0 89; affected 0.984 4383 23812 265 0 1234
low_variance_mixture_384_l2: ordinary 0.995 235 630 21 0 73; affected 0.984 10457 36024 11130 0 8294
low_variance_mixture_64_cosine: ordinary 0.988 101 1392 204 0 47; affected 0.991 736 17432 564 0 161
low_variance_mixture_64_dot: ordinary 0.983 125 1932 249 0 72; affected 0.992 787 19146 382 0 224
low_variance_mixture_64_l2: ordinary 0.986 91 1128 195 0 45; affected 0.989 642 15259 417 0 148
manifold_64_8_shards_filtered_cosine: ordinary 0.993 6283 59532 1535 0 1452
manifold_64_8_shards_filtered_cosine filter_30%: ordinary 0.992 8864 89641 1040 0 1571
manifold_64_8_shards_filtered_cosine filter_3%: ordinary 0.995 5204 29945 5150 0 1904
manifold_64_8_shards_filtered_cosine filter_0.1%: ordinary 0.995 72 211 211 0 221
manifold_64_8_shards_filtered_cosine filter_region: ordinary 0.995 12132 120950 996 0 2304
manifold_64_8_shards_filtered_cosine delete_20%: ordinary 0.992 6793 64079 1749 0 1338
manifold_64_8_shards_filtered_cosine delete_region: ordinary 0.992 8076 76055 2039 0 2096
manifold_64_8_shards_filtered_dot: ordinary 0.986 6711 61497 1848 0 2405
manifold_64_8_shards_filtered_dot filter_30%: ordinary 0.992 9039 85843 1142 0 2746
manifold_64_8_shards_filtered_dot filter_3%: ordinary 0.995 4258 20089 5481 0 1874
manifold_64_8_shards_filtered_dot filter_0.1%: ordinary 0.997 73 211 211 0 131
manifold_64_8_shards_filtered_dot filter_region: ordinary 0.994 11663 112494 1052 0 3347
manifold_64_8_shards_filtered_dot delete_20%: ordinary 0.989 7049 64869 2065 0 2468
manifold_64_8_shards_filtered_dot delete_region: ordinary 0.987 7883 73278 2242 0 2727
manifold_768_8_shards_cosine: ordinary 0.993 12731 39297 395 0 2362
manifold_768_filtered_cosine: ordinary 0.986 1216 12308 65 0 239
manifold_768_filtered_cosine filter_30%: ordinary 0.992 1601 17913 54 0 284
manifold_768_filtered_cosine filter_3%: ordinary 0.993 3192 26133 39 0 540
manifold_768_filtered_cosine filter_0.1%: ordinary 0.996 174 47 20 0 47
manifold_768_filtered_cosine filter_region: ordinary 0.990 1913 22242 53 0 358
manifold_768_filtered_cosine delete_20%: ordinary 0.986 1284 13160 62 0 224
manifold_768_filtered_cosine delete_region: ordinary 0.986 1411 14679 60 0 279
manifold_768_filtered_dot: ordinary 0.988 1890 15809 151 0 371
manifold_768_filtered_dot filter_30%: ordinary 0.992 2261 22141 115 0 402
manifold_768_filtered_dot filter_3%: ordinary 0.993 3871 20921 70 0 622
manifold_768_filtered_dot filter_0.1%: ordinary 0.997 173 47 21 0 47
manifold_768_filtered_dot filter_region: ordinary 0.995 2549 26361 115 0 474
manifold_768_filtered_dot delete_20%: ordinary 0.990 1948 16623 140 0 367
manifold_768_filtered_dot delete_region: ordinary 0.990 2006 17328 135 0 349
manifold_768_filtered_l2: ordinary 0.986 1211 12374 63 0 229
manifold_768_filtered_l2 filter_30%: ordinary 0.990 1591 17931 53 0 302
manifold_768_filtered_l2 filter_3%: ordinary 0.993 3153 26706 38 0 637
manifold_768_filtered_l2 filter_0.1%: ordinary 0.996 177 48 20 0 47
manifold_768_filtered_l2 filter_region: ordinary 0.992 1950 22974 52 0 347
manifold_768_filtered_l2 delete_20%: ordinary 0.985 1285 13329 60 0 219
manifold_768_filtered_l2 delete_region: ordinary 0.988 1398 14665 58 0 270
manifold_768_limit_100_cosine: ordinary 0.994 2167 19079 428 0 694
manifold_appends_4_shards_filtered_cosine: ordinary 0.988 4790 15439 91 0 858
manifold_appends_4_shards_filtered_cosine filter_30%: ordinary 0.991 5467 21925 87 0 1012
manifold_appends_4_shards_filtered_cosine filter_3%: ordinary 0.994 4985 1911 78 0 883
manifold_appends_4_shards_filtered_cosine filter_0.1%: ordinary 0.996 1814 633 33 0 442
manifold_appends_4_shards_filtered_cosine filter_region: ordinary 0.990 7143 30552 87 0 1362
manifold_appends_4_shards_filtered_cosine delete_20%: ordinary 0.986 5073 16538 91 0 929
manifold_appends_4_shards_filtered_cosine delete_region: ordinary 0.992 5892 19516 91 0 1047
manifold_appends_4_shards_filtered_dot: ordinary 0.987 5914 15512 104 0 985
manifold_appends_4_shards_filtered_dot filter_30%: ordinary 0.992 7185 21931 98 0 1211
manifold_appends_4_shards_filtered_dot filter_3%: ordinary 0.993 4868 1886 83 0 713
manifold_appends_4_shards_filtered_dot filter_0.1%: ordinary 0.997 1814 633 33 0 241
manifold_appends_4_shards_filtered_dot filter_region: ordinary 0.988 9447 31836 95 0 1809
manifold_appends_4_shards_filtered_dot delete_20%: ordinary 0.988 6180 16638 104 0 1240
manifold_appends_4_shards_filtered_dot delete_region: ordinary 0.987 6586 18622 103 0 1286
manifold_appends_4_shards_rebuilt_cosine: ordinary 0.980 2349 10626 79 0 555
manifold_appends_4_shards_rebuilt_dot: ordinary 0.988 3039 14820 253 0 679
manifold_appends_4_shards_rebuilt_l2: ordinary 0.981 2348 10769 80 0 527
mixture_128_cosine: ordinary 0.993 171 972 203 0 52
mixture_128_dot: ordinary 0.987 199 1489 268 0 71
mixture_128_l2: ordinary 0.989 151 768 198 0 54
mixture_16_cosine: ordinary 0.972 51 2013 261 0 59
mixture_16_dot: ordinary 0.993 70 2808 289 0 84
mixture_16_l2: ordinary 0.974 63 2514 247 0 58
mixture_1_cosine: ordinary 1.000 3 30 30 40 64
mixture_1_dot: ordinary 1.000 18 182 182 0 49
mixture_1_l2: ordinary 1.000 14 164 164 1 36
mixture_200_cosine: ordinary 0.996 246 738 163 0 61
mixture_200_dot: ordinary 0.990 270 1050 213 0 69
mixture_200_l2: ordinary 0.993 212 540 154 0 38
mixture_2_cosine: ordinary 1.000 14 179 179 5 39
mixture_2_dot: ordinary 0.998 18 183 181 0 35
mixture_2_l2: ordinary 0.998 13 150 142 2 28
mixture_300_cosine: ordinary 0.995 123 493 15 0 49
mixture_300_dot: ordinary 0.990 122 435 15 0 46
mixture_300_l2: ordinary 0.994 126 494 15 0 45
mixture_33_cosine: ordinary 0.984 91 1189 180 0 50
mixture_33_dot: ordinary 0.988 107 1452 196 0 61
mixture_33_l2: ordinary 0.975 98 1291 172 0 52
mixture_4096_cosine: ordinary 0.998 1875 700 143 0 148
mixture_4096_dot: ordinary 0.999 1937 699 167 0 159
mixture_4096_l2: ordinary 0.999 1897 700 157 0 172
mixture_600_cosine: ordinary 0.994 180 332 19 0 59
mixture_600_dot: ordinary 0.989 310 615 17 0 63
mixture_600_l2: ordinary 0.991 180 358 19 0 67
mixture_64_filtered_cosine: ordinary 0.990 132 1842 406 0 77
mixture_64_filtered_cosine filter_30%: ordinary 0.990 140 2633 135 0 73
mixture_64_filtered_cosine filter_3%: ordinary 0.987 318 8609 38 0 111
mixture_64_filtered_cosine filter_0.1%: ordinary 0.997 42 118 118 0 39
mixture_64_filtered_cosine filter_region: ordinary 0.990 569 16684 138 0 183
mixture_64_filtered_cosine delete_20%: ordinary 0.990 136 1939 410 0 64
mixture_64_filtered_cosine delete_region: ordinary 0.991 186 3336 519 0 72
mixture_64_filtered_dot: ordinary 0.990 187 3301 455 0 114
mixture_64_filtered_dot filter_30%: ordinary 0.988 205 4553 151 0 92
mixture_64_filtered_dot filter_3%: ordinary 0.993 424 12304 41 0 138
mixture_64_filtered_dot filter_0.1%: ordinary 0.998 39 118 118 0 33
mixture_64_filtered_dot filter_region: ordinary 0.990 534 15740 124 0 184
mixture_64_filtered_dot delete_20%: ordinary 0.988 194 3512 459 0 98
mixture_64_filtered_dot delete_region: ordinary 0.990 269 5778 597 0 123
mixture_64_filtered_l2: ordinary 0.982 125 1574 374 0 67
mixture_64_filtered_l2 filter_30%: ordinary 0.984 133 2333 124 0 62
mixture_64_filtered_l2 filter_3%: ordinary 0.980 359 9941 41 0 112
mixture_64_filtered_l2 filter_0.1%: ordinary 0.997 39 118 118 0 39
mixture_64_filtered_l2 filter_region: ordinary 0.989 631 19101 130 0 209
mixture_64_filtered_l2 delete_20%: ordinary 0.985 127 1646 378 0 74
mixture_64_filtered_l2 delete_region: ordinary 0.983 183 3292 459 0 88
mixture_7_cosine: ordinary 0.972 22 479 158 0 29
mixture_7_dot: ordinary 0.995 42 921 178 0 57
mixture_7_l2: ordinary 0.974 29 736 155 0 44
norms_0.1%_times_1e8_isotropic_64_dot: ordinary 0.998 61 308 209 2 57
norms_0.1%_times_1e8_isotropic_64_dot filter_custom: ordinary 0.982 1137 26494 567 0 188
norms_0.1%_times_1e8_isotropic_64_l2: ordinary 0.982 1173 27434 575 0 186
norms_0.1%_times_1e8_isotropic_64_l2 filter_custom: ordinary 0.982 1173 27434 575 0 185
norms_0.1%_times_1e8_manifold_384_dot: ordinary 0.999 320 492 215 0 148
norms_0.1%_times_1e8_manifold_384_dot filter_custom: ordinary 0.994 4226 14370 4633 0 2639
norms_0.1%_times_1e8_manifold_384_l2: ordinary 0.986 711 5390 24 0 146
norms_0.1%_times_1e8_manifold_384_l2 filter_custom: ordinary 0.986 711 5390 24 0 142
norms_0.1%_times_1e8_mixture_64_cosine: ordinary 0.987 94 1224 206 0 45
norms_0.1%_times_1e8_mixture_64_cosine filter_custom: ordinary 0.987 94 1224 206 0 36
norms_0.1%_times_1e8_mixture_64_dot: ordinary 0.999 60 238 236 1 57
norms_0.1%_times_1e8_mixture_64_dot filter_custom: ordinary 0.991 122 1863 255 0 77
norms_0.1%_times_1e8_mixture_64_l2: ordinary 0.983 94 1192 199 0 37
norms_0.1%_times_1e8_mixture_64_l2 filter_custom: ordinary 0.983 94 1192 199 0 36
norms_0.3%_times_1e3_isotropic_64_dot: ordinary 0.992 84 213 213 0 64
norms_0.3%_times_1e3_isotropic_64_dot filter_custom: ordinary 0.983 1195 26607 605 0 195
norms_0.3%_times_1e3_isotropic_64_l2: ordinary 0.983 1195 27466 548 0 234
norms_0.3%_times_1e3_isotropic_64_l2 filter_custom: ordinary 0.983 1195 27466 548 0 172
norms_0.3%_times_1e3_manifold_384_dot: ordinary 0.997 247 151 27 0 65
norms_0.3%_times_1e3_manifold_384_dot filter_custom: ordinary 0.994 4176 14293 4467 0 2624
norms_0.3%_times_1e3_manifold_384_l2: ordinary 0.988 657 5016 23 0 107
norms_0.3%_times_1e3_manifold_384_l2 filter_custom: ordinary 0.988 657 5016 23 0 111
norms_0.3%_times_1e3_mixture_64_cosine: ordinary 0.987 94 1224 206 0 38
norms_0.3%_times_1e3_mixture_64_cosine filter_custom: ordinary 0.987 94 1223 206 0 37
norms_0.3%_times_1e3_mixture_64_dot: ordinary 0.998 90 234 234 0 61
norms_0.3%_times_1e3_mixture_64_dot filter_custom: ordinary 0.991 169 2306 262 0 78
norms_0.3%_times_1e3_mixture_64_l2: ordinary 0.983 90 1106 201 0 39
norms_0.3%_times_1e3_mixture_64_l2 filter_custom: ordinary 0.983 90 1106 201 0 39
norms_5%_times_3_isotropic_64_dot: ordinary 0.991 520 1530 407 0 106
norms_5%_times_3_isotropic_64_dot filter_custom: ordinary 0.990 1534 29265 1801 0 309
norms_5%_times_3_isotropic_64_l2: ordinary 0.986 983 27277 613 0 152
norms_5%_times_3_isotropic_64_l2 filter_custom: ordinary 0.986 983 27277 613 0 149
norms_5%_times_3_manifold_384_dot: ordinary 0.993 388 723 21 0 96
norms_5%_times_3_manifold_384_dot filter_custom: ordinary 0.996 1547 10677 25 0 285
norms_5%_times_3_manifold_384_l2: ordinary 0.986 688 5204 24 0 123
norms_5%_times_3_manifold_384_l2 filter_custom: ordinary 0.986 688 5204 24 0 117
norms_5%_times_3_mixture_64_cosine: ordinary 0.987 94 1224 206 0 39
norms_5%_times_3_mixture_64_cosine filter_custom: ordinary 0.988 95 1236 207 0 40
norms_5%_times_3_mixture_64_dot: ordinary 0.988 113 422 194 0 55
norms_5%_times_3_mixture_64_dot filter_custom: ordinary 0.986 532 3787 1033 0 196
norms_5%_times_3_mixture_64_l2: ordinary 0.982 89 1141 205 0 41
norms_5%_times_3_mixture_64_l2 filter_custom: ordinary 0.982 89 1141 205 0 36
norms_50%_times_1e-3_isotropic_64_dot: ordinary 0.991 707 14549 685 0 185
norms_50%_times_1e-3_isotropic_64_dot filter_custom: ordinary 0.991 707 14549 685 0 194
norms_50%_times_1e-3_isotropic_64_l2: ordinary 0.986 1214 26389 997 0 244
norms_50%_times_1e-3_isotropic_64_l2 filter_custom: ordinary 0.986 1214 26389 997 0 248
norms_50%_times_1e-3_manifold_384_dot: ordinary 0.986 531 3468 24 0 115
norms_50%_times_1e-3_manifold_384_dot filter_custom: ordinary 0.986 531 3468 24 0 119
norms_50%_times_1e-3_manifold_384_l2: ordinary 0.990 3138 10692 3976 0 2656
norms_50%_times_1e-3_manifold_384_l2 filter_custom: ordinary 0.990 3138 10692 3976 0 2119
norms_50%_times_1e-3_mixture_64_cosine: ordinary 0.987 93 1204 206 0 51
norms_50%_times_1e-3_mixture_64_cosine filter_custom: ordinary 0.987 93 1204 206 0 47
norms_50%_times_1e-3_mixture_64_dot: ordinary 0.988 124 1952 233 0 61
norms_50%_times_1e-3_mixture_64_dot filter_custom: ordinary 0.988 124 1952 233 0 69
norms_50%_times_1e-3_mixture_64_l2: ordinary 0.970 199 3677 275 0 66
norms_50%_times_1e-3_mixture_64_l2 filter_custom: ordinary 0.970 199 3677 275 0 73
norms_50%_times_1e3_isotropic_64_dot: ordinary 0.986 550 14101 520 0 144
norms_50%_times_1e3_isotropic_64_dot filter_custom: ordinary 0.992 905 18124 3390 0 818
norms_50%_times_1e3_isotropic_64_l2: ordinary 0.980 577 13564 696 0 159
norms_50%_times_1e3_isotropic_64_l2 filter_custom: ordinary 0.980 577 13564 696 0 165
norms_50%_times_1e3_manifold_384_dot: ordinary 0.981 542 3464 33 0 99
norms_50%_times_1e3_manifold_384_dot filter_custom: ordinary 0.993 3917 12773 5128 0 3525
norms_50%_times_1e3_manifold_384_l2: ordinary 0.990 5834 15138 9793 0 5338
norms_50%_times_1e3_manifold_384_l2 filter_custom: ordinary 0.990 5834 15138 9793 0 5468
norms_50%_times_1e3_mixture_64_cosine: ordinary 0.987 94 1224 206 0 44
norms_50%_times_1e3_mixture_64_cosine filter_custom: ordinary 0.988 106 1516 223 0 52
norms_50%_times_1e3_mixture_64_dot: ordinary 0.981 111 1623 255 0 75
norms_50%_times_1e3_mixture_64_dot filter_custom: ordinary 0.995 899 18131 3397 0 707
norms_50%_times_1e3_mixture_64_l2: ordinary 0.990 79 883 184 0 40
norms_50%_times_1e3_mixture_64_l2 filter_custom: ordinary 0.990 79 883 184 0 38
norms_in_one_direction_cosine: ordinary 0.982 1177 27856 572 0 182
norms_in_one_direction_cosine filter_custom: ordinary 0.982 1178 27868 573 0 175
norms_in_one_direction_dot: ordinary 0.993 56 209 209 0 42
norms_in_one_direction_dot filter_custom: ordinary 0.981 1065 24486 624 0 201
norms_in_one_direction_l2: ordinary 0.984 1186 27591 554 0 209
norms_in_one_direction_l2 filter_custom: ordinary 0.984 1186 27591 554 0 187
norms_log_normal_0.3_4_shards_filtered_dot: ordinary 0.995 5024 8057 154 0 794
norms_log_normal_0.3_4_shards_filtered_dot filter_custom: ordinary 0.994 14223 50400 541 0 3030
norms_log_normal_0.3_4_shards_filtered_dot filter_30%: ordinary 0.994 6758 15241 145 0 1083
norms_log_normal_0.3_4_shards_filtered_dot filter_3%: ordinary 0.997 4611 2814 143 0 815
norms_log_normal_0.3_4_shards_filtered_dot filter_0.1%: ordinary 0.998 220 53 50 0 99
norms_log_normal_0.3_4_shards_filtered_dot filter_region: ordinary 0.996 5158 8624 145 0 779
norms_log_normal_0.3_4_shards_filtered_dot delete_20%: ordinary 0.997 5347 9115 151 0 826
norms_log_normal_0.3_4_shards_filtered_dot delete_region: ordinary 0.996 5092 8310 152 0 818
norms_log_normal_0.5_isotropic_64_dot: ordinary 0.975 394 3936 316 0 138
norms_log_normal_0.5_isotropic_64_dot filter_custom: ordinary 0.989 1487 30000 605 0 540
norms_log_normal_0.5_isotropic_64_l2: ordinary 0.986 670 18098 566 0 143
norms_log_normal_0.5_isotropic_64_l2 filter_custom: ordinary 0.986 664 18073 491 0 157
norms_log_normal_0.5_manifold_384_dot: ordinary 0.986 307 617 18 0 77
norms_log_normal_0.5_manifold_384_dot filter_custom: ordinary 0.995 2230 15418 22 0 657
norms_log_normal_0.5_manifold_384_l2: ordinary 0.985 675 6959 23 0 144
norms_log_normal_0.5_manifold_384_l2 filter_custom: ordinary 0.985 678 6979 23 0 152
norms_log_normal_0.5_mixture_64_cosine: ordinary 0.987 94 1224 206 0 46
norms_log_normal_0.5_mixture_64_cosine filter_custom: ordinary 0.990 102 1581 111 0 46
norms_log_normal_0.5_mixture_64_dot: ordinary 0.989 136 722 206 0 76
norms_log_normal_0.5_mixture_64_dot filter_custom: ordinary 0.997 1130 18740 88 0 292
norms_log_normal_0.5_mixture_64_l2: ordinary 0.984 103 1701 226 0 46
norms_log_normal_0.5_mixture_64_l2 filter_custom: ordinary 0.984 100 1756 147 0 43
norms_log_normal_2_isotropic_64_dot: ordinary 0.999 114 359 184 1 63
norms_log_normal_2_isotropic_64_dot filter_custom: ordinary 0.992 1189 20459 266 0 886
norms_log_normal_2_isotropic_64_l2: ordinary 0.991 623 17240 616 0 127
norms_log_normal_2_isotropic_64_l2 filter_custom: ordinary 0.991 620 17240 557 0 142
norms_log_normal_2_manifold_384_dot: ordinary 0.999 205 155 14 0 58
norms_log_normal_2_manifold_384_dot filter_custom: ordinary 0.996 1961 12463 20 0 632
norms_log_normal_2_manifold_384_l2: ordinary 0.993 628 5473 28 0 123
norms_log_normal_2_manifold_384_l2 filter_custom: ordinary 0.993 628 5473 28 0 123
norms_log_normal_2_mixture_64_cosine: ordinary 0.987 93 1204 206 0 48
norms_log_normal_2_mixture_64_cosine filter_custom: ordinary 0.990 101 1578 111 0 50
norms_log_normal_2_mixture_64_dot: ordinary 0.998 78 202 187 0 50
norms_log_normal_2_mixture_64_dot filter_custom: ordinary 0.998 1367 21021 266 0 956
norms_log_normal_2_mixture_64_l2: ordinary 0.977 143 2543 238 0 61
norms_log_normal_2_mixture_64_l2 filter_custom: ordinary 0.977 140 2596 167 0 59
offset_0.4_32_dot: ordinary 0.987 91 1563 145 0 61
offset_0.4_32_l2: ordinary 0.970 67 1160 124 0 36
offset_0.4_600_dot: ordinary 0.986 630 1204 214 0 95
offset_0.4_600_l2: ordinary 0.995 400 375 111 0 60
offset_1e4_32_dot: ordinary 1.000 154 2822 132 12 71
offset_1e4_32_l2: ordinary 0.973 68 1139 126 0 37
offset_1e4_600_dot: ordinary 1.000 1361 3449 479 0 165
offset_1e4_600_l2: ordinary 0.994 395 325 113 0 68
one_hot_cosine: ordinary 0.990 3327 6790 238 0 211
one_hot_dot: ordinary 0.978 1901 3555 161 0 185
one_hot_l2: ordinary 0.983 3511 7459 237 0 249
remote_topics_appended_cosine: ordinary 0.996 265 712 15 0 89; affected 0.986 11223 36515 11371 4 9237
remote_topics_appended_dot: ordinary 0.992 300 777 14 0 85; affected 0.984 2920 14379 351 1 1073
remote_topics_appended_l2: ordinary 0.992 255 699 15 0 93; affected 0.994 3181 18381 527 0 1156
remote_topics_cosine: ordinary 0.997 209 461 15 0 66; affected 0.950 8362 13320 7066 4 4083
remote_topics_dot: ordinary 0.994 418 533 22 0 81; affected 0.986 8992 40194 986 3 2871
remote_topics_l2: ordinary 0.994 208 454 15 0 63; affected 0.995 3113 10638 992 0 981
scale_1e-12_32_dot: ordinary 0.996 70 1153 142 11 66
scale_1e-12_32_l2: ordinary 0.970 67 1161 125 0 44
scale_1e-12_600_dot: ordinary 0.989 304 574 17 11 100
scale_1e-12_600_l2: ordinary 0.991 180 381 20 0 66
scale_1e15_32_dot: ordinary 0.993 71 1165 142 0 54
scale_1e15_32_l2: ordinary 0.971 67 1156 125 0 43
scale_1e15_600_dot: ordinary 0.988 306 635 17 0 65
scale_1e15_600_l2: ordinary 0.990 179 361 20 0 56
scattered_brands_cosine: ordinary 0.995 387 505 337 0 88; affected 0.993 3411 29962 721 0 270
FAIL scattered_brands_dot: ordinary 0.989 464 505 412 0 126; affected 0.744 1051 6496 624 0 191
scattered_brands_l2: ordinary 0.994 387 505 338 0 67; affected 0.993 3400 29958 722 0 289
FAIL scattered_neighbors_8_shards_l2: ordinary 0.991 942 344 123 0 277; affected 0.704 6553 13867 159 0 1309
FAIL scattered_neighbors_cosine: ordinary 0.991 270 329 20 0 71; affected 0.620 1721 22520 20 0 297
FAIL scattered_neighbors_dot: ordinary 0.984 343 373 33 0 106; affected 0.234 513 3325 22 0 186
FAIL scattered_neighbors_l2: ordinary 0.990 266 324 20 0 78; affected 0.604 1704 22154 20 0 329
separated_clusters_filtered_cosine: ordinary 0.990 46 603 447 0 56; affected 0.990 164 3165 349 0 135
separated_clusters_filtered_cosine filter_custom: ordinary 0.986 142 3072 985 0 147; affected 0.991 233 5027 796 0 202
separated_clusters_filtered_cosine filter_30%: ordinary 0.994 37 607 143 0 50; affected 0.993 168 3508 136 0 132
separated_clusters_filtered_cosine filter_3%: ordinary 0.998 95 727 175 0 62; affected 0.997 218 3818 155 0 94
separated_clusters_filtered_cosine filter_0.1%: ordinary 0.999 5 32 32 0 13; affected 1.000 5 32 32 0 13
separated_clusters_filtered_cosine filter_region: ordinary 0.991 203 4960 289 0 153; affected 0.990 258 5927 250 0 181
separated_clusters_filtered_cosine delete_20%: ordinary 0.992 46 604 449 0 45; affected 0.993 166 3220 359 0 94
separated_clusters_filtered_cosine delete_region: ordinary 0.994 120 2445 873 0 84; affected 0.993 229 4803 867 0 131
separated_clusters_filtered_dot: ordinary 0.994 54 764 504 0 85; affected 0.990 65 1195 472 0 91
separated_clusters_filtered_dot filter_custom: ordinary 0.994 100 1714 1021 0 114; affected 0.992 122 2507 913 0 131
separated_clusters_filtered_dot filter_30%: ordinary 0.997 44 764 202 0 58; affected 0.994 60 1294 207 0 75
separated_clusters_filtered_dot filter_3%: ordinary 0.998 54 841 58 0 68; affected 0.997 88 1628 86 0 92
separated_clusters_filtered_dot filter_0.1%: ordinary 1.000 5 32 32 0 16; affected 0.999 5 32 32 0 16
separated_clusters_filtered_dot filter_region: ordinary 0.994 145 3490 304 0 189; affected 0.994 143 3443 332 0 266
separated_clusters_filtered_dot delete_20%: ordinary 0.991 54 764 504 0 109; affected 0.993 65 1207 473 0 137
separated_clusters_filtered_dot delete_region: ordinary 0.994 90 1507 936 0 171; affected 0.992 101 1938 850 0 180
separated_clusters_filtered_l2: ordinary 0.988 48 632 431 0 76; affected 0.994 148 2532 339 0 133
separated_clusters_filtered_l2 filter_custom: ordinary 0.989 156 3180 1034 0 177; affected 0.993 214 4120 773 0 217
separated_clusters_filtered_l2 filter_30%: ordinary 0.993 39 629 148 0 63; affected 0.995 150 2769 127 0 153
separated_clusters_filtered_l2 filter_3%: ordinary 0.996 77 706 123 0 69; affected 0.997 212 3329 166 0 160
separated_clusters_filtered_l2 filter_0.1%: ordinary 0.999 5 32 32 0 18; affected 1.000 5 32 32 0 18
separated_clusters_filtered_l2 filter_region: ordinary 0.994 192 4664 250 0 217; affected 0.994 265 6163 251 0 286
separated_clusters_filtered_l2 delete_20%: ordinary 0.990 48 632 434 0 65; affected 0.995 150 2577 348 0 134
separated_clusters_filtered_l2 delete_region: ordinary 0.993 110 2042 854 0 107; affected 0.994 220 4171 847 0 189
short_topics_128_dot: ordinary 0.997 111 342 239 0 54; affected 0.996 1298 16956 302 0 204
short_topics_384_cosine: ordinary 0.998 175 174 15 0 55; affected 0.987 3205 19985 993 1 1202
short_topics_384_dot: ordinary 0.994 237 314 15 0 69; affected 0.986 2381 22451 59 0 539
short_topics_384_l2: ordinary 0.996 170 169 14 0 46; affected 0.994 700 2504 513 0 406
small_clusters_cosine: ordinary 0.983 4171 9001 354 0 340
small_clusters_dot: ordinary 0.991 4686 8747 345 0 396
small_clusters_l2: ordinary 0.988 4534 10204 384 0 372
sorted_topics_16_shards_cosine: ordinary 0.974 5268 130598 5902 0 2750
sorted_topics_16_shards_dot: ordinary 0.982 2653 32838 6484 1 1281
sorted_topics_16_shards_l2: ordinary 0.973 5233 129401 5906 0 2160
sorted_topics_16_shards_limit_100_cosine: ordinary 0.996 6346 153211 12031 0 4715
spread_topics_128_cosine: ordinary 0.995 120 275 250 0 45; affected 0.977 1745 27720 257 0 146
spread_topics_128_dot: ordinary 0.989 165 391 341 0 61; affected 0.996 459 1183 505 0 95
spread_topics_128_l2: ordinary 0.997 120 272 248 0 35; affected 0.994 1396 23347 258 0 127
spread_topics_384_8_shards_filtered_dot: ordinary 0.996 2651 701 141 0 516; affected 0.989 3753 2621 167 0 687
spread_topics_384_8_shards_filtered_dot filter_30%: ordinary 0.997 3224 2226 122 0 643; affected 0.993 5061 6663 140 0 1051
spread_topics_384_8_shards_filtered_dot filter_3%: ordinary 0.999 4339 1672 132 0 667; affected 0.999 4290 1651 148 0 714
spread_topics_384_8_shards_filtered_dot filter_0.1%: ordinary 0.997 184 54 52 6 147; affected 0.997 182 53 52 9 152
spread_topics_384_8_shards_filtered_dot filter_region: ordinary 0.995 5886 9982 150 0 1426; affected 0.996 7858 15662 179 0 1869
spread_topics_384_8_shards_filtered_dot delete_20%: ordinary 0.996 2701 776 135 0 495; affected 0.992 3915 2911 160 0 754
spread_topics_384_8_shards_filtered_dot delete_region: ordinary 0.995 3411 2731 145 0 651; affected 0.993 5007 6555 171 0 905
spread_topics_384_cosine: ordinary 0.993 247 302 15 0 59; affected 0.971 2008 29332 22 0 197
spread_topics_384_dot: ordinary 0.992 368 423 25 0 85; affected 0.994 1039 1520 26 0 154
spread_topics_384_l2: ordinary 0.994 251 309 15 0 63; affected 0.988 1564 24184 21 0 185
tfidf_cosine: ordinary 0.992 8090 19616 647 0 457
tfidf_dot: ordinary 0.983 8354 18277 627 0 496
tfidf_l2: ordinary 0.981 7358 18620 552 0 436
uneven_clusters_cosine: ordinary 0.993 75 416 320 0 48
uneven_clusters_dot: ordinary 0.991 86 443 396 0 60
uneven_clusters_l2: ordinary 0.993 81 470 322 0 42
```

## Held-out geometries

The constants of format 3 were chosen with the cases above. A model that had read neither that index's source
nor its documents then wrote 14 more geometries, each under all three metrics. All were fixed before the first
run, and none has changed since. They take about one core-minute. "Format 3" below is `1e8fa964`, and "the old
index" is `6536854c`, both as development builds on a shared machine.

41 of the 42 cases passed at the default size, and 40 at the larger sizes listed below.

### Recall under 0.95

**`features_topic_weights_101_l2`, `diffuse` queries.** The recall falls as the table grows, and the default size
does not show it. The old index scans most of the table for these queries. With seeds 2 and 3, 990,000 rows
give just under 0.950, and 0.963.

| `--size-factor` | 1 | 3 | 10 | 33 | 100 | 133 |
| --- | --- | --- | --- | --- | --- | --- |
| Rows | 30,000 | 90,000 | 300,000 | 990,000 | 3,000,000 | 3,990,000 |
| Format 3 | 0.978 | 0.968 | 0.960 | 0.936 | 0.916 | 0.882 |
| The old index | | | | 0.990 | | 0.989 |

**`features_descriptors_128_filtered_l2`, `rescaled` queries.** The recall is 0.912 under `delete_20%`, and at
990,000 rows 0.900 under `delete_region`. The old index has 1.000 in both. These queries are all near the origin, so
they share most neighbors, and one missed row can cost 0.1. Seeds 1, 15, 16 and 24 of the first 30 fail, each under
one of its seven selections.

At 3,990,000 rows, `item_factors`, `descriptors`, `point_cloud` and `unscaled_columns` pass. Their lowest recall is
0.961, for `item_factors` under cosine. Its `new_users` fall from 0.985 to 0.977 and 0.964 over the three sizes.

**After the later stopping rules** of [the search's cost](vector-search-cost.md), the diffuse queries have 0.973 at
2 million rows and 0.980 at 4 million. The rescaled ones have at least 0.959 at 990,000 rows, and 0.985 for seeds 15
and 16. Seed 24 still has 0.900 under one selection.

### Two low figures that are small samples

The check of 0.5.0 saw 0.937 for diffuse queries of a million proportions under a filter of 1%, and seed 24 gives the
`rescaled` descriptors 0.900. More queries do not narrow either, because the queries of each kind have nearly the same
neighbors. The printed error assumes independent queries, and is several times too small.

| | `rescaled` descriptors | Diffuse proportions, 1M rows |
| --- | --- | --- |
| Distinct neighbors under one filter | About 10 for 250 queries | 335 for 500 queries; five of them are half of the misses |
| Cause of the misses | One row fails its scan bound. Probing everything leaves 0.900, and twice the margin gives 1.000. | Flat rows in far partitions. Probing everything gives 0.989. |
| One filter for each seed | 80 seeds and 7 selections: means of 0.995 to 0.999, and 4 of 560 under 0.95 | 17 seeds: mean 0.973, deviation 0.011, lowest 0.949 |
| The worst seed under many filters | 0.999 under 20 regions | 0.969 under 10 categories |
| Others under many filters | 0.997 | 0.974, 0.976, 0.983; at 0.3M rows 0.994; at 3M 0.984 to 0.992; at 6M 0.991 |

So neither build is faulty, and recall does not fall with the size. One filter with one group of such queries is like one
query that is repeated, and about 1 in 20 to 1 in 140 of those is below the target. `features_descriptors_128_regions` and
`features_proportions_100_categories` now average over the filters.

The stopping rule was not changed. These variants were tried on seed 13, whose single filter has 0.949:

| Variant | Diffuse recall | Bytes of ordinary filtered queries |
| --- | --: | --: |
| Strict once an eighth of the partitions is probed | 0.958 | +8% |
| The expected work ignores the filter | 0.958 | +8% |
| The allowed share falls with the share of late finds | 0.958 | +3% |
| Strict if 20% or 30% of the near rows were found late | 0.949 | 0% |
| The outliers' lists for every query | 0.949 | +10% |

The wrong guess was that these searches converge slowly. They find most neighbors in the first 6% of the partitions and
stop at about 13%, and the rest is spread so thinly that no round shows it. The nearest centroid's distance, relative to the
last hit's, does tell them: 0.24 to 0.32, against 0.38 to 0.64 for ordinary filtered queries. A rule on that ratio would be
fitted to this one geometry, and was not built.

### Cost

At about a million rows, these queries cost over 10 times as much as their table's unfiltered ordinary ones:

| Geometry | Queries | Highest ratio of kB | Highest ratio of CPU time |
| --- | --- | --- | --- |
| `missing_blocks` | `image` | 65 | 85 |
| `sign_bits`, under l2 | `float` | 28 | 72 |
| `amounts` | With `filter_custom` | 10 | 196 |
| `point_cloud` | With `delete_region` | 65 | 88 |
| `unscaled_columns` | With `delete_region` | 26 | 30 |
| `item_factors` | With `delete_region` | 58 | 69 |
| `item_factors` | `users` and `new_users`, with `filter_custom` or `filter_region` | 18 | 13 |

Ordinary queries can also cost more than with the old index. On `faces`, every query scans nearly all rows.
Three alternating runs under l2, at about a million rows:

| Geometry | The old index: recall, kB, CPU µs | Format 3 |
| --- | --- | --- |
| `descriptors` | 0.978, 1133, 120 to 124 | 0.982, 1429, 213 to 242 |
| `missing_blocks` | 0.992, 634, 175 to 183 | 0.992, 2198, 642 to 699 |
| `faces` | 0.980, 23456, 1242 to 1324 | 0.996, 52001, 5670 to 5972 |

### First results of format 3 at the default size

The columns are those of the figures above.

```text
features_amounts_1_cosine: ordinary 1.000 1 0 0 38 51
features_amounts_1_cosine filter_custom: ordinary 1.000 0 0 0 11 254
features_amounts_1_dot: ordinary 1.000 26 35 0 0 109
features_amounts_1_dot filter_custom: ordinary 1.000 108 2705 0 0 505
features_amounts_1_l2: ordinary 0.998 31 232 0 13 139
features_amounts_1_l2 filter_custom: ordinary 1.000 60 1017 0 0 470
features_descriptors_128_filtered_cosine: ordinary 0.998 788 16600 0 0 198; distorted 0.993 845 18006 0 0 198; rescaled 0.995 788 16603 0 0 192
features_descriptors_128_filtered_cosine filter_30%: ordinary 0.994 799 4947 0 0 199; distorted 0.994 857 5370 0 0 223; rescaled 0.995 800 4960 0 0 199
features_descriptors_128_filtered_cosine filter_3%: ordinary 0.998 119 0 0 0 140; distorted 0.995 119 0 0 0 136; rescaled 0.998 119 0 0 0 140
features_descriptors_128_filtered_cosine filter_0.1%: ordinary 0.998 4 0 0 0 16; distorted 0.999 4 0 0 0 19; rescaled 0.998 4 0 0 0 15
features_descriptors_128_filtered_cosine filter_region: ordinary 0.994 541 2586 0 0 177; distorted 0.996 571 2748 0 0 191; rescaled 0.995 533 2539 0 0 178
features_descriptors_128_filtered_cosine delete_20%: ordinary 0.996 789 16600 0 0 203; distorted 0.994 847 18032 0 0 217; rescaled 0.993 789 16603 0 0 206
features_descriptors_128_filtered_cosine delete_region: ordinary 0.996 799 16630 0 0 215; distorted 0.992 853 18006 0 0 226; rescaled 0.993 800 16632 0 0 184
features_descriptors_128_filtered_dot: ordinary 0.996 804 16970 0 0 209; distorted 0.995 803 16946 0 0 212; rescaled 0.995 802 16941 0 0 199
features_descriptors_128_filtered_dot filter_30%: ordinary 0.997 814 5060 0 0 216; distorted 0.995 813 5055 0 0 214; rescaled 0.994 814 5066 0 0 219
features_descriptors_128_filtered_dot filter_3%: ordinary 0.998 119 0 0 0 141; distorted 0.999 119 0 0 0 136; rescaled 0.997 119 0 0 0 144
features_descriptors_128_filtered_dot filter_0.1%: ordinary 0.999 4 0 0 0 17; distorted 0.998 4 0 0 0 17; rescaled 0.997 4 0 0 0 17
features_descriptors_128_filtered_dot filter_region: ordinary 0.996 562 3615 0 0 182; distorted 0.992 566 3659 0 0 191; rescaled 0.995 562 3621 0 0 176
features_descriptors_128_filtered_dot delete_20%: ordinary 0.994 805 16973 0 0 207; distorted 0.995 805 16948 0 0 212; rescaled 0.994 804 16946 0 0 204
features_descriptors_128_filtered_dot delete_region: ordinary 0.996 806 16971 0 0 212; distorted 0.994 805 16946 0 0 212; rescaled 0.995 805 16941 0 0 202
features_descriptors_128_filtered_l2: ordinary 0.996 799 16859 0 0 211; distorted 0.993 810 17147 0 0 218; rescaled 1.000 810 17224 0 0 191
features_descriptors_128_filtered_l2 filter_30%: ordinary 0.996 809 5046 0 0 211; distorted 0.993 820 5127 0 0 203; rescaled 1.000 820 5135 0 0 190
features_descriptors_128_filtered_l2 filter_3%: ordinary 0.997 119 0 0 0 140; distorted 0.997 119 0 0 0 143; rescaled 1.000 119 0 0 0 133
features_descriptors_128_filtered_l2 filter_0.1%: ordinary 1.000 4 0 0 0 16; distorted 1.000 4 0 0 0 18; rescaled 1.000 4 0 0 0 15
features_descriptors_128_filtered_l2 filter_region: ordinary 0.996 554 3086 0 0 191; distorted 0.992 566 3163 0 0 194; rescaled 1.000 513 2518 0 0 169
FAIL features_descriptors_128_filtered_l2 delete_20%: ordinary 0.994 805 16976 0 0 210; distorted 0.993 813 17177 0 0 205; rescaled 0.912 810 17224 0 0 184
features_descriptors_128_filtered_l2 delete_region: ordinary 0.996 851 17422 0 0 244; distorted 0.993 859 17805 0 0 238; rescaled 0.985 902 17224 0 0 300
features_item_factors_65_4_shards_filtered_cosine: ordinary 0.994 825 17416 0 0 499; users 0.992 841 17726 0 0 505; new_users 0.985 885 18115 0 0 616
features_item_factors_65_4_shards_filtered_cosine filter_custom: ordinary 0.996 762 11670 0 0 641; users 0.992 793 10808 0 0 659; new_users 0.984 891 12607 0 0 758
features_item_factors_65_4_shards_filtered_cosine filter_30%: ordinary 0.995 833 5233 0 0 536; users 0.991 838 5308 0 0 588; new_users 0.991 901 5678 0 0 650
features_item_factors_65_4_shards_filtered_cosine filter_3%: ordinary 0.996 94 0 0 0 212; users 0.999 94 0 0 0 215; new_users 0.995 94 0 0 0 217
features_item_factors_65_4_shards_filtered_cosine filter_0.1%: ordinary 1.000 3 0 0 0 44; users 1.000 3 0 0 0 43; new_users 0.999 3 0 0 0 45
features_item_factors_65_4_shards_filtered_cosine filter_region: ordinary 0.995 498 4709 0 0 551; users 0.992 503 4730 0 0 633; new_users 0.989 510 4725 0 0 649
features_item_factors_65_4_shards_filtered_cosine delete_20%: ordinary 0.994 828 17432 0 0 547; users 0.993 845 17717 0 0 517; new_users 0.989 898 18342 0 0 607
features_item_factors_65_4_shards_filtered_cosine delete_region: ordinary 0.997 870 17728 0 0 609; users 0.994 902 17905 0 0 647; new_users 0.990 936 18875 0 0 734
features_item_factors_65_4_shards_filtered_dot: ordinary 0.997 429 5155 0 0 505; users 0.995 445 5653 0 0 515; new_users 0.992 477 6876 0 0 539
features_item_factors_65_4_shards_filtered_dot filter_custom: ordinary 0.998 521 5589 0 0 514; users 0.995 659 7971 0 0 560; new_users 0.986 721 9021 0 0 648
features_item_factors_65_4_shards_filtered_dot filter_30%: ordinary 0.998 503 2275 0 0 506; users 0.997 517 2391 0 0 515; new_users 0.992 529 2514 0 0 597
features_item_factors_65_4_shards_filtered_dot filter_3%: ordinary 1.000 94 0 0 0 223; users 0.998 94 0 0 0 207; new_users 0.995 94 0 0 0 204
features_item_factors_65_4_shards_filtered_dot filter_0.1%: ordinary 0.999 3 0 0 0 46; users 0.999 3 0 0 0 42; new_users 1.000 3 0 0 0 43
features_item_factors_65_4_shards_filtered_dot filter_region: ordinary 0.998 379 2520 0 0 551; users 0.996 449 3843 0 0 622; new_users 0.993 466 4284 0 0 666
features_item_factors_65_4_shards_filtered_dot delete_20%: ordinary 0.998 445 5570 0 0 545; users 0.996 463 6095 0 0 555; new_users 0.994 489 7116 0 0 516
features_item_factors_65_4_shards_filtered_dot delete_region: ordinary 0.998 515 7338 0 0 545; users 0.997 545 8147 0 0 597; new_users 0.994 529 8089 0 0 569
features_item_factors_65_4_shards_filtered_l2: ordinary 0.992 834 17181 0 0 586; users 0.991 791 16112 0 0 556; new_users 0.991 923 19493 0 0 637
features_item_factors_65_4_shards_filtered_l2 filter_custom: ordinary 0.995 722 10094 0 0 570; users 0.991 684 8185 0 0 566; new_users 0.986 884 10387 0 11 878
features_item_factors_65_4_shards_filtered_l2 filter_30%: ordinary 0.994 846 5241 0 0 577; users 0.992 822 5103 0 0 532; new_users 0.990 926 5914 0 0 615
features_item_factors_65_4_shards_filtered_l2 filter_3%: ordinary 0.996 94 0 0 0 221; users 0.996 94 0 0 0 219; new_users 0.994 94 0 0 0 222
features_item_factors_65_4_shards_filtered_l2 filter_0.1%: ordinary 1.000 3 0 0 0 46; users 1.000 3 0 0 0 48; new_users 0.999 3 0 0 0 40
features_item_factors_65_4_shards_filtered_l2 filter_region: ordinary 0.995 420 3073 0 0 531; users 0.996 422 2975 0 0 531; new_users 0.987 430 3147 0 0 561
features_item_factors_65_4_shards_filtered_l2 delete_20%: ordinary 0.991 843 17309 0 0 551; users 0.990 801 16293 0 0 576; new_users 0.991 931 19589 0 0 650
features_item_factors_65_4_shards_filtered_l2 delete_region: ordinary 0.993 864 17548 0 0 607; users 0.993 880 17366 0 0 679; new_users 0.991 938 19458 0 0 655
features_point_cloud_3_filtered_cosine: ordinary 0.998 44 590 0 8 104; affected 0.994 45 648 0 6 101
features_point_cloud_3_filtered_cosine filter_30%: ordinary 0.997 46 207 0 4 93; affected 0.997 47 226 0 2 92
features_point_cloud_3_filtered_cosine filter_3%: ordinary 0.999 22 0 0 0 99; affected 0.999 22 0 0 0 106
features_point_cloud_3_filtered_cosine filter_0.1%: ordinary 1.000 1 0 0 0 13; affected 1.000 1 0 0 0 13
features_point_cloud_3_filtered_cosine filter_region: ordinary 0.997 53 490 0 1 108; affected 0.992 51 490 0 2 104
features_point_cloud_3_filtered_cosine delete_20%: ordinary 0.997 44 599 0 7 102; affected 0.994 45 662 0 5 102
features_point_cloud_3_filtered_cosine delete_region: ordinary 0.994 233 5103 0 3 536; affected 0.994 251 5420 0 3 549
features_point_cloud_3_filtered_dot: ordinary 0.990 39 400 0 4 105; affected 0.994 36 271 0 14 115
features_point_cloud_3_filtered_dot filter_30%: ordinary 0.992 40 137 0 1 99; affected 0.992 36 86 0 3 94
features_point_cloud_3_filtered_dot filter_3%: ordinary 1.000 22 0 0 0 105; affected 1.000 22 0 0 0 105
features_point_cloud_3_filtered_dot filter_0.1%: ordinary 1.000 1 0 0 0 14; affected 1.000 1 0 0 0 14
features_point_cloud_3_filtered_dot filter_region: ordinary 0.988 60 887 0 4 135; affected 0.993 49 500 0 12 119
features_point_cloud_3_filtered_dot delete_20%: ordinary 0.987 39 407 0 3 103; affected 0.988 36 272 0 10 107
features_point_cloud_3_filtered_dot delete_region: ordinary 0.990 197 4515 0 4 438; affected 0.998 192 4370 0 12 436
features_point_cloud_3_filtered_l2: ordinary 0.999 44 577 0 8 108; affected 0.990 55 1039 0 5 117
features_point_cloud_3_filtered_l2 filter_30%: ordinary 0.998 46 207 0 3 101; affected 0.994 56 328 0 1 107
features_point_cloud_3_filtered_l2 filter_3%: ordinary 0.999 22 0 0 0 107; affected 0.997 22 0 0 0 107
features_point_cloud_3_filtered_l2 filter_0.1%: ordinary 1.000 1 0 0 0 13; affected 1.000 1 0 0 0 14
features_point_cloud_3_filtered_l2 filter_region: ordinary 0.994 64 742 0 1 125; affected 0.988 55 545 0 1 119
features_point_cloud_3_filtered_l2 delete_20%: ordinary 0.996 45 608 0 7 108; affected 0.986 55 1042 0 3 114
features_point_cloud_3_filtered_l2 delete_region: ordinary 0.998 176 3957 0 4 383; affected 0.994 211 4924 0 3 435
features_sensor_windows_97_4_shards_cosine: ordinary 0.999 576 6045 0 0 493; spike 0.989 1024 17039 0 0 670; centered 0.997 370 1294 0 0 492
features_sensor_windows_97_4_shards_dot: ordinary 0.994 389 2290 0 0 406; spike 0.993 386 2207 0 0 388; centered 0.998 556 6611 0 0 473
features_sensor_windows_97_4_shards_l2: ordinary 0.997 421 3171 0 0 392; spike 0.989 637 8477 0 0 494; centered 0.997 328 964 0 0 379
features_topic_weights_101_cosine: ordinary 0.998 707 14631 0 0 183; rare_pair 0.998 645 13089 0 0 179; diffuse 0.995 944 20480 0 0 258
features_topic_weights_101_dot: ordinary 0.986 685 13879 0 0 189; rare_pair 0.997 660 13312 0 0 198; diffuse 0.992 1279 28926 0 0 293
features_topic_weights_101_l2: ordinary 0.996 699 14395 0 0 194; rare_pair 0.997 612 12251 0 0 173; diffuse 0.978 1013 21848 0 0 286
features_unscaled_columns_23_2_shards_filtered_cosine: ordinary 0.995 92 1297 0 2 242; affected 0.993 103 816 0 63 426
features_unscaled_columns_23_2_shards_filtered_cosine filter_30%: ordinary 0.995 93 442 0 1 217; affected 0.996 121 498 0 56 409
features_unscaled_columns_23_2_shards_filtered_cosine filter_3%: ordinary 1.000 35 0 0 0 147; affected 0.990 38 0 0 3 164
features_unscaled_columns_23_2_shards_filtered_cosine filter_0.1%: ordinary 1.000 1 0 0 0 27; affected 0.997 1 0 0 0 26
features_unscaled_columns_23_2_shards_filtered_cosine filter_region: ordinary 0.997 106 1145 0 1 246; affected 0.990 78 343 0 4 253
features_unscaled_columns_23_2_shards_filtered_cosine delete_20%: ordinary 0.995 91 1310 0 2 238; affected 0.993 107 915 0 61 435
features_unscaled_columns_23_2_shards_filtered_cosine delete_region: ordinary 0.997 287 6068 0 1 534; affected 0.990 124 1478 0 48 423
features_unscaled_columns_23_2_shards_filtered_dot: ordinary 0.998 79 788 0 1 233; affected 0.987 85 757 0 11 303
features_unscaled_columns_23_2_shards_filtered_dot filter_30%: ordinary 0.999 86 345 0 1 204; affected 0.987 92 380 0 2 258
features_unscaled_columns_23_2_shards_filtered_dot filter_3%: ordinary 0.999 35 0 0 0 136; affected 0.998 35 0 0 1 140
features_unscaled_columns_23_2_shards_filtered_dot filter_0.1%: ordinary 0.999 1 0 0 0 30; affected 0.998 1 0 0 0 30
features_unscaled_columns_23_2_shards_filtered_dot filter_region: ordinary 0.998 76 561 0 1 230; affected 0.995 77 580 0 2 261
features_unscaled_columns_23_2_shards_filtered_dot delete_20%: ordinary 0.998 81 843 0 1 228; affected 0.988 86 813 0 7 293
features_unscaled_columns_23_2_shards_filtered_dot delete_region: ordinary 0.998 80 799 0 1 219; affected 0.987 84 878 0 3 285
features_unscaled_columns_23_2_shards_filtered_l2: ordinary 0.997 88 1128 0 1 221; affected 0.977 112 943 0 59 420
features_unscaled_columns_23_2_shards_filtered_l2 filter_30%: ordinary 0.999 90 392 0 1 224; affected 0.986 121 499 0 51 403
features_unscaled_columns_23_2_shards_filtered_l2 filter_3%: ordinary 0.999 35 0 0 0 135; affected 0.992 40 0 0 4 170
features_unscaled_columns_23_2_shards_filtered_l2 filter_0.1%: ordinary 0.999 1 0 0 0 27; affected 0.988 1 0 0 0 29
features_unscaled_columns_23_2_shards_filtered_l2 filter_region: ordinary 0.998 90 498 0 0 240; affected 0.983 76 304 0 2 274
features_unscaled_columns_23_2_shards_filtered_l2 delete_20%: ordinary 0.998 88 1150 0 1 228; affected 0.975 111 1015 0 59 436
features_unscaled_columns_23_2_shards_filtered_l2 delete_region: ordinary 0.996 292 6160 0 0 570; affected 0.989 126 1570 0 40 406
model_cross_modal_512_cosine: ordinary 0.996 1141 31726 16 0 290; affected 0.996 1129 30240 50 0 341
model_cross_modal_512_cosine filter_custom: ordinary 0.996 1153 31102 16 0 327; affected 0.988 1732 31680 68 1 1173
model_cross_modal_512_dot: ordinary 0.992 1150 31984 16 0 328; affected 0.993 653 15883 36 0 288
model_cross_modal_512_dot filter_custom: ordinary 0.992 1163 31356 16 0 359; affected 0.987 1361 30720 41 0 777
model_cross_modal_512_l2: ordinary 0.996 1136 31593 16 0 331; affected 0.996 1137 30446 51 0 364
model_cross_modal_512_l2 filter_custom: ordinary 0.996 1148 30971 16 0 337; affected 0.988 1717 31560 68 1 1157
model_faces_160_cosine: ordinary 0.996 1077 20000 0 0 200; blurred 0.996 1066 20000 0 0 203; unknown 0.984 1095 20000 0 0 244
model_faces_160_dot: ordinary 0.997 1076 20000 0 0 209; blurred 0.994 1066 20000 0 0 192; unknown 0.982 1092 20000 0 0 251
model_faces_160_l2: ordinary 0.996 1077 20000 0 0 222; blurred 0.996 1066 20000 0 0 204; unknown 0.984 1095 20000 0 0 259
model_hidden_states_4096_cosine: ordinary 1.000 874 991 0 0 129; affected 0.998 638 561 0 0 108
model_hidden_states_4096_dot: ordinary 0.999 913 982 0 0 162; affected 1.000 651 104 0 0 169
model_hidden_states_4096_l2: ordinary 0.999 880 982 0 0 138; affected 0.999 651 104 0 0 142
model_missing_blocks_321_2_shards_cosine: ordinary 0.996 1329 34481 34 0 483; text 0.998 1333 34630 33 0 447; image 0.981 4441 48640 438 5 4145
model_missing_blocks_321_2_shards_dot: ordinary 0.994 1350 35196 33 0 497; text 0.994 1338 34870 34 0 503; image 0.984 3406 43280 254 1 3256
model_missing_blocks_321_2_shards_l2: ordinary 0.997 1322 34338 33 0 473; text 0.998 1347 34988 32 0 427; image 0.980 4585 48400 402 5 4548
model_sign_bits_255_cosine: ordinary 1.000 1381 16643 0 0 243; float 0.989 1379 16608 0 0 242
model_sign_bits_255_dot: ordinary 1.000 1469 17827 0 0 256; float 0.990 1450 17553 0 0 262
model_sign_bits_255_l2: ordinary 1.000 1382 16645 0 0 215; float 0.994 5226 19969 0 120 2598
model_tokens_128_4_shards_cosine: ordinary 0.993 1352 24339 0 0 606; rare 0.989 1537 28102 0 0 723; masked 0.993 1529 28844 0 0 648
model_tokens_128_4_shards_dot: ordinary 0.992 1404 25629 0 0 628; rare 0.990 1608 29907 0 0 671; masked 0.994 1555 29486 0 0 628
model_tokens_128_4_shards_l2: ordinary 0.993 1352 24347 0 0 547; rare 0.989 1538 28109 0 0 719; masked 0.993 1529 28844 0 0 677
model_zero_padded_1025_cosine: ordinary 0.992 796 11660 19 0 261; affected 0.998 794 11836 25 0 223
model_zero_padded_1025_dot: ordinary 0.993 793 11660 19 0 266; affected 0.998 791 11836 24 0 238
model_zero_padded_1025_l2: ordinary 0.993 787 11528 19 0 244; affected 0.998 797 11880 25 0 225
```

### First results of format 3 at larger sizes

```sh
target/debug/stagedex-recall-gate --jobs 3 --size-factor 33 ^features_ model_tokens            # about 1,000,000 rows
target/debug/stagedex-recall-gate --jobs 3 --size-factor 50 sign_bits faces missing_blocks     # 1,000,000
target/debug/stagedex-recall-gate --jobs 3 --size-factor 65 cross_modal                        # 994,500
target/debug/stagedex-recall-gate --jobs 3 --size-factor 60 zero_padded hidden_states          # 330,000 and 60,000
```

```text
features_amounts_1_cosine: ordinary 1.000 1 0 0 96 65
features_amounts_1_cosine filter_custom: ordinary 1.000 1 0 0 11 12750
features_amounts_1_dot: ordinary 1.000 67 91 0 0 91
features_amounts_1_dot filter_custom: ordinary 1.000 683 1127 0 0 13740
features_amounts_1_l2: ordinary 1.000 63 228 0 18 115
features_amounts_1_l2 filter_custom: ordinary 1.000 535 4878 0 2 11859
features_descriptors_128_filtered_cosine: ordinary 0.990 1394 18978 0 0 302; distorted 0.987 1381 18746 0 0 278; rescaled 0.986 1380 18705 0 0 285
features_descriptors_128_filtered_cosine filter_30%: ordinary 0.991 1558 6540 0 0 321; distorted 0.990 1599 6784 0 0 341; rescaled 0.987 1489 6156 0 0 310
features_descriptors_128_filtered_cosine filter_3%: ordinary 0.984 1384 1033 0 0 361; distorted 0.986 1669 1333 0 0 456; rescaled 0.985 1358 1010 0 0 383
features_descriptors_128_filtered_cosine filter_0.1%: ordinary 0.998 131 0 0 0 116; distorted 0.996 131 0 0 0 121; rescaled 0.996 131 0 0 0 120
features_descriptors_128_filtered_cosine filter_region: ordinary 0.988 2242 6365 0 0 646; distorted 0.991 2341 6909 0 0 570; rescaled 0.989 2365 7204 0 0 538
features_descriptors_128_filtered_cosine delete_20%: ordinary 0.991 1384 18743 0 0 313; distorted 0.986 1411 19266 0 0 312; rescaled 0.991 1399 19036 0 0 297
features_descriptors_128_filtered_cosine delete_region: ordinary 0.992 1630 22960 0 0 371; distorted 0.989 1755 24818 0 0 432; rescaled 0.986 1719 24434 0 0 390
features_descriptors_128_filtered_dot: ordinary 0.991 1626 23262 0 0 315; distorted 0.991 1820 27041 0 0 343; rescaled 0.984 1586 22478 0 0 314
features_descriptors_128_filtered_dot filter_30%: ordinary 0.990 1803 7935 0 0 355; distorted 0.992 1978 8954 0 0 396; rescaled 0.990 1720 7450 0 0 332
features_descriptors_128_filtered_dot filter_3%: ordinary 0.979 1447 1110 0 0 395; distorted 0.985 1581 1253 0 0 404; rescaled 0.990 1379 1038 0 0 364
features_descriptors_128_filtered_dot filter_0.1%: ordinary 0.998 131 0 0 0 124; distorted 0.996 131 0 0 0 126; rescaled 1.000 131 0 0 0 122
features_descriptors_128_filtered_dot filter_region: ordinary 0.989 1557 10300 0 0 332; distorted 0.988 1777 12586 0 0 359; rescaled 0.990 1610 10704 0 0 405
features_descriptors_128_filtered_dot delete_20%: ordinary 0.988 1636 23419 0 0 330; distorted 0.992 1878 28121 0 0 362; rescaled 0.990 1626 23208 0 0 367
features_descriptors_128_filtered_dot delete_region: ordinary 0.992 1705 24726 0 0 367; distorted 0.986 1899 28421 0 0 400; rescaled 0.989 1698 24475 0 0 359
features_descriptors_128_filtered_l2: ordinary 0.982 1429 19125 0 0 286; distorted 0.979 1413 18878 0 0 289; rescaled 0.993 1336 16825 0 0 196
features_descriptors_128_filtered_l2 filter_30%: ordinary 0.974 1583 6506 0 0 306; distorted 0.984 1627 6770 0 0 318; rescaled 1.000 1346 5084 0 0 210
features_descriptors_128_filtered_l2 filter_3%: ordinary 0.981 1469 1079 0 0 371; distorted 0.977 1565 1180 0 0 417; rescaled 0.996 944 534 0 0 156
features_descriptors_128_filtered_l2 filter_0.1%: ordinary 0.997 131 0 0 0 125; distorted 0.996 131 0 0 0 121; rescaled 1.000 131 0 0 0 112
features_descriptors_128_filtered_l2 filter_region: ordinary 0.978 5338 20559 0 0 1250; distorted 0.972 4863 16392 0 0 1276; rescaled 0.959 7917 20185 0 0 2011
features_descriptors_128_filtered_l2 delete_20%: ordinary 0.982 1438 19254 0 0 304; distorted 0.984 1446 19444 0 0 305; rescaled 0.993 1336 16825 0 0 198
FAIL features_descriptors_128_filtered_l2 delete_region: ordinary 0.976 2159 31827 0 0 499; distorted 0.982 2315 34240 0 0 565; rescaled 0.900 2530 35513 0 0 510
features_item_factors_65_4_shards_filtered_cosine: ordinary 0.993 1212 21450 0 0 938; users 0.988 1678 28108 0 0 943; new_users 0.977 6072 91508 0 0 3175
features_item_factors_65_4_shards_filtered_cosine filter_custom: ordinary 0.968 2865 27278 0 0 2227; users 0.970 14260 165119 0 0 9625; new_users 0.978 22298 338004 0 1 12548
features_item_factors_65_4_shards_filtered_cosine filter_30%: ordinary 0.993 1268 6769 0 0 1229; users 0.988 2153 11671 0 0 1920; new_users 0.970 7266 37198 0 0 5325
features_item_factors_65_4_shards_filtered_cosine filter_3%: ordinary 0.996 1587 1299 0 0 1997; users 0.992 3159 2527 0 0 2900; new_users 0.986 9596 7562 0 0 6300
features_item_factors_65_4_shards_filtered_cosine filter_0.1%: ordinary 0.998 109 0 0 0 334; users 0.998 109 0 0 0 293; new_users 0.992 109 0 0 0 297
features_item_factors_65_4_shards_filtered_cosine filter_region: ordinary 0.997 8047 64647 0 0 5545; users 0.999 13510 111052 0 0 8138; new_users 0.999 13993 123594 0 0 7795
features_item_factors_65_4_shards_filtered_cosine delete_20%: ordinary 0.994 1215 21468 0 0 553; users 0.987 1845 30082 0 0 692; new_users 0.973 6319 95335 0 0 2016
features_item_factors_65_4_shards_filtered_cosine delete_region: ordinary 0.972 5800 98037 0 0 2429; users 0.966 32574 568199 0 0 14668; new_users 0.981 70616 882805 0 1 64928
features_item_factors_65_4_shards_filtered_dot: ordinary 0.998 1610 15783 0 0 1411; users 0.998 1563 17192 0 0 1149; new_users 0.992 3930 49559 0 0 2382
features_item_factors_65_4_shards_filtered_dot filter_custom: ordinary 0.996 7249 51154 0 0 5617; users 0.996 13800 115043 0 0 9444; new_users 0.987 18397 218588 0 0 10903
features_item_factors_65_4_shards_filtered_dot filter_30%: ordinary 0.997 1458 5858 0 0 1297; users 0.996 1430 6365 0 0 1333; new_users 0.992 3087 15374 0 0 2898
features_item_factors_65_4_shards_filtered_dot filter_3%: ordinary 0.997 1477 963 0 0 1872; users 0.997 2010 1348 0 0 2498; new_users 0.995 4273 2991 0 0 4578
features_item_factors_65_4_shards_filtered_dot filter_0.1%: ordinary 0.999 109 0 0 0 377; users 0.998 109 0 0 0 379; new_users 0.998 109 0 0 0 376
features_item_factors_65_4_shards_filtered_dot filter_region: ordinary 0.999 6296 25593 0 0 6481; users 0.997 10697 42057 0 1 8811; new_users 0.997 11331 45763 0 1 9740
features_item_factors_65_4_shards_filtered_dot delete_20%: ordinary 0.998 1632 16339 0 0 1329; users 0.995 1603 18004 0 0 1219; new_users 0.994 3957 49354 0 0 2325
features_item_factors_65_4_shards_filtered_dot delete_region: ordinary 0.999 21511 303536 0 0 19807; users 0.994 45078 599430 0 0 40144; new_users 0.983 63575 728253 0 0 52501
features_item_factors_65_4_shards_filtered_l2: ordinary 0.994 1441 24988 0 0 1200; users 0.977 1663 26605 0 0 1232; new_users 0.976 5851 85330 0 0 3336
features_item_factors_65_4_shards_filtered_l2 filter_custom: ordinary 0.994 2936 24755 0 0 2388; users 0.986 12206 102348 0 0 7721; new_users 0.989 26546 325582 0 26 14835
features_item_factors_65_4_shards_filtered_l2 filter_30%: ordinary 0.991 1679 9044 0 0 1349; users 0.981 2147 11362 0 0 1683; new_users 0.982 6980 35121 0 0 5242
features_item_factors_65_4_shards_filtered_l2 filter_3%: ordinary 0.994 2392 1993 0 0 2364; users 0.989 3145 2476 0 0 2912; new_users 0.986 8326 6406 0 0 5737
features_item_factors_65_4_shards_filtered_l2 filter_0.1%: ordinary 0.998 109 0 0 0 312; users 0.996 109 0 0 0 287; new_users 0.994 109 0 0 0 312
features_item_factors_65_4_shards_filtered_l2 filter_region: ordinary 0.990 8188 41022 0 0 7297; users 0.992 10791 46723 0 0 9327; new_users 0.986 11240 53889 0 0 8079
features_item_factors_65_4_shards_filtered_l2 delete_20%: ordinary 0.992 1508 25784 0 0 1073; users 0.974 1785 28173 0 0 1270; new_users 0.971 6115 89524 0 0 1916
features_item_factors_65_4_shards_filtered_l2 delete_region: ordinary 0.992 5083 82130 0 0 2113; users 0.990 25483 441841 0 0 10429; new_users 0.988 59482 984480 0 25 28889
features_point_cloud_3_filtered_cosine: ordinary 1.000 98 627 0 12 127; affected 1.000 111 1123 0 23 142
features_point_cloud_3_filtered_cosine filter_30%: ordinary 1.000 100 220 0 9 113; affected 1.000 112 355 0 13 115
features_point_cloud_3_filtered_cosine filter_3%: ordinary 1.000 98 49 0 4 106; affected 1.000 101 55 0 4 96
features_point_cloud_3_filtered_cosine filter_0.1%: ordinary 1.000 22 0 0 0 89; affected 1.000 22 0 0 0 87
features_point_cloud_3_filtered_cosine filter_region: ordinary 1.000 800 731 0 10 577; affected 1.000 760 964 0 16 548
features_point_cloud_3_filtered_cosine delete_20%: ordinary 1.000 98 636 0 12 121; affected 1.000 112 1128 0 21 139
features_point_cloud_3_filtered_cosine delete_region: ordinary 1.000 6326 128073 0 12 11202; affected 1.000 4699 94166 0 17 7980
features_point_cloud_3_filtered_dot: ordinary 0.978 132 1908 0 9 153; affected 0.992 161 3099 0 32 170
features_point_cloud_3_filtered_dot filter_30%: ordinary 0.984 134 566 0 3 132; affected 0.990 163 908 0 10 133
features_point_cloud_3_filtered_dot filter_3%: ordinary 0.996 109 67 0 0 120; affected 0.994 120 97 0 0 132
features_point_cloud_3_filtered_dot filter_0.1%: ordinary 1.000 22 0 0 0 80; affected 1.000 22 0 0 0 79
features_point_cloud_3_filtered_dot filter_region: ordinary 0.988 641 1711 0 5 536; affected 0.994 750 2074 0 14 632
features_point_cloud_3_filtered_dot delete_20%: ordinary 0.980 132 1915 0 7 125; affected 0.992 161 3103 0 27 141
features_point_cloud_3_filtered_dot delete_region: ordinary 0.981 3563 72597 0 5 5301; affected 0.993 2178 44252 0 18 3180
features_point_cloud_3_filtered_l2: ordinary 1.000 98 516 0 12 133; affected 0.999 159 2809 0 26 162
features_point_cloud_3_filtered_l2 filter_30%: ordinary 1.000 99 174 0 9 124; affected 0.998 156 837 0 16 142
features_point_cloud_3_filtered_l2 filter_3%: ordinary 1.000 98 41 0 2 111; affected 0.999 116 95 0 5 113
features_point_cloud_3_filtered_l2 filter_0.1%: ordinary 1.000 22 0 0 0 93; affected 1.000 22 0 0 0 93
features_point_cloud_3_filtered_l2 filter_region: ordinary 1.000 981 916 0 12 744; affected 1.000 823 1220 0 17 615
features_point_cloud_3_filtered_l2 delete_20%: ordinary 1.000 98 525 0 11 133; affected 0.998 158 2787 0 24 173
features_point_cloud_3_filtered_l2 delete_region: ordinary 1.000 3876 77626 0 11 6827; affected 0.999 2537 51458 0 18 4297
features_sensor_windows_97_4_shards_cosine: ordinary 0.995 1301 18105 0 0 531; spike 0.991 7555 94232 0 0 2017; centered 0.998 3652 5781 0 0 1190
features_sensor_windows_97_4_shards_dot: ordinary 0.992 2099 1572 0 1 666; spike 0.993 3572 1601 0 0 1074; centered 0.994 4162 18153 0 0 1318
features_sensor_windows_97_4_shards_l2: ordinary 0.996 1145 14954 0 0 471; spike 0.991 6496 71812 0 0 1664; centered 0.998 3486 1538 0 0 929
features_topic_weights_101_cosine: ordinary 0.996 1257 16965 0 0 260; rare_pair 0.997 1347 19955 0 0 295; diffuse 0.996 6363 126276 0 0 1284
features_topic_weights_101_dot: ordinary 0.984 1573 20743 0 0 338; rare_pair 0.999 1291 15807 0 0 278; diffuse 0.989 6391 128694 0 0 1170
FAIL features_topic_weights_101_l2: ordinary 0.997 1163 15388 0 0 339; rare_pair 0.999 1456 21871 0 0 314; diffuse 0.936 4451 78036 0 0 1027
features_unscaled_columns_23_2_shards_filtered_cosine: ordinary 0.998 217 5176 0 0 264; affected 0.994 727 11276 0 78 772
features_unscaled_columns_23_2_shards_filtered_cosine filter_30%: ordinary 0.997 230 1780 0 0 249; affected 0.993 566 3844 0 55 512
features_unscaled_columns_23_2_shards_filtered_cosine filter_3%: ordinary 0.998 169 262 0 0 197; affected 0.992 422 544 0 8 379
features_unscaled_columns_23_2_shards_filtered_cosine filter_0.1%: ordinary 0.999 42 0 0 0 154; affected 0.993 42 0 0 0 154
features_unscaled_columns_23_2_shards_filtered_cosine filter_region: ordinary 0.998 1536 1112 0 0 1422; affected 0.995 489 7212 0 6 444
features_unscaled_columns_23_2_shards_filtered_cosine delete_20%: ordinary 0.996 220 5303 0 0 259; affected 0.994 753 11993 0 67 698
features_unscaled_columns_23_2_shards_filtered_cosine delete_region: ordinary 0.998 5682 122079 0 0 6407; affected 0.991 982 17227 0 28 860
features_unscaled_columns_23_2_shards_filtered_dot: ordinary 0.999 1542 655 0 0 2837; affected 0.994 1682 1644 0 4 3179
features_unscaled_columns_23_2_shards_filtered_dot filter_30%: ordinary 0.999 1543 237 0 0 2751; affected 0.993 2012 751 0 3 3392
features_unscaled_columns_23_2_shards_filtered_dot filter_3%: ordinary 1.000 1163 0 0 0 1758; affected 0.998 1177 0 0 0 1771
features_unscaled_columns_23_2_shards_filtered_dot filter_0.1%: ordinary 1.000 42 0 0 0 184; affected 0.996 42 0 0 0 187
features_unscaled_columns_23_2_shards_filtered_dot filter_region: ordinary 0.999 1540 516 0 0 2630; affected 0.995 1608 1463 0 2 2709
features_unscaled_columns_23_2_shards_filtered_dot delete_20%: ordinary 0.999 1543 668 0 0 2624; affected 0.995 1755 1797 0 4 2889
features_unscaled_columns_23_2_shards_filtered_dot delete_region: ordinary 0.999 1542 655 0 0 2622; affected 0.992 1613 1809 0 2 2690
features_unscaled_columns_23_2_shards_filtered_l2: ordinary 0.994 227 5645 0 0 212; affected 0.989 1055 24597 0 62 641
features_unscaled_columns_23_2_shards_filtered_l2 filter_30%: ordinary 0.997 241 1925 0 0 220; affected 0.990 917 7894 0 46 512
features_unscaled_columns_23_2_shards_filtered_l2 filter_3%: ordinary 0.998 171 273 0 0 211; affected 0.992 549 918 0 6 427
features_unscaled_columns_23_2_shards_filtered_l2 filter_0.1%: ordinary 1.000 42 0 0 0 191; affected 0.992 42 0 0 0 155
features_unscaled_columns_23_2_shards_filtered_l2 filter_region: ordinary 0.999 1529 735 0 0 1542; affected 0.993 654 13770 0 4 499
features_unscaled_columns_23_2_shards_filtered_l2 delete_20%: ordinary 0.996 234 5827 0 0 194; affected 0.995 1140 26715 0 63 676
features_unscaled_columns_23_2_shards_filtered_l2 delete_region: ordinary 0.996 5832 125200 0 0 6427; affected 0.992 1308 30453 0 21 918
model_cross_modal_512_cosine: ordinary 0.983 2644 33679 26 0 466; affected 0.994 4699 62491 20 0 827
model_cross_modal_512_cosine filter_custom: ordinary 0.983 2678 33679 26 0 489; affected 0.978 11783 146059 119 4 4327
model_cross_modal_512_dot: ordinary 1.000 2979 39971 28 19 599; affected 1.000 4602 61168 19 10 930
model_cross_modal_512_dot filter_custom: ordinary 1.000 3014 39815 28 19 640; affected 0.998 8343 111803 65 18 2420
model_cross_modal_512_l2: ordinary 0.984 2703 34443 27 0 480; affected 0.994 4625 61652 19 0 829
model_cross_modal_512_l2 filter_custom: ordinary 0.984 2738 34443 27 0 492; affected 0.976 11210 137400 115 4 4208
model_faces_160_cosine: ordinary 0.997 52063 999870 0 0 5752; blurred 0.990 52045 999885 0 0 5621; unknown 0.979 52118 999935 0 0 5881
model_faces_160_dot: ordinary 0.996 51985 999441 0 0 5934; blurred 0.986 51979 999640 0 0 5964; unknown 0.984 52057 999961 0 0 6116
model_faces_160_l2: ordinary 0.996 52001 999704 0 0 6129; blurred 0.990 51993 999898 0 0 5825; unknown 0.984 52065 999965 0 0 6034
model_hidden_states_4096_cosine: ordinary 0.995 3534 33411 32 0 493; affected 0.994 2463 2400 150 0 572
model_hidden_states_4096_dot: ordinary 0.993 3963 36813 18 0 708; affected 0.996 2391 3385 15 0 586
model_hidden_states_4096_l2: ordinary 0.992 3578 34289 31 0 495; affected 0.996 2140 2410 76 0 527
model_missing_blocks_321_2_shards_cosine: ordinary 0.989 2243 35044 45 0 729; text 0.992 2148 33993 37 0 640; image 0.982 137810 2544000 810 5 55692
model_missing_blocks_321_2_shards_dot: ordinary 1.000 2411 38323 46 28 848; text 0.999 2388 37743 51 30 841; image 0.999 93458 2072000 305 35 28072
model_missing_blocks_321_2_shards_l2: ordinary 0.992 2198 34501 43 0 676; text 0.993 2179 34613 37 0 653; image 0.978 142774 2642872 789 6 57205
model_sign_bits_255_cosine: ordinary 0.997 6054 53737 0 0 635; float 0.976 6014 53365 0 0 644
model_sign_bits_255_dot: ordinary 0.999 19559 206233 0 0 1978; float 0.987 17550 181160 0 0 1732
model_sign_bits_255_l2: ordinary 0.998 7119 64736 0 0 748; float 0.969 200385 890986 0 194 53847
model_tokens_128_4_shards_cosine: ordinary 0.994 12388 184363 0 0 6011; rare 0.984 18778 292200 0 0 8274; masked 0.989 24225 420896 0 0 11735
model_tokens_128_4_shards_dot: ordinary 0.985 19258 303557 0 0 8744; rare 0.990 25053 429869 0 0 9345; masked 0.991 25069 437582 0 0 8615
model_tokens_128_4_shards_l2: ordinary 0.995 13199 196437 0 0 7050; rare 0.986 18791 293788 0 0 9060; masked 0.989 24143 419277 0 0 8670
model_zero_padded_1025_cosine: ordinary 0.990 4762 39960 21 0 656; affected 0.996 16533 196869 84 0 2076
model_zero_padded_1025_dot: ordinary 0.992 5956 55927 21 0 860; affected 0.994 17020 203258 83 0 2271
model_zero_padded_1025_l2: ordinary 0.994 4813 40447 21 0 661; affected 0.996 16419 197001 83 0 1981
```
