# A spool's files, and where a run goes on

An independent tester (a model) showed three ways in which a spool gave the wrong rows.

| Trigger | Result |
| --- | --- |
| A restart in an outage, with the clock 20 s behind | 45 of 200 spooled rows were overwritten. |
| One block of a file reads as zeros | 1,366 rows were saved with values that nobody measured. |
| A restart in an outage, with one address changed | A second spool, so ten pushed samples were saved twice. |

## The checksum is in the name

A file is now `FROM-UNTIL.RUN.crc-CHECKSUM.batch`, and its bytes are as before. `RUN` is drawn at each start, so no run replaces another's file.

| Option | Verdict |
| --- | --- |
| A header or trailer with a checksum | Earlier releases' files have none, so a reader must tell the two by their bytes. A zeroed block can remove the very mark that it looks for. |
| That, under a new ending | Sound. But an agent that is taken back to 0.7 would pass over those files in silence, and so would operators' scripts that count `*.batch`. |
| One file that is appended to | Batches leave out of order, in two lanes, so it would need compacting. A full disk could then not be freed by sending. |
| **The name** | A name comes whole or not at all, by one rename. It costs one CRC32C at writing and one at reading, which we didn't measure. |

Files that an earlier release left have no checksum, and are sent unchecked. A damaged file is set aside and reported, as one that was cut short always was.

## New names alone would have lost the rows too

The report blamed the rename that replaced a file. With unique names, the two batches for one time both reach the site, and the second gets 409.
`SpoolTest.aRunWhoseClockIsFarBehindCoversNoTimeAgain` showed that. Where the first is the new run's empty batch, the old rows end as a `.refused` file.

The cause was a guess. A spool whose end was over 10 s ahead of the clock was taken for the work of a clock that had been fast. A clock that is slow now looks the same from that machine, and only the site can tell.
So the writer asks, with the empty batch that it already sends after a kill. "Ahead of the site's clock" frees that time. Otherwise the run goes on from the spool's end, as after a step back within a run.

**Without an answer in 2 s,** it has to choose.

| Choice | Loses when |
| --- | --- |
| Go by the clock, as 0.7 did | One power cut takes the site and a probe with no battery. |
| Go by the clock unless files are unsent | The same cut, if all was saved before it. The new rows overlap saved time, and are refused. |
| **Go on from the spool's end** | The last run's clock was fast, has been set since, and the site is down at this start. That is two unrelated faults. |

In that last case the run's rows get times that are ahead, and are set aside when the site returns. The writer says so, and its next start goes by the clock.

## One spool for a source and site

A run with changed addresses and no answer from its nodes doesn't know its site. Two neighbours share nodes, so a spool with an address in common may be the other site's.

- Taking that spool over could send rows to the wrong site. [That has happened before](naming-sites.md).
- Merging two spools later would need a merge for each kind of note: requests, parcels, routes and offsets.
- **Waiting for the site** costs almost nothing, since each input that keeps notes already waited for the site's columns before it read.

So those inputs wait, and only if some spool may be theirs. A Kafka agent that waits there joins its group that much later. If the group is new as well, it starts at the records of that later moment.
A pipe keeps no notes and must not block, so it still begins a second directory, which a later run empties. Of two that 0.7 made for one site, the one that was used last goes on.
