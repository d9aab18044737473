# L14: A filter evaluated `/*! */` comments

Found by an independent test by a model.

**Symptom.** `id = 1 /*! OR id > 1 */` deleted every row.

**Cause.** sqlparser's generic dialect expands MySQL's executable comments while it tokenizes.

**Fix.** Filters are tokenized by a dialect that does not, and such a comment is refused. Ignoring it would
delete too much for a caller who wrote `/*! AND ... */` and expected MySQL.

**Test.** `comment_is_never_evaluated`.

**Cost.** None.
