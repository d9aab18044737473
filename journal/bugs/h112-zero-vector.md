# H112: A zero vector takes time for every row

Found by an independent test by a model.

**Symptom.** On 400,000 unit vectors, the zero vector took 0.5 to 1.3 s under `l2` and `dot`. An ordinary query took 3 ms, and an exhaustive one 43 to 87.

**Cause.** All rows tie. Each passed every stage of the search, and its original vector was then read by its address.

**Fix.** Under `dot` every product is zero, so the hits are the smallest selected keys that have a vector. A shard lists those as for a query without a ranking, and skips the index. If 65,536 keys beyond the limit still have too few vectors, it scans the shard exactly.

The first version fell back on the index search, which does not return the smallest keys, and its last attempt could list as few as 10,240 keys. An independent test by a model found 9 wrong rows of 20 after 11,000 null vectors.

**Under `l2`** the hits are the shortest rows. Among normalized rows only rounding decides that, so a right answer needs every original vector. A search now gives up once it has read over 4,096 of them and a 32nd of the selected rows, and the shard is scanned in order. That also covers a query that is merely near zero. Two options were rejected:

- Returning any of the tied rows. The codes would hide a row that is 1% shorter.
- Refusing the query once over 16,384 rows tie. This was built and removed: the same test showed that it refused queries that 0.5.0 answered, also with lengths that vary by 0.1%, in hybrid queries, and for a later page after the first had succeeded.

**Tests.** `zero_vector.rs` in the tests of `stagedex-search`.

**Cost.** Under `l2` the time still grows with the rows. On 400,000 rows of 384 dimensions, one run of a debug build took 293 ms, against 230 with `exhaustive`. An exhaustive search of an ordinary query took 70 ms, because `f32` sums reject most of its rows.
