# The Go client ignored `O_SYNC`

- **Found by** an independent tester, a model. By reading, 1c2dda9 has it too.
- **Symptom.** A `Write` to a file opened with `os.O_SYNC` succeeded, and was lost when the program was killed. `OpenFile` is "like os.OpenFile",
  and the client promises a mount's guarantees (C13), although `File` also says that only `Sync` and `Close` publish.
- **Cause.** `OpenFile` (`client/file.go`) does not read the flag.
- **Fix.** Each write commits under that flag, and an append moves the offset to the end.
- **Also seen.** With `O_APPEND`, `Write` left the offset at the number of bytes written, so `Seek(0, io.SeekCurrent)` and `Read` were wrong.
- **Test.** `test/cases/scripts/go_open_ignores_o_sync.py`.
