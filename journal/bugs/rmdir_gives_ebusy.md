# `rmdir` gave EBUSY after a `chmod` of the parent

- **Found by** the manual, which listed it as a limit. A tester, a model, wrote the script.
- **Symptom.** An `rmdir` beside another thread's remote `mkdir` in that directory gave EBUSY instead of ENOTEMPTY (F18, G16).
- **Cause.** Waiting for the `mkdir` takes the call's one repetition, which the ESTALE after a `chmod` had spent.
- **Fix.** A caller whom the new permissions admit [keeps its repetition](chmod_of_ancestor_detaches_nested_mounts.md). A move of an ancestor can still spend it:
  that case was not reproduced, and has no script.
- **Test.** The script.
- **Cost.** That of the linked fix.
