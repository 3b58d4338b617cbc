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
- **A reserve holds all logs until its site returns,** or until they run short of room. A forced suspension ends that after twice the retention time, so that a retired site doesn't fill them.
- **A baseline's checkpoints are all of one window,** for a `LATEST` too. Applying a change again did no harm only while it came from the same sites.
- **A reader that leaves a site out later takes the first one's baseline,** so that both stop counting the site at the same window.

**I deleted rewinds, and had to bring them back.** With a reserve that lasted only for the retention time, a site that returned later left a gap that began before the cut, among rows that consoles had seen. The windows said so,
but 0.6 had no such loss for a whole region, and for other sites only after `--force`. A reserve with no limit of time doesn't replace those 290 lines either: it needs room in every log, and a rewind only in the lost region's, which hardly grow.

## What it costs

- Every log grows while a site is out. If one runs short of room, the gap is there for good: a replay needs every site that feeds the table. The hold is the cluster's one safe window, so a full trio that doesn't feed it ends the hold too. In 0.6 such a query would have waited for the site all that time.
- Overlapping outages add up. If the first site returns while a second is out, the table goes back to before the first went, and does without the second from there.
- A return replays the absence. After 10 minutes away that made no window late in the simulator, and after 40 minutes one, by 0.8 s. So the site now stays out for 5 ms more, and twice the dearest stage's time, for each second of it. That is an estimate, and was not tried on real processes.
- Such a query still takes a new version at each change of sites. An epoch would need a baseline for each variant, which is a version in all but name.

A user who wants what consoles saw writes the sums as a query, and takes the `LATEST` of its results. That is bounded at 10,000 rows a second, which is why it can't be done for them.
The refusal of a `LATEST` over a `HAVING` stays too, since [late rows still can't pass one](one-table.md#a-group-that-had-no-verdict).

## Checks

`ResultCheck` follows each baseline back through the versions that wrote it, and feeds its reference the sites that each of them counted. It also demands that every site which one of them left out is named, whatever the baseline says of itself.
`DrawnOutagesTest` takes four such queries through overlapping cuts, power losses, suspensions, replacements and lost disks. Eight seeds of ten steps passed, and so did 48 of the simulator's own.
With a planted bug, by which a baseline forgets the sites that it lacks, its first seed fails. Nine of the simulator's own seeds missed that bug, so it is not among those that CI plants.

## A baseline from yesterday, by prefix

[The recipe](../benchmarks/long-windows/Yesterday.java), keyed by prefix and with a ranking, ran for a day and a quarter of an hour under a cluster's limits, with one row for each prefix and quarter.
One slice of 62,500 prefixes took 250 MiB, at 43 bytes a key, and every answer was right. The window in which a quarter enters the table took 351 ms of CPU, on a busy machine. So a million prefixes take 16 such slices; that was not run.

With a total over all prefixes in place of the ranking, the planner puts the join and the total in one stage, which can't be split.

## Two waits that stay

- **A reader of results alone, beside two silent nodes.** One of them may feed the other past the planned end. A token on the input's streams would starve them, as it does for a shared job's members.
  But a console node also fills its holes from its mates, so those would need the fence too, and each change of a reader would make its input subscribe again. Dropping and creating the query works.
- **A new site beside a retired console site.** The placer can't tell a site that is switched off from one that is cut off, so only a lease would do, and [that was rejected](suspension.md#a-new-site-beside-a-silent-one).
