# Erasure coding inside a site

Two copies at two sites stored 4.004 bytes per saved byte. Disks are what a studio pays for.

## Roofline, per byte that a site of ten machines stores

| | Whole copies | Coded on save | Coded once cold |
| --- | --- | --- | --- |
| Stored | 2 | 1.29 | 2, then 1.29 |
| Disk writes | 2 | 1.29 | 3.29 |
| Disk reads | 0 | 0 | 3.57: the chunk, and the stripe once for each deleted copy |
| Received by volumes | 2 | 2.14 | 3.14 |
| Records per chunk | 2 | 9 | 11 |

So coding on save can gain 1.56 x where disks limit, and loses 7% where the network does. Only a mount that codes would gain there,
but the off-site copy needs the whole chunk on one volume. That was not built. Encoding with checksums runs at 2.8 GB/s on
one core of a busy machine (`BenchmarkEncode`).

## The two variants

Both are in 9daa6e8, where `code_after` selects the second; d02baf1 removed it. The runs had two sites of ten 2-core
virtual machines, 80 ms and 1 Gbit/s apart, and `code_after: 5s`. A run is `bench cold`, `bench stripes` and `bench deliver` with 13 MB frames.

| | Whole copies | On save | Once cold |
| --- | --- | --- | --- |
| Close p50 / p99 in `stripes`, ms | 810 / 1,390; 773 / 1,700 | 562 / 816; 580 / 1,920 | 707 / 1,290 |
| Tile p99, ms | 15.4; 42.5 | 16.2; 40.5 | 19.4 |
| Frame read p50, ms | 178; 148 | 97; 103 | 83 |
| Cold delivery of 40 frames, s | 9.4 | 8.2 | 8.4 |
| Close p50 / p99 in the studio mix, ms | 740 / 2,220 | 656 / 1,330 | 727 / 1,180 |
| Publish p99 in the studio mix, ms | 934 | 630 | 504 |
| Bytes written by all volumes, GB | 7.8 | 5.3 | 9.9, with conversions still pending |
| CPU of all volumes, s | 172 | 199 | 203 |
| Saved MB/s per machine at 16 MiB/s of disk | 4.0, 4.1, 3.6, 3.6 | 6.3, 11.6, 10.7, 11.5 | 3.6, and one run timed out |

A p99 of 37 or 42 closes is their maximum, and the mix ran once, so the tails decide nothing. The writes do. The guess was that
coding on save would pay for them with slower closes, since it waits for more machines. Its median was lower: a holder receives and syncs
0.6 MB, where a second copy takes 4 MB in sequence. **Coding on save is kept.** Conversion stays too, for earlier stores and changed layouts.

## Decisions

- **Fragments are cut at bytes, not blocks.** 64 blocks over seven fragments need parity of ten blocks, or 2.625 at two sites. Storing the
  spanning blocks twice comes to the same. So 6 of 64 tiles involve a second volume at 7+2. A frame's last chunk of 417 KB must be coded too, or the total is 2.62.
- **Always two parity fragments.** 5+1 would match two copies, but a repair reads from five machines for hours with no margin left.
- **Each index has its own rendezvous order.** With the index as the rank, a new machine would shift half of every stripe. Now a twelfth machine moves
  1.6 fragments per stripe where 0.83 is the minimum (`BenchmarkSelectHolders`), and a lost one moves only its own.
- **A stripe's identity is the chunk's ID and checksum, and the layout.** A digest binds each fragment to that and to its index. The placement generation
  is no part of it: it changes no byte, and an interrupted restamp would leave a listed chunk unreadable. It does decide deletions: fragments of an
  older generation never replace a newer copy, because a late drop may delete them.
- **A save waits for all fragments but one**, which is the redundancy of two copies. Its gain was not measured by itself.

## What went wrong

- **The fault run passed without one corrupt fragment.** Its lasting frames were 100 KiB, so the flipped bits hit 21 whole copies. They are now 256 KiB, and the same
  70 faults on three sites of 4+2 damaged 44 fragments, with no violation.
- **Rebuilding fell back to other sites.** The rest of a half-deleted stripe would have fetched its chunk, even into an excluded site. Found by reading.
  Rebuilding now stays inside the site, and placement restores what the site should have.
- **Overload turned saves into whole copies.** With disks capped at 14 MiB/s and 24 streams, every commit took over a second, so every volume was
  degraded. Sends were canceled and whole copies written on top: 2,355 fallbacks for 960 chunks. Those runs did not finish in their time, with or without coding.
  With 1.5 s per sync, six saves made 30 fallbacks. A holder is now abandoned only if it lags behind the others, which leaves one. The published figures precede this fix.
- **A paused holder costs a frame read 1.2 s, not 0.8 s.** Probably the mount detects the silence first, and then the volume that reconstructs. Not fixed.

## Separate machines

For 150 s, four mounts ran `bench faults record`, and two more saved files of 0.3 to 6.9 MB under `durability: site`. At one site four volumes lost
power and restarted, and then two others were destroyed. At the other, 369 bytes of one volume's segments were overwritten, and another volume was destroyed.
No save failed. With the three machines still gone, all 1,122 files (4.0 GB) read back intact, and 171 corrupt fragments had been repaired.

The history check first failed at 20 ms of clock uncertainty, with reads that ended before their writes began. An exchange of timestamps showed that the two
client machines' clocks differed by 96.5 ms. With that subtracted, the same check found no violation in 110,000 operations.
