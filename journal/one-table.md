# One table for one definition

## The problem

Two queries with the same text over the same view disagreed for good: the first counted one route, and the second, created three seconds later, none. A table belonged to a query,
and was handed from version to version ([latest-tables](latest-tables.md)). There were two kinds, and 32 bugs in [bugs](bugs/) came from who keeps a table and which it is.

Nearly all of those were about the second kind, a `LATEST` over an aggregate, a join or a union. Its only copies were its replicas' checkpoints. So each event had a procedure of its own to get them out
in time: a replacement chose checkpoints, a stop set some aside, a move waited for custody, a split borrowed one, and a stall had one copied. Each procedure raced with the others.

## What a table is now

A `Table` is a value in the catalog: the id of its definition, and its first window. A version lists the ones that it reads, and a new version takes an existing one if any query keeps it. Shares were already
named by those two things and by no query, so for tables that trios keep this was all. There is no separate list to collect: a table lasts while some version has it.

For the other kind, **the procedures became one standing invariant.** Each version always has a *baseline*: checkpoints on two nodes, no later than what its consoles still need, with the input since held. The placer moves it up once
a minute, whether or not anything is about to happen. A replacement, a mend, a second query, a repaired replica and a new slice all start from it in the same way.

| Gone | Lines |
| --- | --- |
| `TableSuccession`, `CheckpointChooser`, `TableCustody`, `CheckpointShare`, `TableOrigin` | 780 |
| Three fields of `Query`; saving tables at a stop; the waits of moves and splits for a joiner's own checkpoint; spools kept for the retention time | |

I expected the code to shrink, and it didn't: the commit added 2,412 lines and removed 1,975, tests included. Choosing among the baselines of several queries is new, and so is reading 0.4's fields. What shrank is the number of states
in which a table is unsafe: the simulator's check is now one sentence, and holds at every catalog change. A repair of a table's replica while its feeding site is cut off, which had been a known issue, passed with no further change.

## Feeding a query's output into a log

This would leave one kind of table: a hidden query computes the rows, and a trio keeps them like any stream's. I worked three forms through on paper, against the existing tests of suspensions, and built none.

| Form | Why not |
| --- | --- |
| Post the output to a site's ingest log | Window W + 1 needs the rows of W, so the site's seal would have to wait for the hidden query, and so for every other site. One seal covers all of a site's streams: any cut anywhere would stop all queries there. Without the wait, the rows' window would depend on timing. |
| A trio of its own takes the output, as the [table trio](keyed-tables.md) takes statements | That solves the above. But the log then has sums over whichever sites the hidden query counted just then. A reader that leaves out another site needs another log, and after a resume the log lacks what the site saved meanwhile, where today the table is exact. To stay exact it must fork at a suspension and rewind at a resume, which is a baseline and its reserve again, with a further hop and three more disks. |
| Each trio keeps the partial aggregates of each key's newest window | Exact under any suspension, and needs nothing new in the catalog. But with `HAVING`, a join or a sliding window, a trio can't tell which of its windows the table has. Those shapes would have to be refused, and "when did this last pass its limit" is just such a shape. Stored checkpoints couldn't be divided by trio either. |

So the hard part is not where the rows are stored, but that a sum over sites can't be taken apart. Unions have no such sums, and they did move to the trios, with a share for each branch.
The third form is still worth building for plain aggregates if forced suspensions turn out to be common.

## Details that mattered

- **Each version has its own copy of the baseline,** and moves it only by its own checkpoints. My first design shared one between all readers. Then a stopped reader holds everyone's back, readers with different sites need forks,
  and a reader whose input starts a second earlier computes other first rows, so its twins would differ by which baseline they happened to start from.
- **A replica starts from the present baseline,** so it must never give a frame that its baseline is too new for. A bound over the whole plan would have made a second query with an unrelated 15-minute window wait 15 minutes.
  `ReplayStart` walks the operators instead, and the placer and the replicas share it.
- **A filter is no longer part of the state.** Checkpoints used to lack the keys that their reader's filter dropped, so a looser filter was refused. Now a runner keeps each key's newest row and hides some.
  Late rows need that anyway, since a late announcement must lose to a newer withdrawal. The cost is memory for deleted keys in every reader, where only the shares had it before. It has no bound but the number of keys.
  Forgetting deletions older than the retention time would give one, but the retention can change, and replicas must not differ by when they heard of that.
- **Late rows travel beside a frame's rows,** in a section that only tables read. A flag on the scan was simpler, but stored plans share one site stage between a table and a live use of the same view.
  They are computed under their own windows, so `THIS_SECOND()` is theirs. A long batch is first divided by window, or one of five minutes would be decoded 300 times.
- **A filter on a site in the key** goes down to the sites, so that the query doesn't wait for the others, and that had made it another table. The id now leaves such filters out, and every site keeps its share.
  That costs sites that nobody reads yet the compaction. It isn't done for tables with baselines, whose other regions nobody would compute.
