# Fetching ahead of USD and Python

## Problem and roofline

A stage's layers and a program's modules name each other, so each cold file cost a WAN round trip and no sequence
predicted it. The 30 MB of a stage of 602 layers need 0.24 s of one link; 602 round trips of 160 ms on 8 threads need 12 s.

## Options

| Option | Verdict |
| --- | --- |
| Parse USD and Python for references | Not built: one parser per format, and still a round trip per level |
| Fetch the whole tree | Unbounded bytes |
| Fetch files with the extensions read, nearest first, against a credit of twice the bytes read | Chosen |

It starts only after a read has waited 25 ms, so the mounts of a site whose cache is warm add no load.

`shotfs bench paths --work stage,imports,playback`, at 160 ms, on a loaded 32-core machine. The stage is a model of USD's reads; the library itself was not run.

| Design | Stage, s | Imports, s | Their WAN bytes over bytes read |
| --- | --- | --- | --- |
| 8c0a23f | 13.2, 13.2, 13.3 | 26.7, 26.8, 26.7 | 1.41, with the links' idle traffic |
| Initial credit of 1 MiB, half for other directories | 4.2 | 8.6 | 2.05 |
| 2 MiB, three quarters for other directories, smallest files first | 3.0 | 4.8 | 2.72 |
| An asset's subdirectories count as part of it; chosen | 2.2, 2.2, 2.2 | 5.0, 5.0, 4.8 | 2.72 |

The limit is the credit: in random order, a fixed share of the files misses before the credit covers the rest.

## AOVs side by side

Each sequence spent its own round trips on proving that it is one. The second now starts with the first: 29.4, 30.1 and
28.9 fps became 30.5, 31.3 and 31.9, for 120 frames of 2 and 1 MB on a link that carries 38 a second. The 17 fps that prompted
this did not reproduce with those sizes; the slowest run of 8c0a23f gave 26.7.
