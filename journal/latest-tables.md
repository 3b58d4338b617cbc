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

## Left as it was

A `LATEST` over an aggregate, a join or a union keeps checkpoints of its whole stage, since no trio has its rows. They are now written in pieces, with no limit of 64 MiB. A real loss there now stops the query once every twin has
said for 20 s that it has nothing, and a replacement rebuilds the table from the kept input instead of starting it empty.
