# A watch ignored a redirected symbolic link

Found by a model, while fixing [the Go client's watch](go_watch_ignores_symlinked_path.md). A watch of `latest` went on reporting the link's first target.

- **Cause.** The path is resolved once, and the server filtered by the result alone.
- **Fix.** The request names the links that were followed. At the record that changes one, or puts a link into the resolved path, the watch ends
  with an expired cursor, for which consumers already rescan. Following the link instead would hide what its new target already holds.
- **Cost.** One ioctl for each symbolic link in the path of a command.
- **Test.** [watch_ignores_redirected_symlink.py](../../test/cases/scripts/watch_ignores_redirected_symlink.py).
