# L48: an import that 0.2.0 had retried could be appended again

Found by an independent test by a model.

**Symptom.** After the upgrade, a second retry of the aborted import doubled its rows.

**Cause.** Format 1 has no link from a retry to its predecessor.

**Fix.** Among the imports of format 1, each later one with the same request counts as a retry of the first that failed.

**Test.** builds: `import_whose_retry_committed_in_format_1_is_not_retried_again`.

**Cost.** The retry of such an import is also refused if a separate import of its source has committed under 0.2.0. The error advises a new import.
