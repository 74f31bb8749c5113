# `..` after a symbolic link named another tree

Found by a tester, a model. After `cd` through a link, `restore .. --at` rolled back another shot, and `import` and `export` used the wrong file.

- **Cause.** `filepath.Abs` joins the logical `$PWD` and removes `..` before links are resolved.
- **Fix.** One walk (`mountcontrol.resolvePath`) starts at `getcwd` and takes one element at a time, as the kernel does. It also follows dangling links. The same lexical cleaning is gone from a final link and from a new export destination. The Go client still removes `..` first, as documented.
- **Test.** [dotdot_after_symlink_hits_wrong_tree.py](../../test/cases/scripts/dotdot_after_symlink_hits_wrong_tree.py).
- **Cost.** `..` after a missing directory is now an error.
