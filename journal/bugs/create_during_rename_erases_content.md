# A create during a rename or link erased the file's content

- **Found by** an independent tester, a model. 1c2dda9 has it too.
- **Symptom.** An open with `O_CREAT` and without `O_TRUNC`, during its own mount's distant `rename` or `link` onto that name, waited for that call and then got an empty file.
  Reads gave nothing, and a write of one byte replaced all the saved content, after `link` also under the source's name (G2, G12). No order of the two calls gives that result.
- **Cause.** `checkConcurrentCreation` (`fsclient/open.go`) looks the name up again, but returns nil if it finds a regular file. `Create` then starts an empty draft, whose commit replaces that file.
- **Fix.** [The mount repeats](create_beside_rename_and_unlink_gives_estale.md) such an open, unless it only appends.
- **Test.** `test/cases/scripts/create_during_rename_erases_content.py`.
