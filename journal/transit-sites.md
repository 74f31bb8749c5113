# Transit sites

## Problem

A save waits two round trips to the nearest site and a rename one, so a site in the same city is the only way to make
serial tools fast without weakening P1. An ordinary site there would need as much disk as its neighbor: placement keeps a second
copy where the save put it, because that needs no transfer.

## Options

| Option | Result |
| --- | --- |
| `exclude_from` the small site | Not built. Residency binds saves too, so nothing would use the site. |
| A `place_on` rule that names a distant site for every path | Not built. Superseded versions would stay, and repair would still choose the small site. |
| A property of the site, `transit_for` (chosen) | Padding takes a transit site last, and only if it already has the chunk. |

Without "already has", ten minutes without the long links would make repair copy the neighbor's whole store to the
transit site, and take the space that new saves need. Only the neighbor saves there, since any other site's copy
would cross the WAN twice.

## Measured

Three runs of each layout, one layout after the other, at load average 54 to 66. Medians of 40, in ms:

| Layout | Save of 200 KiB | Rename |
| --- | --- | --- |
| Nearest site 80 ms away | 181.0, 179.5, 183.4 | 92.9, 92.6, 94.0 |
| Transit site 4 ms away | 28.2, 25.5, 24.8 | 16.7, 15.6, 14.2 |

The space that a transit site uses at the peak frame rate has not been measured.
