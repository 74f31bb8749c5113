# `fsck` reported chunks as lost while they moved

- **Found by** `shotfs bench faults --slow-volumes --upgrade-from` with 11 volumes per site. One file had "no intact copy", and a later `fsck` listed 104 of 2,468. Nothing was lost.
- **Cause.** Volumes answer in rounds, and each lists its copies before it reads them. A migration could store a copy on one that had listed, and delete it on one that had not yet read.
- **Fix.** A copy arrives before its predecessor is deleted. So a verification searches the site again for the unconfirmed chunks, until a search confirms none.
- **Test.** `TestVerifyFindsACopyThatMovesToAVolumeThatHasAnswered`.
