# Renames into another site's directory ran one per round trip

- **Found by** a tester, a model.
- **Symptom.** In a healthy cluster, half of 300 frames that van renamed into lon's shot failed with EIO, and a manifest behind them took 8 s (F25, B3, B7).
- **Cause.** A task held every object that it needed exclusively, its own site's destination directory too, during each loan's round trip.
- **Fix.** It holds no directory of its own site. A hold only keeps an object from being lent, no rename borrows a directory that has entries,
  and the namespace checks ownership as it applies the change. Shared holds were the suggested fix; they would have needed a rule against starving a lender.
- **Tests.** The script (no error; the manifest took 0.4 s) and `TestRenamesIntoOneDirectoryBorrowInParallel`.
- **Cost.** None found. Moves of directories between owners still take turns at the move rights of the destination's ancestors.
