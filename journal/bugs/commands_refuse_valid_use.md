# Three fixes made commands refuse valid use

Found by testers, who are models. No release had these bugs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `exec` failed `cp -f`, and SQLite on a 0444 file | Every denied open was a failure | A denial is dropped once the same process opens that path with the denied access. After `O_RDWR` without `O_TRUNC` or `O_APPEND`, reading suffices |
| `verify` failed on a link into a 0711 or 0700 directory outside the mount | It had to open that directory to learn that it is outside | `statfs` decides after EACCES. A required frame that cannot be reached still fails |
| `restore LINK` failed on a dangling link | The new path walk follows dangling links | The link itself is restored |

- **Test.** [commands_refuse_valid_use.py](../../test/cases/scripts/commands_refuse_valid_use.py).
- **Cost.** Each open takes the mount's mutex once more; not measured. `exec` passes a program that is denied an update in place, reads the file instead and exits with 0.
- **Not covered.** A task that recovers in another process, or by a rename, still fails.
