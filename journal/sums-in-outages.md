# Tables over sums, when sites come and go

## The problem

A `LATEST` or a long window over a grouping is kept as [checkpoints](one-table.md). In 0.6 a left-out site's rows had to be out of such a table, and a sum can't be taken apart.
So a suspension rebuilt the table from up to a day's input, or held the query up until an operator forced it, and `leave_out_after` didn't apply. With a site out half of the time, that query would mostly wait.
The rule also took a rebuild, a list of absent sites, three refusals and two fields of the event.

The aim was one kind of table, which holds what consoles saw, and 2,000 lines less. **That was missed.** The query no longer waits, and about 180 lines are gone. Baselines, forks and rewinds stay.

## What "what consoles saw" takes

A site is cut off at window C. The newest baseline is from window B, up to two minutes earlier. Going on needs the table as of C. That is the baseline and the changes from B to C, and those can be computed only with the lost site's frames.
So each window's changes must be stored away from the site *before* a console sees them. The options differ in who stores them.

| Option | Verdict |
| --- | --- |
| A hidden query, whose results console nodes keep | Weighed, not built. A sum by region and prefix is 92 bytes as a result. At Lanternet's 120,000 prefixes that is up to 11 MB a second for each region, at every console node, and a terabyte a day. Today those rows never leave their slice. And results expire, so the table over them needs [its baseline all the same](results-as-input.md#why-baselines-stay). |
| A hidden query that posts to a trio of its own | Not built. It is the only design that ends baselines: the table is then a share, and ingest's agreement picks each window's rows, with no proof of a cut. But a seal covers all of a trio's streams, so each table needs a trio, and each region if its rows are to stay at home. It also needs [the five parts](results-as-input.md#why-baselines-stay), and an upgrade that fetches checkpoints from other nodes. I estimated about as many new lines as it would delete. |
| The table's replicas log each window's changes | Not built. The twin that finished C may be at the lost site, and a region that is cut off has both. So it still needs a way back, and it writes a busy key 60 times where it now writes it once. |
| Go on from B without the site, and never go back | [Built](../experiments/straight-tables), and rejected: see below. |
| **Go on from B, and go back to it when the site returns** | Chosen. |

One site sends for a while and is cut off, and its probe goes on for 10 s. These are the table's keys, in the simulator:

| It had sent for | Consoles saw | While it is out | After its return, with no way back | With the way back | All input gives |
| --- | --- | --- | --- | --- | --- |
| 10 s | 230 | 124 | 124 | 389 | 389 |
| 40 s | 553 | 542 | 542 | 670 | 670 |

With no way back, rows that consoles saw are gone for good, by an amount that depends on when the last checkpoint fell. For routes, a withdrawal would be undone. Two readers could also differ for good.
An honest mark for that would be on every window after the first outage.

**I had taken the fork for the costly part.** It is about 60 lines. What was costly is the rule that a left-out site's rows are not in the table. So that is the promise that was given up.

## The rule now

A table keeps what its baseline has. The windows name each site whose rows they lack, in `left_out_sites`, as a reader of results does. If that site counts again, they are also `partial`.

