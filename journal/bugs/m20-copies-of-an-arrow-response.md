# M20: one Arrow response took a node past its memory limit

Found by an independent test by a model.

**Symptom.** One Arrow response of 267 MiB took an idle node to 1,707 MiB with a `--memory-limit` of 1,280 MiB. 0.3.0 does the same.

**Cause.** Three copies were reserved, and the node grew by 4.0 to 4.6. It held the shards' parts, their decoded copies, the response, and a batch of 2,048 rows of any size. A part's buffer could also double when its headers did not fit.

**Fix.** The parts are decoded in place, a batch has at most about 8 MiB, and a part with much spare capacity is copied to its size. The same query now peaks at about 900 MiB. Three copies stay reserved, because a part from a peer can be misaligned, which copies its numbers, and because a batch is sized by the mean row of each part. Reserving five copies would have refused responses that fit.

**Test.** `test_arrow_response_of_267_mib_stays_within_the_limit`, with wide and with narrow rows.

**Cost.** A response with rows of over 4 KiB has more record batches. Speed was not measured.
