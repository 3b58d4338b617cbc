# An outside check of 0.7's newest work

An independent tester (a model), who wrote none of the code, recorded what probes sent and consoles got on real processes. [checks/promises.md](../checks/promises.md) lists the promises.

## The problem

The site stage, the frames' coding and the way of leaving a site out were all rewritten, and stages now work on input that isn't yet certain. The campaigns that existed sum small integers, and the lab's rows have three columns.
Neither would notice a wrong state for doubles, a key that stops fitting its packing, or a wrong guess that escapes.

## The oracle

[`rig/drawn.py`](../checks/rig/drawn.py) draws rows and queries, and answers them in Python with exact fractions. DuckDB was the other choice, but it raises an error where Braid gives null, and rounds sums of doubles at each step, so it would have needed tame rows.
The rows have every type, 6% nulls, skewed keys, and bursts of extremes. The queries have up to five keys, filters, most kinds of aggregate, `HOP`, `TUMBLE`, `LAGGED`, `HAVING` and top N.

It agreed with the engine at its first run, which proves little. With the planted bug `unconfirmed-guess-escapes`, `early-work.py 1 30 30 2 calm` found 21 wrong windows and queries that had stopped over different frames.

## What ran

The machine was very busy, so no run says anything about deadlines. Each window was read at two or more consoles.

| Campaign | Commit | Right windows | What it met |
| --- | --- | --- | --- |
| `early-work.py 1 25 30 2 calm` | 166922be | 1,230 | 222 hits, 816 misses |
| `early-work.py 2 150 48 2` | f80cf2ad | 8,756 | 10 faults, two of them lost disks; 7,884 hits, 5,478 misses, 2,016 dropped folds |
| `early-work.py 4 120 36 2 greedy` | 5af658a4 | 5,237 | 11 faults; two guesses failed |
| `early-work.py 3 200 60 3 120 jit` | 5af658a4 | 17,176 | 13 faults, 30 orders to slice, 26,995 late rows; 9,348 hits, 9,224 misses |
| `early-work.py 6 110 30 2 150 greedy many` | b29ca027 | 4,786 | 5 faults, paused queries, a median delay of 11 s |
| `early-work.py 5 110 40 2 500 jit many` | b29ca027 | 5,140 | 8 faults, a million rows; 13,224 hits, 8,288 misses |
| `early-work.py 7 100 24 2 25 columns` | a693cdee | 6,454 | 6 faults; columns added in mid-run |
| `early-work.py 8 170 48 2 30 greedy` | 9b04d680 | 9,644 | 13 faults, paused queries; 7,979 hits, 5,730 misses, five guesses failed |
| `left-out-sites.py`, seeds 1 to 4, with 4 to 6 sites | 5af658a4, and just before it | 23,063 | 56 outages and other faults, nine of them placers' deaths; 8,550 windows left a site out |
| `left-out-sites.py`, seeds 5 and 6, `rough` | b29ca027 | 7,724 | 39 of those; 4,093 windows left a site out |
| `left-out-sites.py 9 240 5 5 rough long` | a693cdee | 3,963 | An outage of twice the retention, in which every node restarted. It exits with 1: see below. |
| `left-out-sites.py`, seed 10, and 11 with `lonely orders` | 9b04d680 | 9,348 | 26 faults; regions lost their only site |
| `used-upgrade.py`, from 0.6 | 5af658a4 | All | A suspended site, a replacement under way, an emptied disk |
| `drawn-upgrade.py`, from 0.6 | b29ca027 | 11,759 | Drawn aggregates in panes whose input had expired |

None had a wrong window, a silent gap, a repeat, a difference between consoles or a node that ended by itself. The scripts grew between these runs, so a seed now draws other faults.
During the outages 532 dashboard's questions were answered, 170 of them with `ends_at`, and each equalled the consoles' windows. One got 503, and 34 got no reply, from nodes that may have been down.

## Finds

Both are in the agent's remote write, and need no fault. OTLP shares the code. 9c6c194b fixes them, and both scripts hold after it.

- [Samples of one series lose their order](../checks/regressions/connectors/pushed-samples-lose-their-order.md), so `LATEST` gives a counter's oldest value.
- [A NaN or an infinity gets 204, and is not saved](../checks/regressions/connectors/pushed-infinities-vanish.md).

One more thing is within the guarantees, but may surprise. In seed 9 a query waited three minutes for a site, with a retention of 90 s. A console's site lost power for 3 s just after the site's return,
and that console then got 410 for the first 35 of the held windows, though the other two had them. `VersionResults` means to give consoles a minute for such a rush. Whether a restart forfeits that minute was not looked into, and the run was not repeated.

## What gave no verdict, or was not reached

