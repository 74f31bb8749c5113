# `import` kept a hard link that its source had split

- **Found by** the reviewer of the manual, a model.
- **Symptom.** Two files of the source were one file in the copy (C11). `export` had the same defect.
- **Cause.** A file whose attributes match was skipped, whichever other source its inode stood for.
- **Fix.** A hard-linked inode of the destination is the copy of only one source. The others are copied again.
- **Test.** [The script](../../test/cases/scripts/import_keeps_split_hard_link.py).
