# `rm` and `cp` of a global tree below `durability: site` were not durable

Found by a tester, a model. At a cut-off site both exited with 0. After the site's loss the removed tree was back, and the copy's directories and links were missing.

- **Cause.** They end with a flush of one directory, which is judged by that directory's rule alone. So do `import`, `restore` and the Go client's `RemoveAll`.
- **Fix.** All of them also wait for a second site, unless the rules give the whole tree `durability: site`.
- **Cost.** The rules decide, not the tree's content. At a cut-off site these commands fail, after making their changes, wherever a later `durability: global` rule could match.
- **Test.** [rm_below_site_durability_is_not_durable.py](../../test/cases/scripts/rm_below_site_durability_is_not_durable.py).