- 1,220 windows were not judged: results that were cut short, a reader's first windows, and tables or waiting queries for which a late row leaves the answer open. Consoles' copies of them were still compared.
- The first try of `early-work.py 7` ended on a race in the script, before it had judged anything.
- Seeds 7 and 8 of `left-out-sites.py` were stopped to free the machine.
- A `partial` window may begin its look-back at any second. Averages may be off by a part in 10^12, and variances by one in 10^9.
- Not checked: deadlines, `late`, `stale` and `missing_sources`; shards, combiners and regional feeds; joins and `SESSION` among the drawn queries; power loss with unsynced writes; OTLP on the wire, and Avro.

# The second check: upgrades, verified reads and bodies

Another independent tester (a model) checked the work that came after that. It had four cores of a very busy machine, so again no run says anything about deadlines.

## Upgrades

`live-upgrade.py` follows the manual on 9 or 12 nodes, with 12 or more queries, probes, a table's writer and a console at three sites. A kill at a drawn time would seldom meet a handover,
which takes under a second. So it reads the nodes' logs, and strikes just as one tells of a step. The later releases are those of `checks/upgrades/releases.py`, without `braid build`, so their standbys were cold.

| Seed and words | Commit | Right windows | What it met |
| --- | --- | --- | --- |
| `1 switch nodes placer disk` | Just before f505c2b6 | 2,613 | A node was killed as it took over, and a disk was emptied afterwards. |
| `2 rolling nodes standby command placer` | The same | 6,587 | A canary, all nodes and back again, with a kill at each step |
| `3 4 switch site nodes` | f505c2b6 | 3,320 | A site was cut off throughout, and a node was killed as it handed over. |
| `4 switch all changes` | f505c2b6 | 2,253 | All nodes were killed at the commit, and queries were replaced. |
| `5 switch edge split` | f505c2b6 | 2,222 | A cut went through two trios at the commit. Results stood still until it healed. |
| `6 switch away frozen` | f505c2b6 | 2,180 | A node was down, and the placer stood still for 20 s at the commit. |
| `7 switch expired site standby` | a832dfbd | 4,587 | Tables whose input had expired, a site cut off, and two standbys killed |
| `8 rolling switch site command` | a832dfbd | 6,373 | A site was cut off throughout, and the command was killed six times. |
| `9 switch edge placer nodes disk` | fcb4d959 | 2,866 | The placer and a node were killed, a site was cut off at the commit, and a disk was emptied. |
| `10 switch nodes standby changes` | 0ee39883 | Stopped unjudged | A query changed every 25 s, and a standby's check took 38 s, so the switch never came. The manual says to change none, but the command says only "No progress". |
| `10 switch nodes standby` | 0ee39883 | 2,026 | A node was killed, and a standby as it took over. |

No window was wrong, missing or repeated, and no row or change was lost. Three runs exited with 1, by faults of the script:

- In seeds 1 and 2, rows from before a probe's `open_from` were late, before the upgrade began. That also left tables' windows unjudged. The rig's probes now send no such rows.
- In seed 7 the cut outlasted the retention, so consoles at that site rightly got 410. With `expired`, only one site now has consoles.

While a site is cut off, going node by node doesn't end: the table trio's other members, and the replicas of a query that waits, may not stop. The command says so, as the manual promises.
In seeds 5 and 9 the cut came at the commit, and `leave_out_after` did nothing in its 35 s. In seed 7, where it came earlier, results flowed. The likely cause, which was not traced,
is that every member of the catalog starts at a switch, and may vote only once it has heard three of the other four.

Those probes have leases of 10 s. So at 9cf56f48, `shipped-senders.py` took agents, `probe.py` and Java clients, which have half a second, node by node, back again and through a switch on one trio. None of 22,148 rows was late or lost.

`upgrade-refusals.py`, as an ordinary user, found that a file `release` with no final newline was ignored. The command's last line could also be "Done: 9 of 9 nodes" on twelve. ed3fc468 fixes both, and the script holds at 9cf56f48.

## The rest

