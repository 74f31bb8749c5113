# A power loss dropped freshly pinned chunks

Found by a tester, a model. A site that was cut off after `prefetch --pin`, and then lost power, gave EIO for the pinned file.

- **Cause.** The disk cache never synced.
- **Fix.** A pin syncs the chunk's file and its directories.
- **Cost.** Three fsyncs per pinned chunk; not measured.
- **Test.** [power_loss_drops_pinned_chunks.py](../../test/cases/scripts/power_loss_drops_pinned_chunks.py).
