# The rename of a directory onto a nested global rule was not durable

Found by a tester, a model. With `/work/**` at site and `/work/*/publish/**` at global durability, `mv render publish` waited for no second site, and the site's loss lost the frames.

- **Cause.** The free destination was evaluated as a file, which the second rule does not match, and the directory's content was ignored.
- **Fix.** The rename of a directory skips the wait only if the rules give both whole trees `durability: site`.
- **Cost.** At a cut-off site it fails wherever a later `durability: global` rule could match below the directory, even if no file does.
- **Test.** [directory_rename_to_global_root_is_not_durable.py](../../test/cases/scripts/directory_rename_to_global_root_is_not_durable.py).
