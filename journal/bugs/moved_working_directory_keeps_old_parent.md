# `..` named the old parent after another mount moved a directory

- **Found by** a tester, a model.
- **Symptom.** In a shell whose directory another mount had moved, `rm ../cut` removed the old parent's file (G5, B13).
- **Cause.** The kernel resolves `..` from its own entry, which moves only when the new name is looked up.
- **Fix.** Before it resolves `..` the kernel checks search permission, with a GETATTR unless the directory's name is delegated.
  For a path with `..` that request now passes a barrier. If the parent has changed, the mount looks the new path up through the kernel
  before it replies. If that fails, the call gets ESTALE.
- **What remains.** `getcwd` sends no request, so it can show the old path. By reading: if `..` is in a symbolic link's target, or the mount
  cannot read the call's path, a failed move of the entry goes unreported, and a link can use the old parent for 1 s. Two attempts with such a link got the new parent.
- **Test.** The script, and `first_call_after_move_uses_old_parent.py`.
- **Cost.** One more read of `/proc` in a permission check that passes no barrier, and a barrier for each uncached directory of a path with `..`. Not measured.
