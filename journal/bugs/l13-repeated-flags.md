# L13: `stagedex delete` ignored the first of two filters

Found by an independent test by a model.

**Symptom.** `--filter A --filter B` deleted by `B` alone. `query --filter` and `build --vector` dropped a
value too.

**Cause.** `args_override_self` was set for every subcommand.

**Fix.** Only `up`, `demo` and the roles keep it, since their flags are settings, and a local cluster
overrides computed ones. Every client command exits with status 2. Joining filters with `AND` was rejected: a
caller may as well mean `OR`.

**Test.** `client_command_refuses_a_repeated_flag_that_has_one_value`.

**Cost.** A script that overrides a flag of a client command must pass it once.