| Campaign | Commit | Result |
| --- | --- | --- |
| `left-out-sites.py`, seeds 21 to 23 | 4bb0014b, f505c2b6, 14359799 | 8,500 right windows through 49 faults. A table and a long window over sums must now have all rows of each site that counts, and a left-out site's up to some second. |
| `left-out-sites.py 24 230 1 4 rough long` | 9106f4a2 | 3,181 right windows, and 19 that the model called wrong. A young table had kept a gap, as the guarantees allow, and the site was then left out again. Such windows name the site, but are no longer `partial`. The model now allows that, and this seed was not run again. |
| `left-out-sites.py 25 330 0 4 long mature` | 9106f4a2 | 4,491 right windows. After an outage of nearly twice the retention, in which every node restarted, tables over sums had all rows. |
| `misread-answers.py 1 150` | 4bb0014b | 430 answers, none wrong, through bits that flicker or rot, cut files, a full disk, dead engines and power loss. [A damaged part gets 400](../checks/regressions/history/damaged-part-blames-the-question.md), which 04931cf5 fixes. |
| `compressed-bodies.py` | 4bb0014b, 9cf56f48 | [Many empty gzip files end a node](../checks/regressions/isolation/empty-gzip-members-end-a-node.md), which db1bc2a9 fixes. The first run then ended on a fault of the rig. In the second, 547,349 rows equal their receipts, through kills and 17 costly bodies. |
| `shares-and-parts.py`, seeds 1 and 2 | f505c2b6, a832dfbd | 125 queries equal PostgreSQL's in 1,875 windows. 65 were refused, 37 of them as a join, though most have none: an ordered `OVER` on raw rows needs a key with many values. |
| `paths.py` | f505c2b6 | 66 windows equal a model, with the agent and two kills. |
| `incidents.py` | 964663d7 | Three spells agree with a console's record, after a restart too. |
| `witnesses.py 1 6` | 255be677 | The loss of a single one-off stopped the trio both times, though no sender echoed marks. No disk, or one, never did. |
| `shared-connections.py` | 255be677 | 12,892 windows are right at 18 consoles. A quick one never waited a second for a status. |
| `used-upgrade.py`, from 0.6 | 255be677 | It failed on three tables over sums, since it still wanted a suspended site's rows to be gone. It now demands that site's rows up to some window. All else held. |
| The same, with `early` | 9cf56f48, 9106f4a2 | Both held. In the first, tables by region lacked the returned site's rows, and said so. Since c3114b09 they have them. |
| `shipped-senders.py 2 16` | 2f1b8bca | None of 60,786 rows was late, lost or doubled through 16 faults, with slow disks, floods and a short CPU. |
| `ledger.py 31 200`, with seven kinds of fault | 0ee39883 | Six queries and their standby feeds were right through ten faults, an empty and an old disk among them. |

## Not reached

Upgrades with warm standbys, TLS, shards, real power loss, a table whose plan differs, or over 12 nodes. Questions over packed results. Fences, closes after a lost disk, and stand-ins had no campaign of their own.

# The third check: second faults, the old scripts and the release

A third independent tester (a model) had six cores of a very busy machine, so again no run says anything about deadlines.

## The regression scripts

Most had not run since 0.6. Of 441, 287 ran, on five commits from 98e54fe6 to c5caff59. They include all of `saving`, `late-rows`, `tables`, `results`, `copies`, `catalog` and `connectors`, apart from those in `gate` and `open`, which CI runs.
283 held as they were.

| Script | Outcome |
| --- | --- |
| [`far-inserts-hold-up-near-writers`](../checks/regressions/tables/far-inserts-hold-up-near-writers.md) | **Fails,** twice in two runs, and holds on 0.6. The one writer takes about 6 changes a second to a table whose trio spans continents, where 0.6 took 11. It is listed as open. |
| `restore-reorders-old-query` | 0.7 refuses this upgrade on purpose. The script now demands the refusal, its advice, and the same rows from 0.3 afterwards. It holds. |
| `slow-insert-undoes-a-tenants-delete-by-key` | No verdict. Its reads no longer hold an `INSERT` up. |
| `few-deaths-hold-a-shard` | No verdict. A starved node hung up on the flood that makes shards. |

Besides CI's 26, 128 did not run: 25 of `history`, 24 of `senders`, 23 of `isolation`, 21 of `customers`, 11 of `sites`, 9 of `sql`, 8 of `placer`, 5 of `outputs` and 2 of `access`.

## New campaigns

Fences, closes after a lost disk and stand-ins each need a second fault at the right moment, which drawn faults seldom give. `second-faults.py` aims them, on disks that lose unsynced writes. Its queries wait for every site, so any mark or late row is a failure.

`readers-through-faults.py` has fixed texts. To draw them, [`rig/stacks.py`](../checks/rig/stacks.py) has *layers*, which group by some columns and fold the others, and so give rows of the stream's own shape. Any drawn query can then read one.
A layer over the stream is judged by the receipts, and a reader by the windows that consoles got of its input. Drawn readers have no joins or `LATEST`; only the fixed ones do.

