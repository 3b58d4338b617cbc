# Tables that outlive their queries

## The problem

A `LATEST` table lived only in the checkpoint of the stage that read it, under the id of one version of one query. A new version began with an
empty table and replayed whatever input it was given. So a replacement that only renamed a column emptied a table of 100 keys, and
suspending an unrelated site did the same once the input had expired. Raising the retention made it worse: the new version was told to replay from
a window that had already gone, and stayed in `state-lost` for ever. Nothing ended its consoles' streams, and its report held every trio's input.

The simulator had missed all of it, because its runs never reached the retention time.

## Options

| Option | Verdict |
| --- | --- |
| Hand the old version's state to the new one | Not built. A suspension cuts in the past, where the old replicas have either run ahead or are half way through a window. Getting back to the cut needs the cut-off site's frames, or a log of changes beside each checkpoint. A region whose only site is suspended has no replica to carry its table, and what the site saves meanwhile, such as a withdrawal, is never applied. |
| A hidden query for each table, which others subscribe to | Not built. It has the same trouble when its own sites change, and adds a hop. |
| **Each trio compacts its own log** | Chosen. |

The newest row of a key is a mergeable aggregate, as long as deletions are kept as rows: the table is the merge of each trio's newest rows. The
order is by time first, so merging needs no windows, and applying a window twice does no harm. A trio's share is therefore a function of its own log,
the same bytes at every member, and safe on the same three disks as the log. Versions, suspensions, splits and stand-ins needed no new rule: the
planner now gives such a stage a bounded history, and a run is seeded before its first window. The catalog gained one number for each table, its first window.

The price: a new replica merges one share for each trio instead of one table, every member runs the table's site stage once more in the background,
and a deleted key is never forgotten.

## Details that mattered

- **The member holds its own log,** without asking the placer. A site that is cut off and suspended goes on compacting and expiring.
- **Old windows stay computable.** Eight to sixteen checkpoints are spread over the log, at the same windows on every member. Spreading them over the retention time instead would have held three hours of log at a site whose size cap allows one. With only the newest, a suspension
  that cuts in the past could not have been seeded.
- **The table's name is written in terms of column names.** The first name was a digest of the site stage's program. The simulator then replaced a query after
  `ALTER STREAM` had added a column, which shifted the program's indexes, and found the table empty.
- **A marker after the sync.** A checkpoint whose parts were all present but torn by a power cut would have let the log go.
- **A slow seed must not be restarted.** A stage with no history jumps ahead whenever it is three windows behind, so a large table would never have arrived.
- **Starting in the past** is refused while a trio can't be told to keep its input, and a longer retention no longer offers what the shorter one let go.

## Slow clocks

A stage that reads only earlier windows has no input to tell it that window W has ended, and asked its own clock. With that 30 s slow, so were the consoles.
A frame of W or later now counts as proof, and so does a second of monotonic time since the frames of W − 1 were in. The second rule is for a version's last
window, whose own frames never come.

## Tables that no trio can keep

A `LATEST` over an aggregate, a join or a union was at first left as it was: rebuilt from the kept input at each new version. A table of 124 keys had
none after a replacement that renamed a column, and nothing said so. The tables of plans made by 0.2 did the same.

| Option | Verdict |
| --- | --- |
| Have each trio keep the partial aggregates of each key's newest window | Not built. It is exact for a plain aggregate and for a union, but not with a `HAVING`, a sliding window or a join, and does nothing for 0.2's tables. |
| Never expire such a query's input | Not built. One analyst's query would fill every trio's disk. |
| Keep the old version's replicas running until the new ones have their state | Not built. A resume needs the state from before the suspension, hours later, and the placer would go on repairing replicas that can never catch up. |
| **Name checkpoints in the catalog, and let their files outlive the replica** | Chosen. |

The objections in the first table above still held, and each got an answer.

- **The cut lies in the past.** A region that doesn't read the lost site runs ahead for as long as the stall lasts. So a replica keeps several checkpoints, further apart the older they are,
  and the placer lets no input expire that a version starting at the consoles' position would need.
- **Partitions have no checkpoint in common,** after a split, a move or an upgrade. I had planned to wait for one. It isn't needed: a later window's row always replaces an earlier one's,
  so replaying from the oldest of the checkpoints makes every key right by the newest. The catalog fixes each partition's window, so that twins still give the same bytes meanwhile.
- **One table feeds another.** The inner one takes a checkpoint from before the outer one's, by as much as the plan looks back.
- **What a suspended site saves meanwhile.** A version that leaves sites out passes on the checkpoints that it began with, not its own. That is exact while the input since is kept. Past that, the
  choices were to stop the query, which loses the whole table, or to go on and name the site. It goes on.

A suspension does not take the site's older rows out of such a table. A sum can't be taken apart again, and rebuilding from a day's input is the last thing to do in an emergency.

A table of 0.2 stays checkpointed when its query is replaced, unless all its input is still kept. Its rows no longer say which trio they came from.

Regional feeds of such a query are refused. They started from the kept input too, and a region's part of a global table can't be had from a checkpoint.

## Inherited checkpoints were a weaker copy than the input

The first version of inheritance preferred checkpoints whenever there were any, since that spares the replay. The gate's seed 110 and small seed 1003819 then ended in
`state-lost`, and no input had expired in either. In 110 both holders of the checkpoint lost their disks just after a site was resumed. In 1003819 the resumed version
named a checkpoint from before the suspension that one node held, and that node had restarted on a harmed disk. The placer had asked only whether a holder was up. Release 0.2
would have rebuilt both tables.

| Option | Verdict |
| --- | --- |
| Let a replica fall back on the input when its checkpoints are gone | No. After a suspension the two give different tables, so twins could disagree. |
| Have the placer mend a version that has lost its state | Not built. Consoles have been told of the stop by then, and the version's end needs a handover. |
| Rebuild whenever all input is kept | Chosen. It costs the replay that 0.2 paid, and the input is on three disks of each trio. |
| Have nodes report which of the named checkpoints they still have | Chosen too, for expired input. A resume that finds none goes on from the live table, and names the site that it lacks. |

Each has a test in `TableTest`, and both failed before the change. With expired input there is still a gap of a few seconds: if a checkpoint's only holder loses its disk between
the placer's choice and the new replicas' fetch, the query stops with `state-lost`.

Small seed 3500120 fell into that gap. A replica had joined from a snapshot and checkpointed at a window of its own. A new site's version began from that checkpoint five seconds later, and
its disk was wiped, while the twin's older checkpoint lay unused.

| Option | Verdict |
| --- | --- |
| Name both checkpoints, and take whichever can be had | No. Twins that took different ones would give different frames until the later window, and after a suspension for good. |
| Copy the checkpoint to a second node, and then commit | Not built. It needs a further step in every handover, and is what would close the gap for suspensions too. |
| Let a change that can wait do so until the twins have a checkpoint in common | Chosen. They have one within a minute. The seed passes, and `TableTest` has the case. |

The gap remains for a suspension and for a paused or stopped query, whose stages write no further checkpoint, and for a resume that goes back to a suspension's checkpoint.
