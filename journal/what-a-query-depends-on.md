# What a query depends on

## The problem

Testers of 0.7 showed 17 bugs where queries that read queries met upgrades, outages and operators' steps. Five lost data. Most had one of three causes:

| Cause | Rule now |
| --- | --- |
| Each guard listed a query's trios by itself, and forgot the results that it reads, or that a site is retired | `Inputs` lists all that a version depends on, through every level. |
| A reader's text was planned again on its inputs' present columns | A stored query keeps its meaning. |
| A standby checked less than a start needs | Both go through `Endpoints`. |

No option below was timed, since none is on a hot path.

## Keeping results for a reader that waits

| Option | Verdict |
| --- | --- |
| Hold the catalog's safe window for it | One suspended site would fill every other site's disks. |
| Hold the logs of all trios below it | The same, as soon as it reads one global query. I first wrote `Inputs` with such a list, and took it out before it had a caller. |
| A hold for each query's results in the catalog | Exact, but one more mark to move in step with the others, and a cluster that is upgraded in mid-suspension has none. |
| **Derive it from the holds of the trios that the reader waits for** | Chosen. Nothing new is stored. It also keeps results for a table that a left-out site is to return to. |

That was half of it. `DrawnStepsTest` then upgraded a cluster in which such a reader waited, and the reader was stopped: the choice of a baseline still took results to begin at the safe window.

## The sites that a reader left out

`left_out()` runs at the sites, on raw rows, before any file of results is read. So it can't go by the windows' own marks, and needs the catalog.
Copying each absence to all readers when it begins would miss those that 0.7 has stored. So they are derived, and copied only when a version that tells of them leaves the catalog.
Packed files list them too, since a node's catalog may lag behind its results.

## A stored query keeps its meaning

The [design of 0.7](results-as-input.md) said that an input can gain columns, and its reader's tables stay the same. That held only as long as nobody planned the reader again: a `LATEST` breaks ties by all its columns.

| Option | Verdict |
| --- | --- |
| Never plan a reader again | A release that changes plans could not be taken. |
| Mark gained columns as added, as streams do | A reader that was created after the gain has them in its table, so the mark would have to differ by reader. |
| Derive the columns from the stored plan each time | The plan lacks those that the text names and doesn't use, and a backup has no plan. |
| **Store the columns and lateness beside the text's place among the definitions** | Chosen. Backups have them too. |

0.7 stored none, so the upgrade guesses: the present columns, those of the input's version at the reader's start, and those in the plan. To these it adds any that the planner misses, with each type in turn.
A guess counts only if the text then scans and gives the very columns that the stored plan does. With none, the reader keeps its stored plan.

A replacement is planned on the present columns, so that `SELECT *` picks up new ones. If that would empty a table, it is planned on each input's earlier columns in turn, and that plan is taken if it means the same.
Otherwise such a reader could never have been mended.

| How to tell that it means the same | Verdict |
| --- | --- |
| The text's outline doesn't mention the column, and the output is the same | Tried first, and [wrong](bugs/replaced-reader-takes-a-column-from-the-wrong-table.md). Outlines skip most columns' names. |
| No word of the text is the column's name | Misses `SELECT DISTINCT *` and lists of aliases, and refuses an alias that is spelt like the column. |
| **Bind it both ways, drop the columns that nothing reads, and compare** | Chosen. It knows no syntax, and any difference is a refusal. |

The comparison leaves out one thing: how a `LATEST` or an `ASOF JOIN` chooses among a key's rows of one time. That is part of the table, which is what is being kept.
A `ROW_NUMBER` or `LAG` straight over the table breaks its own ties by all columns, so such a replacement is refused unless it selects its columns first.

## Checks

`DrawnStepsTest` takes a drawn stack of readers through six of an operator's steps, with a retention of a minute. A seed takes about 15 s of one core.

| Code | Seeds | Failed |
| --- | --- | --- |
| 0.7 | 6 | 4 |
| With the rules above | 120 | 1: [the reader that waited](bugs/waiting-reader-stops-at-an-upgrade.md) |
| With that fixed | 47 | 1, through the check itself: it looked for a late batch only once the log had expired |

Both of those seeds now pass. Its upgrades are full stops, since the simulator's live switch converts nothing.

`readers-upgrade.py` took a running 0.7 to 0.8 on real processes, once, with inputs that had gained and lost columns, a retired site and a dead node. All 3,468 windows equalled the receipts, and the backup restored the same plans.
