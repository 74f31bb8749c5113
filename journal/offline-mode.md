# Offline mode

## Problem

A save needs a second site, so a cut-off site's farm stopped at the first close. `durability: site` is no remedy: only
the owner of `/` can apply a rule, and such files reach other sites as names whose bytes exist at one site.

The hard part is the return of the link. A record is hashed when it commits, hours before anybody knows where its second
copies will be. Other sites must still be able to read every version that they see if the site dies at any instant of the drain.

## How a record learns of its second copy

The first four were rejected by reasoning, and not built.

| Option | Why not |
| --- | --- |
| Copy, then emit an ordinary location record | That record is at the end of the stream. A peer that has the save but not the end lists only the dead site. |
| Import the whole backlog atomically | Nothing is safe until everything is, and the import of hours of records is one transaction. |
| Name the future location in the record | It may be down when the link returns, or forbidden by a rule applied during the cut. The drain could then never finish. The site's own figures would count a copy that does not exist. |
| Rewrite and rehash the withheld records | Stamps already name the hashes, and each release would rehash all that follows it. |
| Send the copies beside the record (chosen) | The hash covers their number, so an importer refuses a record without them. The origin applies them late and the peers early, which commutes because nobody else knows the chunk in between. |

One effect did not commute: a later record that reuses a chunk at another offset carries the chunk's locations as of its
commit. An extent now takes them from the chunk's other extents.

## Ending the mode under load

"End when the backlog is empty" never happens if every save enters the backlog, or if every save is acknowledged a round
trip before a peer has its record. So both shortcuts stop first. A volume defers the copy only while it reaches no other
location, which makes the backlog finite. Once nothing is withheld and a peer is within 2,048 records, saves wait for that
peer again, and the mode ends when it has the last one that did not.

## Cases

- A backup taken in offline mode has backlog entries for records that have since left, with copies that it does not know. Copying
  again would give one record two sets of locations under one hash. A peer that has a withheld record therefore counts as a
  fork, and the site copies a peer's state. No copy is reported before a peer is heard. If the site is restored without
  `--restored`, its stamps are as old, and the only peers that have the record are unreachable, this is not noticed: the sites
  then list different second copies of that chunk.
- Random seeds found that a site which retires its last peer declared its withheld records stable and trimmed them. Stability
  now stops at the withheld position.
- A chunk that loses both local copies would stop the stream for ever. It is skipped once no current version names it, and
  `status` names the file to remove until then.

## Checks

Seeds 1 to 1,000 of `TestOfflineSeeds` pass. The first 300 had 854 ends of the mode, 1,276 imports of a deferred copy, 169
retirements and 90 restores. Each of four planted defects fails a test: ignoring the deferred copies on import,
keeping a reused chunk's old locations, ending the mode before a peer has the saves, and not noticing a restore.
The rate of a large drain has not been measured.
