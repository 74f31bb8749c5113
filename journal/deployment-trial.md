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
