# `exec` saves the partial output of a killed script

- **Found by** an independent tester, a model. 1c2dda9 has it too.
- **Symptom.** `shotfs exec -- task.sh > scene.rib` is ended by SIGTERM to its process group, or the script by SIGKILL, after one of its commands has written and exited. The partial output replaces the previous version (F6, P7; farm.md: "Any other file of a killed process keeps its previous version"). `exec` exits with 143 or 137. Without `exec` the previous version stays.
- **Cause,** from reading the code. `exec` has the last descriptor, and turns the signal into an ordinary exit (`runChildProcess`, `runFarmTask` in `internal/cli/exec.go`). The killed script neither opened nor wrote the file, so `decideClose` (`internal/mount/closerule.go`) has no kill, and saves at the exit of `exec`.
- **Fix.** If a signal has ended the command, `exec` tells the mount its inherited outputs, and the mount counts the exit of `exec` as a kill for them.
- **Limits.** A file to which `exec` writes [its own report](exec_report_discards_shared_output.md) is saved.
- **Test.** `test/cases/scripts/exec_saves_output_of_killed_script.py`, also with `--sigkill`.
