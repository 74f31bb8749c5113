# `shotfs rm FILE/` removed a regular file

A lead of a tester, a model. The command dropped the slash before it looked at the path. It now fails with ENOTDIR, as rm(1) does.
`checkUnsavedFrame` in test/pipeline covers it. It costs nothing.
