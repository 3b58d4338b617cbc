# Every bug's script, on 0.5

A tester (a model) that wrote none of the code ran the three suites at 041a4523, about nine scripts at once on 11 cores of a busy machine. They were not run on later commits.
None showed a new fault of the product.

| Suite | Scripts | Pass | Known and open | The script was outdated or wrong |
| --- | --- | --- | --- | --- |
| The outside faults of 0.4, with their audit | 28 | 27 | 0 | 1 |
| The outside scripts of earlier bugs | 128 | 120 | 2 | 6 |
| [`checks/regressions`](../checks/regressions/README.md) | 129 | 125 | 3 | 1 |

## Those that didn't pass

The open ones are `known-k7-silent-probe` (a window took 10.0 s) and `known-k10-fence-stuck`, each in two suites, and `retired-region-keeps-new-site-shut`.
Each of the others has a mended copy in `checks/regressions`, which passed on the same build.

| Script | Outcome | Reason |
| --- | --- | --- |
| `alert-limit-is-miscounted` | Fails | It sends 6,000 rows, and the limit is now 10,000. |
| `full-disks-never-recover` | Fails | It stopped waiting after 35 s of its 450, before anything could expire: it takes 2 MiB free for recovery. The copy demands 8 MiB, and got a receipt after 339 s. |
| `recover-rolls-back`, `recover-erases-acknowledged-changes`, `revoked-token-after-site-restart` | Unclear | The catalog's members are no longer where they expect them. |
| `woken-node-replays-abandoned-change` | Unclear | Its commands now pass over the frozen node and succeed. |
| `full-disks-refuse-shorter-retention` | Unclear | Its disks never filled. Newly mended; see below. |
| `catalog/upgrade` | Fails | It expected texts that had been replaced. Newly mended; see below. |

**The disks that never filled.** The script repeats one text of 53 kB, and six minutes of it left 20 of 24 MB free. That could have been a loss, so we sent 8,000 such rows, killed all three nodes, and
exported: all 8,000 were whole. A fresh text in each batch brought 503 within 20 s, but that alone didn't mend the script. It waits for under 1 MiB free, and the log stops at 1.3.
The copy sends fresh texts, and then has another file take the last byte. The shorter retention took effect. The copy was not run on a release that has the bug.

**The upgrade.** The script replaces two queries on 0.4, at once asks a random node for the list, and compares that with the list after the upgrade. The only difference was that 0.4's list had
the two old texts, and 0.5's the acknowledged ones. We take it that the node had not heard yet; the script doesn't log which it asked. It now expects the acknowledged texts, with the same timing.

Both changes need another reader.

## The release, as a stranger

Getting started worked from an unpacked release and from a clone, but led to neither the main job nor psql. The cluster that it starts refuses `lanternet.sql`, since no site lists `route_changes`.
The page has a new section. Run as written, in both places, it had the three queries live, and psql gave `region_health`'s rows.
With real `fping`, through a node's kill and restart, psql counted 38 of 38 pings and 36 of 36.

## The console

In Chromium against the demo, a region's past showed latency, loss and routing changes, and a prefix's past agreed with its live chart. That past was under a minute long, and the prefix had no routing change,
so their list was not seen. The editor answered a question over five sites' raw rows, and showed markup as text.

One of three demos shared its cores with nine scripts. It took four minutes to start, and had 74% of its windows on time, the worst after 13 s. Its answers were right. We didn't trace the delay.

## Not run

No new tests were made of tenants' quotas through kills, of late sums across a restart, or of `ADD COLUMN` with raw history in a cut. The nearest scripts passed:
`large-table-load-never-lands`, `late-row-replaces-count`, `cut-off-site-drops-added-column` and `added-column-empty-in-history`. So did `lost-feed-doubles-scores` and `topic-made-again-skips-records`, which were the only tests of lost feeds and remade topics.
