# A3: A projected cosine index omitted a subnormal vector

Found by an independent test by a model.

**Symptom.** The row was never returned, and `verify` reported it.

**Cause.** Its root mean square rounds to 0 in the refine file, which was taken for a zero vector.

**Fix.** A zero vector is told by its code factors, so existing refine files stay valid. Under the other metrics, the rounding of a subnormal magnitude counts as error.

**Test.** `projected_cosine_index_has_a_subnormal_vector`.

**Cost.** An index that lacks such a row needs a rebuild.
