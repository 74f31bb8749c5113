# `restore` stopped at a durability or residency boundary

Found by a tester, a model. If a file had moved into `durability: site` or a confined tree, `--dry-run` passed, and every `restore --at` failed midway. A deleted file could not return once its directory had left `durability: site`.

- **Cause.** `restore` moved or undeleted the inode, which the rules refuse as they refuse a rename, and it had no fallback.
- **Fix.** After such a refusal it copies the version, as `mv` does. With `--at`, it creates such a directory anew.
- **Test.** [restore_stops_at_rule_boundary.py](../../test/cases/scripts/restore_stops_at_rule_boundary.py).
- **Cost.** The copy is a new file, without the earlier one's versions and other hard links. A repeated `restore --at` copies it again.
- **Not covered.** Hard links that a later residency rule separates still stop `restore --at` (from reading the code).
- **Reproduced since:** [`restore --at` stops at hard links that a rule separates](restore_stops_at_separated_hard_links.md).
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