| Campaign | Commit | Right windows | What it met |
| --- | --- | --- | --- |
| `second-faults.py`, seeds 1 to 4 | 98e54fe6, f485a1a6, e92d8136 | 21,698 | 16 partitions that lost every replica, 10 fences, 12 closes and 2 lent seats. After kills and power losses the next window came within 1.6 s, which is before any repair. |
| `readers-through-faults.py 7101 14` | 98e54fe6 | 4,721 | Three levels, through three suspensions, replacements, and five emptied disks |
| `left-out-sites.py`, seeds 51 and 53, `orders stacked` | e92d8136, c5caff59 | 10,020 | 5,148 were drawn readers'. Two suspensions, 23 replacements in the stacks, three emptied disks |
| `left-out-sites.py 52 200 6 5 pairs` | c5caff59 | 3,981 | Six console sites that returned for a moment. **One answer lacked a mark.** |
| `held-input.py`, seeds 1 and 2 | b39823de | 1,900 | Logs at six times `retention_size`, full disks and power loss, while a site was out. At f485a1a6 it shows the loss, in 149 windows. |
| `recovered-twice.py`, keeping each side | e92d8136 | 1,259 | The runbook's steps, with a seat that only one side had lent |
| `live-upgrade.py 41 switch expired site nodes` | 52cd506e | 3,971 | `expired` compares consoles at all sites again. One that was cut off may skip windows past the retention, but none had to. |
| [`slow-clock-is-late-before-its-heads-up`](../checks/regressions/late-rows/slow-clock-is-late-before-its-heads-up.md) | 98e54fe6, f485a1a6 | | 6 of 18 batches were late before the fix, and none after it. |

**The find:** [an answer didn't name a site that its windows had left out](../checks/regressions/history/answer-does-not-name-a-left-out-site.md). 98c17fb2 fixes it. The script showed it in only one run of three, so its holding proves little.

Three first tries failed by faults of the scripts, and the same seeds then held:

- Seed 1 of `second-faults.py` waited for a warning to clear that its own probes cause.
- Seed 3 restored an old disk with no `sync`, and then cut the power. The node refused the torn copy, and said why.
- Seed 53 wanted a new reader's `partial` windows to have a past. They must now have exactly the seconds since it began.

## The last audit

It ran on 8285053a, with fresh seeds and no training. Only 947bf27e changed the product after that, in a warning and a message, and the last row has that too.

| Campaign | Right windows | What it met |
| --- | --- | --- |
| `ledger.py 7171 180`, with seven kinds of fault | 3,978, and 1,255 of standby feeds | 15 faults, among them three old disks and two empty ones; 333 exports |
| `main-job.py`, seed 7179 | 8,960 copies | Six faults. Through a power loss, an emptied disk, two dead twins and a pause, no window was late. |
| `left-out-sites.py 7172 170 12 4 orders stacked` | 5,463 | 2,695 were drawn readers', 900 of them with rows. Two suspensions, 15 replacements in the stacks, two emptied disks, two placers' deaths |
| `left-out-sites.py 7177 120 4 5 pairs` | 2,644 | Four pairs of outages. All 239 answers had their marks, and the find's script held. |
| `early-work.py 7173 100 24 2` | 2,621 | **It exits with 1:** see below. 8 faults, 3,058 late rows |
| `early-work.py 7183 90 24 2` | 2,896 | 8 faults, two of them lost disks |
| `second-faults.py 7178 4` | 1,676 | A fence, a close, and two partitions |
| `shipped-senders.py 7174 8`, `MOODS=calm` | 513 | None of 32,538 rows was late, lost or doubled. |
| `record.py ams damage,damage,wipe`, seed 7180 | 792 | Flipped bits beside 718 late rows, and queries that wait for them |
| `drawn-upgrade.py`, from 0.6, seed 7175 | 10,160 | Panes whose input had expired, and an emptied disk |
| `live-upgrade.py 7176 switch nodes placer edge` | 2,028 | Two placers were killed, and a site was cut off at the commit. `leave_out_after` now works there. |
| `live-upgrade.py 7181 rolling nodes` | 3,421 | There and back, with 13 kills |
| `left-out-sites.py 7185 120 14 4 orders stacked`, at 16ff0a98 | 4,419 | 2,444 were drawn readers'. Two suspensions, 12 replacements in the stacks, an emptied disk |

No window was wrong, repeated or different between consoles, and no acknowledged row was lost. Two things stood still:

- **Seed 7173's last window had not come after 150 s.** It waited under `outage_grace` for one of the probes that die, just as all others had ended. By reading, that is the known wait for a site's only probe. It was not traced.
- **After a switch, queries that read only other queries stopped while a console site was cut off,** and went on when it healed. Their inputs flowed. It showed in seeds 41 and 7176. The likely cause is that such a query can't get a new version while console nodes are silent.

The first try of `record.py` was given the site's name `1`. It takes three letters of a node's name for that, and so counted each export three times.

## Not reached

Deadlines, shards, TLS, a busy site under the shipped senders, `used-upgrade.py`, drawn joins of results, and more than 15 nodes. `pairs` doesn't aim at the case that [the proof leaves open](after-a-loss.md).
