# An SMB reconnect saved a partial file

- **Found by:** a tester, a model. 1c2dda9 has it too.
- **Symptom:** An SMB client reconnects during an overwrite while its old connection is still open. Its partial file becomes the current version.
  A logoff or a tree disconnect with the file open took the same path.
- **Cause:** The mount recognized an interrupted SMB writer by its closed connection, and this one is still open.
- **Fix:** `strace` showed the same system calls for a reconnect and for a CLOSE request, so the mount reads the stack of the closing `smbd`
  (`mount/proc/samba.go`). It counts as killed if return addresses of a session's or tree's teardown are there in order, and those of a CLOSE request are not.
- **Rejected:** Judging by the silence of the connection. A CLOSE request can wait in the socket for as long as `smbd` waits for another save.
- **Cost:** Each close by `smbd` reads its memory map and 16 KiB of its stack. The function names are those of Samba 4.17; without them the partial file
  is saved as before. A client that writes a whole file and logs off without a flush or a close now leaves the previous version.
- **Test:** `test/cases/scripts/samba_reconnect_saves_partial_file.py`.
