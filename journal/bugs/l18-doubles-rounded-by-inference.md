# L18: Inference rounded doubles that looked like embeddings

Known to the project, and reproduced by an independent test by a model.

**Symptom.** Lists of 64 normal doubles named `residuals` became a float32 vector.

**Cause.** A heuristic allowed rounding if the lists were normalized or uncorrelated, and it saw only the
first 128 lists.

**Fix.** The heuristic is gone: values make a vector only if none in the whole input loses a digit. Embeddings
from float32 models pass, also as decimal text. A name or a declared type still rounds. Once a column is a
vector, later appends are rounded as in any vector column, but [not later files of the first](l18-later-parts-rounded.md).

**Test.** `number_lists_are_vectors_only_on_evidence`, `one_late_double_keeps_a_list_from_becoming_a_vector`.
The tests that expected float64 values under any name to be vectors now use float32 values, and expect a list
for the others.

**Cost.** float64 embeddings under another name become `List(Float64)`. The first input of an unnamed vector
column in JSON or float64 is checked to its end; not measured.
