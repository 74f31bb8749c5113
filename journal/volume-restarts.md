# A restart starts no audit

Any restart of a volume, or 5 s of its silence, started an audit of the whole namespace: 3 to 7 hours at 300 million files, by estimate, during which `wait` fails.
It also started a sweep on every volume of the site.

| Option | Result |
| --- | --- |
| A persistent store ID | [Rejected before](bugs/lost_instances_never_audited.md): a restored snapshot keeps it |
| The ID and a count of changes | An older disk that runs unobserved can pass the count |
| A token written at a clean stop | A killed volume, the usual case, gains nothing |
| **The IDs and final counts of the last eight runs** | The leader looks up the run that it last saw. An empty disk has none, and an older one lacks the run or has a lower count |

A run's ID is the volume's incarnation. The count rises with each added or removed entry, and replay restores it, so it needs no sync of its own.

**The count alone leaves a window.** A snapshot that is taken after the leader's last poll passes, and lacks the writes that followed. So the exemption also needs a
redundant site: two machines, all volumes answering, no refill pending and no damaged copy. It then covers one machine until the site is redundant again. Each
chunk in the window survives the loss of that machine, and the digests restore its copies. A site of one machine, a second machine, a silence of
`repair_delay` and a power loss of the whole site are audited as before. The state is in the placement checkpoint, so a leader may fail with the machine.

**Found by reasoning:** `status --check` passed as soon as the refill had ended, up to 500 ms before the leader's poll recorded that. A scripted rolling restart
would have started an audit at random. The refill now counts as pending until that poll.

**Sweeps** no longer depend on other volumes, and store their cursor. A sweep that another process began does not count as a check of the inventory:
the disk may be an older state, which has missed deletions before the cursor. The bucket's sweep still starts again with the process.

Measured on a dev cluster of three sites with 300,000 files and 200,000 copies on each of three volumes, on three cores. A volume was killed and started 10 s later, twice, without writes.

| From its start until `status --check` passes | Seconds | Audits |
| --- | --- | --- |
| Before | 83, 65 | Each time, by the code |
| After | 6.9, 6.6 | None, and no copy was visited |

The earlier build shared its cores with the other cluster and a benchmark throughout, and the later one hardly, so this overstates the gain. Its pass alone takes at least 4 s here, and grows with the copies.
