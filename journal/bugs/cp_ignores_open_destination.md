# A descriptor undid `cp`, `import` or `restore`

Found by a tester, a model. A lock holder replaced its open file with `shotfs cp` and wrote one byte, which brought back the old content. `cp` also failed on a destination that was open and had never been saved.

- **Cause.** These commands save without a descriptor, and only a descriptor's save moved the mount's other opens. `cp` opened an unsaved destination without its draft.
- **Fix.** Each command reports its overwrites to the mount, which moves the unchanged writable descriptors. `cp` opens the destination through its draft.
- **Test.** [cp_ignores_open_destination.py](../../test/cases/scripts/cp_ignores_open_destination.py).
- **Cost.** A scan of the mount's descriptors for each overwritten file and, with a key, an ioctl; not measured.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
