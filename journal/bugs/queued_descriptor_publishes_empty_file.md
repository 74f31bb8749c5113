# Open: a queued descriptor does not delay a truncation

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](passed_descriptor_publishes_empty_file.md) left out. 1c2dda9 has it too.
- **Symptom.** Another mount read an empty frame before the receiver wrote (G11).
- **Cause.** `/proc` shows no process with that descriptor.
- **Fix.** None has been tried.
- **Test.** `test/cases/scripts/queued_descriptor_publishes_empty_file.py`, expected to fail. Its control holds.
