# Questions for separate machines

Each question was written before its run. [real-peak.md](real-peak.md#questions-for-separate-machines) has the earlier ones.

| Question | Why the development machine cannot answer it | Machines | Answer |
| --- | --- | --- | --- |
| Does `bench faults` pass with stripes, slow volumes and a migration, and through a site's power loss? | Its earlier runs were starved of CPU by other work | One of 32 cores | Eight power losses of a site with 8+2 stripes: no violation. The other [stopped at its first `fsck`](bugs/slow_volume_in_fault_runs.md#fsck-with-slow-volumes), three times. That is fixed, and it has since [passed on 7 cores](bugs/slow_volume_in_fault_runs.md#the-whole-run) |
| Does the soak level off, without a violation? | Likewise, for 40 minutes | One of 32 cores | [No](soak.md#at-the-peaks-rate). The disk was too small for 30 minutes, and a run of 18 broke time bounds |
| Does pre-sync keep up at full size, and how long does a ruled shot take? | It needs 1.5 GB/s at each of six sites | `ruled-shots.yaml` | It keeps up. [Readers are the limit](shot-delivery.md) |
| Does a cheaper `write` remove the tail of the 60 s peak? | The tail comes from unequal hosts | `real-peak.yaml` | [There was no tail](real-peak.md#the-minute-with-cheaper-writes), on better hosts |
| Do publishes, placement and expiry keep up with 400,000 files a minute? | Six sites at that rate need more than 32 cores | `small-files.yaml` | [Placement and expiry do; creates do not](background-rates.md#on-separate-machines) |
| Were the read replicas of four cores what limited that run? | The same | `small-files.yaml`, with 8 cores for them | [Yes, and the leader is next](background-rates.md#with-eight-cores-for-the-read-replicas) |
| Does the final code carry the peak for 60 s, healthy and with faults? How much of a publish's tail is the network's queue? | The peak is 8.7 GB/s | `real-peak.yaml` | [The volumes do, but three starved writers do not](real-peak.md#the-final-code). The queue is a small part |
| Do the six-site fault run, the one with slow volumes and the soak pass after the last fixes? | Each needs 32 cores to itself, for an hour in all | One of 32 cores | The first passed, and the second [after a fix](bugs/slow_volume_in_fault_runs.md#the-whole-run). The soak [broke one time bound](soak.md#the-full-run-after-those-changes) |