- **A query that starts before its table did** gets an older table. Sharing the young one would make a backfill empty, and keeping both would disagree for good. So the young one's readers move to the older once it is on time. The same merges the duplicates that 0.4 left.
- **A joiner asked the dead replica first** for its baseline, and waited 10 s. It now passes over a holder that is silent for 1.5 s, and prefers a twin's snapshot.
- **A region that is left out whole** kept the baseline's checkpoint, from a minute or more before the cut, so a late resume lost rows that had been shown. Replicas now checkpoint as their version ends, and stay until the next version's baseline
  has passed that window and taken those. Any sooner, a quick resume would add the same windows to panes twice. A region that is cut off can't give them, and is [rewound](#a-regions-return).

## A region's return

A region that was cut off, or that 0.4 had suspended, came back without its rows since the last baseline: 520 keys, of 588 that consoles had seen. Any late resume also lacked what the region had saved meanwhile.
The windows said `tables_lack_sites`, but the console, alerts and one-off SQL ignored that field, and showed them as whole.

| Option | Why not |
| --- | --- |
| Fetch the region's last checkpoints when it is back | 0.4 has deleted them, and they lack the time since. |
| Keep every site's input until the resume | A site is retired by suspending it, so all logs would grow for good. |
| Keep the region's stage running | A cut-off region can't hear that it should. |
| **Only the region's trios keep their input, and only the region replays it** | Chosen. A retired site's log hardly grows. |

The new version's baseline has a *rewind* for the region, so that all replicas agree where it starts. It is used only where the reserve or a rebuild can't be, and later versions inherit it until the next baseline.
The cost is a resume that makes windows late for as long as the replay takes. The hold ends when the region's logs near their limit or its disks fill.

A stage that also reads other regions or another table can't be rewound, since those inputs are gone. There, and in tables that are not by region, the rows can't be had, and such windows are now `partial`. `LateResumeTest` has both outcomes.

## Stored tables

Nothing is rewritten. Shares keep their file names, which the `Table` records. A version's old origin, or the checkpoints saved at its stop, becomes its baseline as the catalog is read. A running version with neither has only its replicas' checkpoints
for the few seconds until the placer makes a baseline of them, and no replica leaves meanwhile. An old checkpointed table with a filter keeps that filter in its id, since the other rows are gone.

## Three ways to a second table, and their end

**An allowed lateness** was part of a table's id, so a query that waited began an empty table beside a full one.

| Option | Why not |
| --- | --- |
| Read the table as a live query sees it | A late withdrawal would then miss the very windows that wait for it. |
| Begin a second share as a copy of the first | Twice the disk and compaction, and rows that arrive during its first L windows fall between the two. |
| **One share, and a little more for each reader** | Chosen. At window W a reader with lateness L has the share as of W, and the earlier rows that arrive before W + L. A trio adds those as it serves the seed, reading only notices. |

That deleted the trios' delayed logs. They keep a few more checkpoints around W, or a reader's restart would compact an eighth of the log.
A baseline serves any lateness too. A reader that waits longer than its owner applies the changes of the difference again, which brings the late rows that the owner had yet to get.

**A filter on a place** went below the table, to spare the query the wait for other sites. Only the simplest forms were lifted out of the id again, and none over an aggregate, so `region LIKE 'eu%'` got an empty table.
I began to list the shapes that are safe. Instead the planner now plans both ways, and keeps the filter below only if the tables' ids come out the same. Otherwise the query waits for all the table's sites,
which costs time and no answer. 0.4's plan stays as a candidate, and is taken if it continues a stored table.

**Late rows** stopped at the first operator above a site. Running them through any plan as a second of their own would give a count of the late rows alone, which could replace the right one.
Recomputing their second needs every site's input again, for each second of a backlog. So `LatePaths` lets them through exactly where one row decides the table's row: `MAX(ts)`, `ARG_MAX`, `DISTINCT`,
each group's newest, and look-ups in tables. Those operators are built a second time, so a live use of the same view sees no late row. A table of sums holds results, and agrees with a query over the same view.

Checkpointed tables therefore stay. Ending them would refuse "when did this last pass its limit", and every stored table of that kind.

## Late rows through sums and pairs

That rule still left routes announced. `SELECT MAX(ts), prefix, ARG_MAX(kind, ts)` took a late withdrawal, but not with a `COUNT(*)` beside it, with `THIS_SECOND()` as its time, under an outer join or a `LAG`,
or in a union with any branch that took none. Two promises meet here: a late row reaches a table unless its key has a newer one, and it counts in no window that has closed.

They conflict only where a late row would change what a closed second gave. So the rule is now: **wherever one row is enough to give its key a row in the table, a late one is too.**

| Case | Answer | Why |
| --- | --- | --- |
| A group, and the key's row is older than the late rows' second | The late rows' own result | With no `HAVING`, any row of that key in that second would have made a newer entry. So there was none, and the late rows are the whole group so far. |
| A group, and the key's row has the same time | The row stays | It is that second's result, and a part must not replace it. |
| A group whose time is `MAX(ts)`, and the late row is later in the same second | The late row, with the second's own sums | Its key has no newer row. [At first](#one-rule) the sums were those of the late rows alone. |
| Columns from other rows: an outer join, `LAG`, `ASOF`, a subquery | The row, with no partners | The row's place in the table doesn't depend on them, and it counts in no closed window's pairs. |
| `HAVING`, a ranking, an inner, semi or anti join of streams | Nothing | The entry is a verdict on the whole second. The late rows alone can give the opposite one: one row passes `COUNT(*) < 2` where its second's three failed. Such a view drops timely withdrawals too, so no route depends on it. `allowed_lateness` delays the verdict. |

