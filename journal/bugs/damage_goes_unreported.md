# Damage inside a site went unreported

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `fsck` printed "0 with problems" after it had caused a repair | A site answered only whether it could read the chunk | It also answers that it found a corrupt copy or fragment, which is a problem | `TestVerifyRepairsTheSecondLocalCopy` |
| A missing segment file was noticed only by a read or the scrub, up to 24 days later | Nothing compared the index with the directory. A deletion or a save even created the file again | A volume does so every 15 s, and repairs the copies as corrupt ones. Neither creates the file | `TestMissingSegmentIsRepairedWithoutARead` |

The entries stay in the index until their copies are replaced, because the file may come back with the last copy. A truncated segment is still left to the scrub.
