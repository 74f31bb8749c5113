# What `status`, its page and `verify` may claim

## Problem

They reported states that were false. A cut-off site and a site without volumes were "ready". The page read the first
site of the configuration, so while that site was cut off it showed an old namespace as current. Placement problems
outlived their cause by 20 minutes. `verify` failed a correct task for other tasks' files, and passed an empty pass.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Whose namespace does the page show? | The first ready site; the best connected one; one per connected group | One per group. With two sites neither side is better connected, and a file can exist on the smaller side only. |
| When does a placement problem end? | After a fixed age, as before; when any check of the file succeeds; when the check that found it succeeds | The last. Audits recorded failures only, so age was all that removed them. The second option hides a lost copy, because planning reads the namespace and not the disks. A returning volume or location ends the backoff. |
| How does the page refresh? | Replace `main` unless text is selected, as before; update changed nodes in place | In place. It keeps the selection and each table's scroll position without a special case. |
| Which part of a pasted path is the mount point? | Try each suffix until one exists; drop components until the root has one | The second. The first answers for `/b/f` when `/a/b/f` is missing. |
| Is `stats.1.json` beside `stats.2.json` a sequence when frames 1001-1002 are requested? | Always, as before; never; by extension | By extension. Never would pass `depth.1100.exr` alone, which is a pass that this task failed to render. |

The status tests drive Chromium through its debugging protocol, because a dump of the DOM cannot show a selection or a
scroll position.