Late frames now name their own window, and each stage passes them through its second set of operators one window at a time, after the live ones. Keeping each key's partial sums in the table would make the third case exact.
I didn't build it: merging is not idempotent, and every stored table of that kind would have got another id.

## One rule

So three rows on time and one late gave a count of 1, which no query over that view ever gave. And the cases read like a list of faults, since no sentence said what the table should hold.

| Rule | Verdict |
| --- | --- |
| The table is as if every row had come on time | It has no bound. Under `HAVING COUNT(*) > 9`, one late row can tip any second since the key last passed, so a key that never passes needs a count for each second that a row can be late by. Under `COUNT(*) < 2` it can take the table's row back, so the seconds before are needed too. Reading the second again from every site's log would make live windows wait for each backlog, and fails once that has expired. `allowed_lateness` is this rule, with a bound. |
| Each key's newest second stays open | Worked through on paper. It is exact for a grouping by the key, but a backlog is nearly always older than its key's newest second, so `HAVING` gains little. A ranking across keys, or a grouping in an earlier stage, gains nothing. It doubles the state, and checkpoints would need deletions. |
| A view that combines rows takes no late row | The shortest, and what 0.4 did. But a `COUNT(*)` beside `ARG_MAX(kind, ts)` would again leave a route announced for good. |
| Compare whole seconds | The same loss, for a withdrawal in the second of its announcement. |
| **A late row can be the newest, and never revises a result** | Chosen. It needs no state, and applying a change twice still does no harm. |

`LatePaths` finds the table's columns that hold sums. A late row of the second that the table already has leaves those alone, and moves the others. If a key has several groups, the held sums may be another group's, so the whole row stays.
Tables over `HAVING`, rankings and inner joins behave as before: they hold exactly what their views gave as queries.

On three real nodes, a live table kept its count of 3 and took the withdrawal, and one with a `HAVING` kept its verdict. With a lateness both counted 4, and `braid run` agreed.

## A group that had no verdict

`tables/having-keeps-late-row-from-latest` asks for less: that late rows pass a `HAVING` where their group had no row in its second. That revises no result, but has no bounded solution either.

Take `HAVING COUNT(*) < 2`, and a key that has two punctual rows in each second of some set S, and none in the others. Its table is empty whatever S is. One late row of second s must then enter it exactly if s is not in S.
So the state must tell any two such sets apart: a bit for each key and second, for as long as a row can be late. Only the logs have that, and only until they expire.

| Less than that | Why not |
| --- | --- |
| Judge the late rows alone | The table would show a count of 1 for a second that had 3. |
| Keep each group's newest second, and pass only later rows | A backlog that follows a probe's live rows is older, and would still be left out. And it needs a row for every group that ever failed, which a `HAVING` is there to avoid: tables that fit today would stop their queries. |

The argument was checked again, and holds. The script's own key has had no row at all, but telling that takes the second option's row for every group.

Neither was built. A filter on the `LATEST` in place of the `HAVING` takes late rows, and so does `allowed_lateness`.

## Deleted keys

A deleted key is needed only while an older row can still come. A change to a keyed table lands within ten minutes of its number, so its replicas and shares forget deletions after that.

For a stream's `LATEST` I first fixed a week: replicas forgot hidden keys after that, and an older row reached no table. That lost withdrawals in clusters that keep batches for longer, and it bounded nothing.
Shares must keep every key, since a row that one filter hides is a row to the next reader, and a new replica is seeded with them all. So the week is gone, and the bound is the number of keys.

## One rule for which table

Testers then found five more ways to a second table. Each path had its own conditions for who keeps a table and who may move. `KeptTables.readBy` now decides for all: the oldest table of the definition that some query kept before the change.

**Ids had to change,** since they counted a ranking's candidates, and could take gigabytes to write out.

| Option | Why not |
| --- | --- |
| Accept the old id beside the new | The old one is what can't be computed, and it differs between two readers. |
| Rewrite the stored ids | They name files. |
| **Derive a stored table's definition from its reader's plan** | Chosen. A stored id is then only a name, and a later release may change the wording again. |

**A reader with earlier input** computed other first rows.

| Option | Why not |
| --- | --- |
| Mask the earlier input below each table | The operators below a table can also feed a live use of the same view, so they would have to be built twice. |
| Always give that reader an older table | The two disagree until the first has moved, a look-back later. |
| **Have it read no earlier input, and only otherwise give it an older table** | Chosen. |

Readers of two tables still differed until the move, and a `LATEST` over a view that reads another `LATEST` kept the rows that it had made before the inner one moved. So [the moves were deleted](results-as-input.md#the-wrong-answers).
