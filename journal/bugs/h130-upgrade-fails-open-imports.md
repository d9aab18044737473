# H130: the upgrade from 0.5.0 failed open imports with a decoding error

Found by an independent test by a model. It is a regression of this release.

**Symptom.** A running or staged import ended with "cannot decode RoundParameters", although the draft of the changelog said that most continue. Some staged ones did.

**Cause.** The parameters and outputs of an import's tasks are in its log, encoded by position. The fixes of L102, L107 and L118 added fields.

| Option | Verdict |
| --- | --- |
| Decode the earlier layouts | The import would commit rows that were typed and compared by the rules that those fixes replace. |
| Plan the import again under its id | The log has no entry that discards all jobs, and each kind of build finds its first job by number. |
| **Fail it, and name the remedy** | Chosen, as for vector builds and for the upgrade from 0.4.0. An earlier layout that happens to decode can no longer be misread. |

So open imports do not continue: the upgrade step now says to finish them. `stagedex build retry` repeats one.

**Test.** build: `import_continues_only_from_the_entries_of_this_release`.
