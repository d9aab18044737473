# L17: A decimal beyond its precision was stored wrapped

Found by an independent test by a model.

**Symptom.** 30000000.00 as `Decimal128(9, 2)` came back as -12949672.96.

**Cause.** No reader validates the precision, and a fragment stores only the bytes that it implies.

**Fix.** Every decimal leaf is validated after conversion.

**Test.** `decimal_beyond_its_precision_is_refused`.

**Cost.** One pass over decimals; not measured.
