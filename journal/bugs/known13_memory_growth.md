# Not reproduced: a mount's death, and a meta node's growth

- **Found by** the models that ran the [cloning benchmark](../cloning.md) and a [soak](../fault-findings.md).
- **Symptom.** A mount ended while it read a copy of 240 frames of 13 MB, on a machine with 32 GiB for six sites and their data. A meta node still grew after 21 minutes.
- **Tried for the mount.** One site saved and copied as many frames, and 32 threads read them. The mount's peak was 0.2 GB after the copy, and 1.24, 1.31 and 1.31 GB
  after three passes. That levels off, but at five times its memory cache of 256 MiB. The cause of the original death remains unknown.
- **Tried for the meta node.** Two sites took 75,000 overwrites in 16 minutes, with no versions retained and no error. Its memory was 457 MiB after 4 minutes, 434 after 5 and 457 after 16.
  Its disk stayed between 105 and 121 MiB from minute 4. The rise of 2 MiB a minute may be Pebble's block cache, whose limit is 2 GiB; the run was too short to show that.
- **Fix and test.** None.
