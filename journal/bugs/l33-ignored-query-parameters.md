# L33: routes ignored query parameters

Found by an independent test by a model.

**Symptom.** `delete?dry_run=true` deleted, and `restore?indexes_only=true` restored the rows.

**Cause.** Only routes that have parameters parsed the query string.

**Fix.** One layer refuses a query string on each route of the API for which the OpenAPI document declares no
parameter. A check of JSON bodies would have missed routes such as the drop of a table.

**Test.** `test_route_without_parameters_refuses_a_query_string`.

**Cost.** Such requests get 400.

**Follow-up.** A further independent test by a model dropped a table with the body `{"dry_run": true}`. A write for
which the document declares no body now refuses any but `{}` and `null`, which clients send. The test is
`test_write_without_a_declared_body_refuses_one`.
