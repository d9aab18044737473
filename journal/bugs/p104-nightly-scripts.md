# P104: the manual's nightly scripts published after a failed check

Found by an independent test by a model.

**Symptom.** The script of "Check before publishing" published the build although `compare` had failed. The script that replaces the rows exited with 1 instead of 3 after a conflict, and first printed three errors about an empty build id.

**Cause.** The first script ignored every exit status. In the second, a pipe into `jq` hid the status of `import` and `query`, and the `else` branch replaced any status with 1. No test ran either script.

**Fix.** Both run under `set -euo pipefail`. During the checks, a trap aborts the build and leaves the status of the failed command.

**Tests.** `client/test_nightly_scripts.py` runs the page's own text, with passing checks, with each failing check, and with a conflict before each step after the submission. Three of its 11 cases fail with the old page.

**Cost.** The scripts need Bash, and the tests need `jq`, which CI installs.

## The contradictions of 0.5.0

An independent review by a model listed 16 pairs of statements that disagree.

| No. | Statements | Resolution |
| --: | --- | --- |
| 1 | Queries are served throughout a build, or a busy tier refuses some | The promise stands. The remainder is [H117](h117-rebuild-unloads-what-queries-need.md), a known issue. |
| 2 | Orphans go within an hour, or only while a leader runs and the metadata is intact | guarantees.md names both conditions. Without a coordinator nothing can run, and a sweep with unknown references would break the other half of the promise. |
| 3 | 2 billion rows on 400 workers, or 250 million on 50 | [Both have run](../../docs/scaling.md). The README has the tier's limit, [K21](k21-scale-not-reached.md). |
| 4 | `bounded` queries do not wait for the store, or some do | The promise stands. [A11](a11-staleness-beyond-its-limit.md), [H31](h31-exact-ranking-in-an-outage.md) and H46 are known issues. |
| 5 | Staleness is at most 1 s, or 5 minutes | api.md and python.md name the exception, a slow or unreachable store. |
| 6 | Ties are in key order, or near-duplicates are not | The promise stands; see [A4](a4-near-duplicates.md). |
| 7 | No value changes, or vectors and widened columns do | input.md names both exceptions in its first paragraph. |
| 8 | Row writes never conflict with a build, or they end a `replace` | api.md distinguishes builds of indexes from imports. |
| 9 | Which writes fail a `replace` | nightly-rebuild.md states the rule of input.md. |
| 10 | `candidate_count` starts at `limit`, or at 100 | api.md lists the queries for which it is 100. |
| 11 | The time zone database is 2025b, or 2026f | Both hold, and api.md says so. A result names the right instant with either. |
| 12 | Each write is a version, or writes share one | quick-start.md says that they may share one. |
| 13 | New rows are indexed before their commit, or a large update is not | nightly-rebuild.md links to the exception. |
| 14 | Commits wait for loading, or some do not | guarantees.md links to the cases. |
| 15 | Every route needs the store, or `bounded` queries do not | api.md names the exception. |
| 16 | Writes no longer time out on GCS, or no request has reached GCS | The changelog claims only the rate of writes, and object-stores.md says that GCS was mocked. |
