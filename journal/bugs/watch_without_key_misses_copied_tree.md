# A watch without a key missed trees from `cp -a` and `import`

Found by a tester, a model. It never reported another user's world-readable manifests.

- **Cause.** Both programs fill a directory of mode 0700 and set its mode last. The watch hid those saves, and a change of permissions had no event.
- **Fix.** On request, the change feed includes changes of a directory's permissions. The mount reports a directory that became listable like one that was moved in.
- **Test.** [watch_without_key_misses_copied_tree.py](../../test/cases/scripts/watch_without_key_misses_copied_tree.py).
- **Cost.** One query per such change for each watch without a key. A manifest can be reported twice. An older meta node ignores the request.
- **Not covered.** A directory that becomes searchable but not listable reveals nothing below it.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
