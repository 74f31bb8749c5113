# `restore --at` could not replace the root directory of a rule

- **Found by** an independent tester, a model.
- **Symptom.** `--dry-run` passed, and every restore failed if a file or link had to replace that directory (R18, R19).
- **Cause.** The directory first got a temporary name, which the rule refuses.
- **Fix.** After that refusal the restored file has the temporary name instead, until the directory is removed.
- **Test.** [The script](../../test/cases/scripts/restore_at_cannot_replace_rule_root.py).
