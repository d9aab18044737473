# P22: a refused commit made its transaction refuse later parts

Found by an independent test by a model.

**Symptom.** A commit got 400 and deleted its seal. A delayed first attempt of the seal's PUT then arrived, and later parts got 409.

**Cause.** A deletion cannot undo a write that is still in flight.

**Fix.** A refused commit first writes an object with its seal's name and the suffix `-cancelled`. A part ignores a seal that is listed with one.

**Test.** `test_late_seal_of_a_refused_commit_refuses_no_part`.

**Cost.** One more PUT for a commit that loses a race with a part, and one more kind of object, which is swept with the transaction's records.
