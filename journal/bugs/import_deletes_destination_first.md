# `import` removed the destination first

Found by a tester, a model. A hard-linked file was missing during its upload, and after a kill.

- **Cause.** The name was unlinked before its replacement existed.
- **Fix.** Files, links and symbolic links are created under a temporary name and renamed.
- **Test.** [import_deletes_destination_first.py](../../test/cases/scripts/import_deletes_destination_first.py).
- **Cost.** A durable rename for each such entry. A kill just before it leaves a `.shotfs-export-*` name, which the next import of that file removes (`TestImportRemovesTheTemporaryNameOfAKilledImport`).
