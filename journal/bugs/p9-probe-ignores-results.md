# P9: the start-up probe accepted a store that lists or deletes nothing

Found by an independent test by a model, on a mock.

**Cause.** The probe listed and deleted its objects, but checked neither result.

**Fix.** The listing must show one of its objects, and a second listing must lack one. All would be too strict, since a delayed attempt of a write can bring an object back.

**Test.** `test_coordinator_refuses_a_store_that_ignores_an_operation`.

**Cost.** One listing for each endpoint at a coordinator's start.
