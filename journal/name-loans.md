# What a rename between owners borrows

## Problem

The executing site borrowed whole directories. If it was cut off in that round trip, a connected site could not save in its
own directory until it returned. `rmdir` of an own directory could take `/` away in the same manner.

## What cannot be avoided

One site decides whether an atomic rename happens. Between its consent and the decision's arrival, the other cannot tell a
cut before the decision from a cut after it. If it removed or moved the same name meanwhile, two renames of one file could
both succeed. So the name must stay frozen, with the content of a file, whose next version the new owner may already have
ordered. For a directory, the destination's ancestors must not move either, or two moves close a cycle. Nothing else conflicts.

## Options

| Option | Verdict |
| --- | --- |
| Take a loan back after a timeout | Two owners |
| Always execute at the caller, or at the destination | Only chooses which site loses a directory |
| Link, then unlink | Not atomic: two movers of one file both win |
| Let the parent's owner have the right to move a directory | A move between two trees of one site would need the owner of `/` |
| Lend a name right and a move right separately from the directory | Chosen |

The holder removes an entry from a directory that it does not own. The entry's key is frozen, and the counts and the change time
commute, but the modification time and the history's sequence do not. A follow-up request from the caller would be lost with the
caller. So the record leaves a departure, and the owner settles it.

The source's site now forwards its rename, and the destination's owner borrows from it: two round trips between them for a file
and three for a directory, by count of messages. Renames within one owner are unchanged.

## Found by the simulation

- A transfer that listed a directory twice settled its departures twice.
- A departure that raced with a change of the directory's owner was never settled.
- An older fault, which a changed schedule exposed: when only retired sites knew of a new site, the coordinator did not survey it,
  adopted shorter prefixes and later deleted chunks that the new site named. It now surveys every site that acts as a member.
  The coordinator may never have heard from the new site, so a new site also serves only once every peer lists it as a member.