- **Each left-out site has its own reserve.** With one for all, a site that was out for a minute went back to the day on which another was retired, and lost its rows once that had expired.
- **A reserve holds all logs until its site returns,** [however full they get](#when-logs-run-short). A forced suspension ends that after twice the retention time, so that a retired site doesn't fill them.
- **A baseline's checkpoints are all of one window,** for a `LATEST` too. Applying a change again did no harm only while it came from the same sites.
- **A reader that leaves a site out later takes the first one's baseline,** so that both stop counting the site at the same window.

**I deleted rewinds, and had to bring them back.** With a reserve that lasted only for the retention time, a site that returned later left a gap that began before the cut, among rows that consoles had seen. The windows said so,
but 0.6 had no such loss for a whole region, and for other sites only after `--force`. A reserve with no limit doesn't replace those 290 lines either: it needs room in every log, and a rewind only in the lost region's, which hardly grow.

## What it costs

- Every log grows while a site is out, as it did in 0.6 while such a query waited.
- Overlapping outages add up. If the first site returns while a second is out, the table goes back to before the first went, and does without the second from there.
- A return replays the absence. After 10 minutes away that made no window late in the simulator, and after 40 minutes one, by 0.8 s. So the site now stays out for 5 ms more, and twice the dearest stage's time, for each second of it. That is an estimate, and was not tried on real processes.
- Such a query still takes a new version at each change of sites. An epoch would need a baseline for each variant, which is a version in all but name.

A user who wants what consoles saw writes the sums as a query, and takes the `LATEST` of its results. That is bounded at 10,000 rows a second, which is why it can't be done for them.
The refusal of a `LATEST` over a `HAVING` stays too, since [late rows still can't pass one](one-table.md#a-group-that-had-no-verdict).

## When logs run short

At first the hold ended as soon as any log was short of room, so that an outage could not fill the disks. That dropped acknowledged rows with nobody's consent, where 0.6 had waited.
**Now only an operator gives rows up.** A query that does without a site holds what it would hold if it waited. These were the options:

| Option | Verdict |
| --- | --- |
| Hold only the logs that the query reads | Not built. It leaves the loss for those logs, which in most clusters are all. And a replacement, or a second reader, that reads one more stream could no longer use the reserve. |
| Let the logs go, and replay from raw history | Not built. A stream need not have any. It has gaps just when disks are full, and expires by its own time, so it can't back a promise. |
| Refuse `leave_out_after` for such a query | It is 0.6 again, and does nothing for a suspension. |
| Have the query wait from the moment at which room gets short | Not built. It needs notice, which a cut-off site can't give, and a wrong forecast would make consoles stale for nothing. |
| Hold whatever the room, and have the return make room by itself | [Built](../experiments/return-makes-room.patch), and it failed: see below. |
| **Hold whatever the room, say so in `status`, and let `--force` end it** | Chosen. |

**The price: a site whose disks do fill needs an operator.** A query that waited gives windows again as soon as the site is back, so its baseline moves and frees the logs. One that went on returns at a window in the present,
which a full site can't reach, and its replay writes no checkpoint before then. So that site needs more room, or the rows must be given up. `ingest-disk-filling` gives six hours' notice.

I tried to count a full site at once, to start the return at the first window that was held up, and to move a baseline before its version's first window. Four of five cases passed, and I believed it.
The fifth was still stuck after 10 minutes, and its trace showed no checkpoint from before the first window. The others had probably passed because ingest lends a full log some headroom after five minutes, which held their small backlog.
The real cure is checkpoints in the middle of a replay, at windows that all regions share. That was too much to trust in the time left.

Two small rules keep the operator's choice open. Such a query doesn't leave a full site out by its option, since the hold would keep that site full. And no return begins while the query waits for a full site, since a return's input can't be given up.

Asking "who gave these rows up?" of every path found five more losses. Each has a test in `OwedRowsTest` or `StartInHistoryTest` that failed first:

| The table lost rows when | Because | Now |
| --- | --- | --- |
| It had no checkpoint yet | Its hold lasted for twice the retention time, counted from the table's beginning and not from the outage's | It is held like any other. |
| A site that had a gap went out again, however briefly | Baselines knew only which sites they lacked, so the newest looked as good as the reserve | They also know whose present absence they have passed. |
| The reader that saw the site go was dropped | A reader that began later had no reserve | It copies another's. |
| Two sites of a region returned apart, or a new site joined a region that was out | The region's old checkpoints were used up for the first | Every version that counts the region rewinds it, and that baseline is the others' reserve. |
| It was still being filled from raw history | A reserve must be in the logs | It leaves no site out until then. |

The first explains the gap in the outside check's seed 24, whose outage of 165 s begins about 25 s after the table, against a limit of 180 s. One more run of the old code on real processes didn't show it, but the simulator did with those times:
the table had none of the site's 318 keys. So it was a real loss. The check accepts no gap again, and that seed passes at b39823de.

## The return makes room

0.8 ends that price for all sites but the returning one. The patch above lacked only a checkpoint, and none in the middle of a replay is needed: every region's replay ends at the version's first window, so they all share that one.

1. Once a query has waited 20 s for a full trio, it takes its left-out sites back from the window that is held up.
2. A run that ends its replay over 10 s behind the present checkpoints at once.
3. A baseline may move to a version's first window once no earlier version runs, since nothing can take that version back.

I first checkpointed only after a replay of over three minutes, to spare short handovers. A shorter absence was then stuck for good, and even a forced suspension no longer freed it, since that version needed the same replay. So lateness decides, and not length.
My first test also failed for a reason of its own: it filled the disks with rows that were all within the retention time, so no hold was to blame.

In the simulator the full site now saves again within three minutes of the return, for a table by region too, and the table is whole. That was not run on real processes.
**If the returning site is full itself, nothing has changed.** It may have stopped sealing before the held window, and then only a checkpoint in mid-replay would do.

## Checks

`ResultCheck` follows each baseline back through the versions that wrote it, and feeds its reference the sites that each of them counted. It also demands that every site which one of them left out is named, whatever the baseline says of itself.
`DrawnOutagesTest` takes four such queries through overlapping cuts, power losses, suspensions, replacements and lost disks. Eight seeds of ten steps passed, and so did 48 of the simulator's own.
With `-Doutages.long=true` the outages outlast the retention time. Ten such seeds of ten steps passed.
With a planted bug, by which a baseline forgets the sites that it lacks, its first seed fails. Nine of the simulator's own seeds missed that bug, so it is not among those that CI plants.

## A baseline from yesterday, by prefix

[The recipe](../benchmarks/long-windows/Yesterday.java), keyed by prefix and with a ranking, ran for a day and a quarter of an hour under a cluster's limits, with one row for each prefix and quarter.
One slice of 62,500 prefixes took 250 MiB, at 43 bytes a key, and every answer was right. The window in which a quarter enters the table took 351 ms of CPU, on a busy machine.
At b39823de it ran for a million prefixes, as 16 slices of every sixteenth prefix, three at a time on a busy machine. Every answer was right. Each slice took 301 MiB, or 52 bytes a key, with the serial collector, so 4.7 GiB in all.
Each slice's dearest window took 270 to 395 ms of CPU. That is the engine alone: no cluster split the stage, kept checkpoints or merged the slices' rankings.

With a total over all prefixes in place of the ranking, the planner puts the join and the total in one stage, which can't be split.

## Two waits that stay

- **A reader of results alone, beside two silent nodes.** One of them may feed the other past the planned end. A token on the input's streams would starve them, as it does for a shared job's members.
  But a console node also fills its holes from its mates, so those would need the fence too, and each change of a reader would make its input subscribe again. Dropping and creating the query works.
- **A new site beside a retired console site.** The placer can't tell a site that is switched off from one that is cut off, so only a lease would do, and [that was rejected](suspension.md#a-new-site-beside-a-silent-one).
