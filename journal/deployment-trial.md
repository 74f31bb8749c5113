# Installing from the package

## Method

Seven one-core machines: three in each of two sites 140 ms apart, and a stand-alone versitygw with an RSA certificate as
the external S3 service. The `.deb` was installed with `dpkg`, and docs/deployment.md followed: `init`, bundles, fstab,
`mount`. The machines do not boot with systemd, so the units were enabled but their `ExecStart` lines were run by hand as
the user `shotfs`. The units' sandbox settings are therefore untested.

## Results

| Load through six fstab mounts | Publish p99 | Wrong reads, misses |
| --- | --- | --- |
| 600 frames/min, 4 manifests/s | 553 ms | 0, 0 |
| 3,000 frames/min, 20 manifests/s | 7.9 s | 0, 0 |

In the second run one core served a meta node, a volume, a mount, the load generator and a network tunnel.

## A slow bucket stayed unreachable

A rule that placed 1,400 frames in the bucket had not converged after 100 s, and `status` called the bucket unreachable
while its server was at 100% CPU with about 450 sockets. The explanation that fits: each copy opened its own TLS
connection, so the server had more handshakes than it could finish in the 5 s timeout. The probe shared that pool and
failed too, which cancelled the requests, which reconnected. The dev cluster's bucket, on a large machine, had never shown it.

Three changes went in together, so their separate gains are unknown: at most 8 handshakes at a time per volume, TLS
session resumption, and a connection of its own for the probe. On that build and the same machines, a rule copied
about 830 new frames to the bucket in 13 s.

## The second trial

At ebc6847, on ten one-core machines: three servers and one render node in each of two sites 140 ms apart, MinIO
2025-01-20 with a self-signed certificate 80 to 90 ms from both, and an administrator's machine. Their tunnels share that core,
and their processors differ in speed. The package was installed with `apt`, and a rule placed every file in the bucket.

Not run: systemd (again each unit's `ExecStart` and `Environment` ran as `shotfs`, with `no_new_privs`), the BBR and sysctl
step, and ssh (the bundles were created beforehand, and `rsync` copied them locally).

| `bench deliver`, one run each | Mounts per site | Publish p50, p99 | Misses | Wrong reads |
| --- | --- | --- | --- | --- |
| 600 frames/min, 4 manifests/s, 40 s | 1 | 0.33 s, 0.42 s | 0 | 0 |
| 1,500 frames/min, 10 manifests/s, 120 s, with a package upgrade and a restart of all 12 nodes | 1 | 0.55 s, 2.0 s | 0 | 0 |
| 3,000 frames/min, 20 manifests/s, 60 s | 1 | 20 s, over 60 s | 30 of 1,200 publishes | 0 |
| The same | 4 | 1.3 s, 23 s | 0 | 0 |
| 60 frames/min, 20 manifests/s, 20 s | 1 | 6.4 s, 23 s | 0 | 0 |

A node stopped within 0.6 s, and `status --check` passed 2.5 to 3.3 s after its start. Afterwards all 11,984 files were in the
bucket, and `fsck` found no problem.

The first trial attributed its slow run to the shared core. The last row has almost no frames, leaves the render nodes half
idle and still queues. That fits the kernel's directory lock, under which a mount renames at most seven files a second at 140 ms;
the load offers five per directory, and their creates need the lock too.
Four mounts cut the median, and then the render nodes were 70 to 90% busy. The lock's wait was not measured directly.

| Finding | Change |
| --- | --- |
| With an untrusted bucket certificate, `status` said "unreachable" and no log said why. | The probe logs its error once a minute (e1c7796). |
| `umount /studio && mount /studio`, the documented upgrade of a client, failed: the old process still had the cache directory's lock. | A mount waits 10 s for the lock (ffce04c). |
| `farm-task.sh` stopped at `prefetch` for an ordinary user, who cannot read the mount's key. Tests run as the key's owner. | The script continues without it (f945b0e). Giving every farm user the key would bypass file permissions. |

These changes came after the trial. The first two have tests on one machine.

## Import and export

`BenchmarkImport` gave 1,453 files/s at first, on 8 vCPUs, and now 2,315 on 14 shared ones. On tmpfs its cluster needs
13 GB of memory; an earlier run was stopped at a memory limit during its export, and gave no figure.
An import of the same tree was killed after 41,787 of its 101,100 names. The next copied the rest, and the export was identical.

A repeated export was not identical: a replaced file inherited the default ACL that the first export had given its
directory. Export now removes the xattrs that the source lacks.
