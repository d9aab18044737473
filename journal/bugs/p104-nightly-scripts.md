# P104: the manual's nightly scripts published after a failed check

Found by an independent test by a model.

**Symptom.** The script of "Check before publishing" published the build although `compare` had failed. The script that replaces the rows exited with 1 instead of 3 after a conflict, and first printed three errors about an empty build id.

**Cause.** The first script ignored every exit status. In the second, a pipe into `jq` hid the status of `import` and `query`, and the `else` branch replaced any status with 1. No test ran either script.

**Fix.** Both run under `set -euo pipefail`. During the checks, a trap aborts the build and leaves the status of the failed command.

**Tests.** `client/test_nightly_scripts.py` runs the page's own text, with passing checks, with each failing check, and with a conflict before each step after the submission. Three of its 11 cases fail with the old page.

**Cost.** The scripts need Bash, and the tests need `jq`, which CI installs.
