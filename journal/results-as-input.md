# Results as input

## The problem

`SELECT … FROM anomalies` gave "Object 'anomalies' not found". And four known wrong answers came from tables over sums: a new site brought a suspended one's rows back,
a replacement computed windows on an empty table, readers of one `LATEST` differed, and late rows stopped at a `HAVING`.

The plan was one design for both: make a query's results a stream, put a hidden query under each such table, and delete baselines. The first part is built. The wrong answers were ended by rules and refusals, and [baselines stay](#why-baselines-stay).

## Where a reader gets its rows

These were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Write the input's text into the reader, as a view | The two would have their own versions, so after a replacement or a suspension the reader would count rows that no console saw. It also does the work twice. |
| Subscribe to the input's final stage | That gives frames of one version, and also past the cut of a suspension. The reader would have to follow the input's versions, and count in its proof. |
| A trio that logs the results | Three more disks, a seal, a further hop, and a new party to every proof. |
| **A site stage at the console nodes, whose log is their store of results** | Chosen. |

A console node already has a query's windows by name, through all its versions, fills its own holes, and is what the proof of a suspension counts. So a reader takes only what a console could have had.
Racing, replay, slices, snapshots and stand-ins needed no change, and a reader of results alone has no new version when a site comes or goes. The stage scans JSON that it parses again, which costs little at 10,000 rows and needs no second stored form.

The plan has only the columns that the reader uses. So an input can gain and lose others, and the reader's plan, and its tables' ids, stay the same.

## Marks

A window must say so if any result that it looks back on was cut, partial or without a site.

| Option | Verdict |
| --- | --- |
| In the frames, beside `missing_sources` | Those cover one second. A stage would have to keep the marks of its history, in every snapshot and checkpoint. |
| Each frame of the first stage has the marks of a whole look-back | A replay of one look-back would then read two. |
| From the catalog's versions | It doesn't know of cuts, and forgets versions. |
| **The console node that renders the reader's window reads its own copies of the input** | Chosen. It stores the marks with the window. |

A node that starts reads one look-back of results for that. Panes outlast the results, so **a window of over an hour over results is refused.** A `LATEST` is allowed, and repeats a result's marks only in the window that first sees it:
a table that said `partial` for good after one cut second would say nothing. Results have only a count of missing sources, so a reader gives the largest of its inputs' counts. A sum could count one source twice.

## The ends of versions

- **A planned end needs someone to starve the consoles that miss it.** Other queries have a trio for that. A reader of results alone has none, so at first it could not have been replaced beside one dead console node.
  Now no replica reads results at its own node, which starves a lone node for one hop within a site. With a second silent node the replacement is refused. Reading only at other sites would cover a whole site, for a wide-area hop in every window.
- **A reader stops when its input does.** If it waited, it would be a running query that is behind, and every site would keep its log for as long as nobody mended the input.
- **Results that have readers expire with the catalog's safe window,** as batches do. So the code that decides what a replay or a baseline needs holds them without knowing of them.

## What the checks found

The simulator draws stacks of up to five levels from seven shapes. Each shape has a model of a few lines in `Layer`, which uses neither the planner nor the engine, and is fed what consoles got of its inputs.

- Its first run stopped three of four stacks: two console sites gave different frames. A scan adds `site` and `region` to each row, and under an aggregate nothing had dropped them. That stage now runs as if at no site.
- One more pass of the placer changed the drawn order of the others, and `RetiredSiteTest` then failed. It looked once a second for a state that lasted less than that.

After that, 29 seeds with one storm passed, and 21 with two. A planted bug that forgets a mark one window early failed three of the first four.

[On six real nodes](../checks/campaigns/stacked-queries.py) at two sites, with two probes and no distance, the example ran while a console node was killed and came back on an empty disk.
No window was late or wrong. In that one run, the second level came 12 ms after `anomalies` at the median and 26 ms at most, and the third 21 and 38 ms. [At Lanternet's load](figures-0.7.md), `second-level.yaml` passed.

## The wrong answers

| Was | Rule now | Gone |
| --- | --- | --- |
| A query that started before its `LATEST` got an older table, and the others moved to that later | A table's first window never moves. A start before it is refused, and a query that waits begins with the table. | The moves, their proofs and their replays |
| Windows that looked back past a baseline were computed on an empty stand-in | Such a mend is refused. If the old text fails while a replacement waits, the windows between get 410. | Stand-in tables |
| A new or resumed site brought its region's checkpoints back, with a suspended site's rows | No version has a left-out site's rows unless that suspension was forced. `TableChoice` checks this for every start, where only renewals had. | |
| Late rows stopped at a `HAVING`, a ranking or a join of streams | A script can't begin such a table. | |

I first stopped every stored reader that was on a second table, to have no move left at all. The recorded data of 0.4 then no longer ran on. So such a reader is issued again with the older table, by the rule that any new version follows, and is stopped only if that can't be done.
It differs from the others in the seconds until then.

**The last refusal has a price.** [No bounded state](one-table.md#a-group-that-had-no-verdict) can pass those late rows, and a hidden query would not have passed them either. Users now write that query themselves, and get the same rows as before,
but from results that are known to be final, and that are cut at 10,000 rows a second. Scripts of 0.6 with that shape are refused. Tables that exist or come from a backup go on, since refusing those would lose rows. `braid run` takes them too, so that they can be checked.

## Why baselines stay

A table over results needs its state kept somewhere, since results expire. Here that is a baseline too, but one with no sites: it has no reserve, no rewind and nothing to fork. So what hidden queries would delete is those parts, and `kept_in_tables`, not the checkpoints.

Hidden queries were not begun, and were [weighed again later](sums-in-outages.md). Each of these is still needed, and none can be half done:

1. **Results that are not cut.** A million prefixes don't fit in one final stage's frame, or in every console node's store. The hidden query's last stage must stay sliced, and its keepers must count in the proof of a suspension.
2. **Late rows.** Today a withdrawal passes `ARG_MAX`. Frames carry it in a section that console nodes drop.
3. **Marks that outlast results,** for panes: each pane would hold the sites that it lacks.
4. **A life.** The hidden query is made, renewed, stopped and dropped with its readers, which may have different sites and lateness.
5. **The upgrade,** which must seed the table from the old checkpoints at the window where the hidden query begins.

A shorter way to the same promise may be to keep the stage, and have a version that leaves a site out begin from the old version's state at the cut, not from a rebuild. The table then holds what consoles saw, with no second query.
It needs that state for a cut in the past, which [replicas that have run ahead](latest-tables.md#options) don't have.
