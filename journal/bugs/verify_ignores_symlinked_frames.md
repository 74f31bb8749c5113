# `verify` ignored frames behind symbolic links

Found by a tester, a model. It passed a sequence whose frame could not be read.

- **Cause.** It counted a link as present, but read only regular files.
- **Fix.** It syncs and checks the targets of links to files and directories, except for ancestors of the tree and targets outside every mount.
- **Test.** [verify_ignores_symlinked_frames.py](../../test/cases/scripts/verify_ignores_symlinked_frames.py), and `checkUnsavedFrame` in test/pipeline.
- **Cost.** Two syncs for each link to another directory, and the reads of everything that is linked.
