# A watch without a key misjudged search-only directories

Found by a tester, a model. After `chmod 711 vendor`, a watch above it reported later saves in `vendor/sh010`, but not the manifest that was already there.

- **Cause.** A change of permissions was judged by the right to list its directory, and an event by the right to search its ancestors.
- **Fix.** Both need search permission above the watched path, and list permission from there down. The tester's script expected the
  manifest, but `sh010` is a name in a directory that the user cannot list, which the manual says is left out. The script now expects it only from a watch of `sh010` itself.
- **Test.** [watch_without_key_misses_searchable_directory.py](../../test/cases/scripts/watch_without_key_misses_searchable_directory.py).
- **Review of the changed test.** A model that did not write it: it expects the opposite of the tester's script, which demanded a name that A5 says is omitted. The new expectation is right, and is checked in both directions.
