# `Client.Watch` ignored a path through a symbolic link

Found by a tester, a model. The timeline printed no publish.

- **Cause.** The unresolved name was compared with physical paths.
- **Fix.** It resolves the existing prefix first. [A redirected link](watch_ignores_redirected_symlink.md) needed another fix.
- **Test.** [go_watch_ignores_symlinked_path.py](../../test/cases/scripts/go_watch_ignores_symlinked_path.py).
- **Cost.** One query at the start.
