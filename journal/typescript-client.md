# Types for generated clients

With `openapi-typescript` 7.13 and `openapi-fetch` 0.17, `data.rows` of a query did not compile. `examples/typescript` showed three causes in the document.

| Cause | Generated type | Fix |
| --- | --- | --- |
| The query's response also had the Arrow content type, without a schema | `unknown` | It declares only JSON. Its summary describes Arrow. |
| Rows, highlights and store counters were `type: object` without properties | `Record<string, never>` | `additionalProperties` |
| The fields of a repair had a `default` | Required fields | No `default`, as in the other requests |

A binary schema for the Arrow stream would be more exact, but `openapi-fetch` returns the union of all content types, and `QueryResponse | string` has no `rows` either. Each user would have to pass a media type to `createClient`. The cost of the choice is that a generated client has no typed method for Arrow.

`schema-checks.ts` fails for any schema of the second kind. `make test-typescript` took 12 s on two busy cores, with `npm ci` from a warm cache.
