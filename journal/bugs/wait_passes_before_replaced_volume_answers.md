# `wait` passed just after a disk was replaced

`status_passes_during_volume_refill --only-wait` failed once: `wait` passed 0.4 s after a volume had started on an empty disk, and the next replacement then lost chunks.

By reading, the leader's connection to that volume was still waiting to be redialed, so the volume counted as silent. A short silence had just stopped causing an audit, and a
silent volume has no pending refill. Before that change, the due audit had kept `wait` from passing.

A silence now keeps an audit pending for its first 5 s, without scheduling one. After a longer outage the same race exists, as it did before: `wait` passes while one volume is
down, and cannot tell that it has just returned.
