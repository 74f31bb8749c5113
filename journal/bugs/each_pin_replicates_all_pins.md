# Cost: each change of a pin replicates all of the site's pins

- **Found by** a tester, a model. 1c2dda9 kept pins local.
- **Symptom.** Adding 300, 600 and 900 pins with paths of 80 bytes sent 4.7, 17.8 and 39.2 MB to the other site. No late publish or other broken
  promise was shown. By extrapolation, each change at the limit of 4,096 pins is a record of 380 KB.
- **Cause.** `replicatePins` submits the whole list.
- **Fix.** None was tried. Pin a directory instead of each of its files.
