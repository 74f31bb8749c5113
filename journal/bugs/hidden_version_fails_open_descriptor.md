# A hidden version failed the descriptors of an older one

- **Found by** an independent tester, a model, on real processes. It came with [exclusions](../deletion-in-a-cut.md); 846fced has none.
- **Symptom.** A process at van had a file open from before a long cut, and lon replaced that file during the exclusion. While van caught up, `fstat` and a `read` that reached the end
  of the file waited for 7 s and gave EIO, although the descriptor's version was pinned and complete (P7).
- **Cause.** Both calls refresh the attributes. The answer has the current version, so the meta node refused it.
- **Fix.** That refresh sets `Query.attributes_only`, and gets no chunks. An open still needs a lookup, which is refused as before.
- **Test.** `TestHiddenFileHasAttributesButNoChunks` covers the meta node. The mount was checked once before and after the fix, with van held inside the exclusion by pausing lon's meta node. That takes a minute, and is not in the suite.
