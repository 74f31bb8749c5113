# A `chmod` on another mount detached a container's nested mounts

- **Found by** a tester, a model.
- **Symptom.** After `chmod g+w show` elsewhere, a container's scratch mount below `show` was gone, and once a read-only bind mount too (F18).
- **Cause.** For 2 s after a directory's permissions changed, each thread's first request below it got ESTALE, so that the kernel would check them again.
  If that request revalidates an entry, the kernel detaches every mount on or below it.
- **Fix.** The mount checks the new permissions itself, with the thread's credentials, and fails only a request that they may forbid.
  A LOOKUP of a known subdirectory needs only search permission.
- **What remains.** A thread that has just lost search permission, or that the mount cannot inspect, still gets ESTALE, which can detach a mount.
  Answering it would let the thread enter a directory after the `chmod` that forbids it has returned. This was not reproduced.
- **Test.** The script. `TestConcurrentNameChangesAreLinearizable` still checks that new permissions apply at once.
- **Cost.** Up to three reads of `/proc` for each request in those 2 s, in place of a repeated path walk.
- **Reproduced since:** [A move or a `chmod` detaches a nested mount](directory_change_detaches_nested_mount.md).
