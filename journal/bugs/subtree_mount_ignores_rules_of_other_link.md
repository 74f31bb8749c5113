# A subtree mount ignored the rules of a file's other link

- **Found by** an independent tester, a model.
- **Symptom.** A file had a second name outside the subtree, under a residency rule. Each close on the subtree mount failed, and its upload stayed at an
  excluded site. With `durability: site` on the subtree alone, the close failed too.
- **Cause.** The mount evaluates the policy itself, but learns neither names outside its subtree nor their rules.
- **Fix.** When an answer hides a name, it carries the allowed locations and the durability of the whole file. An older node sends neither.
- **Test.** `test/cases/scripts/subtree_mount_ignores_rules_of_other_link.py`, also with `--durability`.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
