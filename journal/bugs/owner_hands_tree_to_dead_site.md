# `owner` handed a tree to a dead site

- **Found by:** a tester, a model.
- **Symptom:** The tree became read-only, and could not be taken back.
- **Cause:** Nothing involved the new owner.
- **Fix:** The command sends a durable mutation. The leader needs an answer of the new owner before it commits, and returns once that site has applied
  it. The `owner` key of a rule is unchanged.
- **Test:** `test/cases/scripts/owner_hands_tree_to_dead_site.py`.
- **Cost:** Two round trips per batch of directories.
