# One step at the upgrade

## The problem

Up to 0.6 a node read every earlier format itself, and kept every earlier plan alive. The planner made up to six plans of each text, so that a stored one could be recognized and its tables kept
([amended-plans.md](amended-plans.md)). A stored plan ran until a user replaced it. So the README listed wrong answers that had been fixed a release ago: a `LAG` that 0.5 planned still gave null.

## What it does

`modules/upgrade` runs on a node's directory before the node starts, if the owner's mark has an older format. It first works out every change without writing, and may refuse. Then it writes the new files beside the old,
raises the mark in one write, and renames them. Nodes read one format, and the planner gives one plan.

**All nodes must agree.** They can stop at different catalog versions, and with a vote for the next one. So the conversion is a function of one version's content, keeps its number, and is applied to the vote too.
Every section counts as changed by that version, so a node that is behind takes all of them. Neither the clock nor the node's name may enter.

**No node knows where a stored plan may end.** Consoles may have had windows that no disk has, since results are synced every 10 s. So the step only holds the query, and the placer ends the version just ahead of the present, as for any replacement.
The stored plan therefore still gives the windows up to the restart, those of the outage included.

| Option for the switch | Verdict |
| --- | --- |
| Swap the plan in place | A replay would change windows that consoles have had. |
| Never run a stored plan again, and name the windows that no disk has as a gap | No old fault would outlive the stop. But every query whose plan differs by a byte would lose the outage's windows, though most such plans are right. |
| A pass of the placer that replaces such queries in its own time | The stored plan would give wrong windows for up to two more minutes, and for good if the replacement were called off. |
| Stop and mend | Consoles and sinks would see a stop. |
| **A handover that can't be called off** | Chosen. It is a renewal of the version as if that had always had the new plan, so the look-back and the choice of baselines need no new code. If it can't begin within two minutes, the query stops with the reason. |

These were weighed by reading, and only the last was built.

## Tables

Each stored table first gets the id of the rows that it really holds. If the new plan wants that id, the table goes on. Otherwise:

| Its input | The table |
| --- | --- |
| Is kept | Is built again from its first window. |
| Has expired, and it has checkpoints of the same shape | Goes on from those, with every site in `tables_lack_sites`. It may well lack rows: those that 0.4's filter hid, or late ones that 0.5 dropped. |
| Has expired, and it has shares under a filter of 0.3 | Keeps its stored plan, which is right and needs no code of its own. |
| Anything else | The step refuses, with the query's name. |

I first meant to adopt a table of 0.5 with no mark, as the delivered past. That needs a proof that the two definitions differ only by a fix, which needs the old planner. Counting filters would have been a guess.
Readers of a younger table of the same definition get the oldest.

A table that late rows can't reach was at first let through, by the step and by restores, and went on lacking them with no mark. Now one check refuses it in every script and restore, and the step stops its query.
Refusing the whole upgrade for it would have kept every other query down too.

## What can't be rebuilt

| Stored | Two histories | So |
| --- | --- | --- |
| 0.5's one mark for expiry and for a cut by `retention_size`, which 0.6 took over | Rows expired everywhere, or one site was cut | The mark excuses nothing, unless it lies just where 0.6 itself put it. A question over that time is refused with the bound to add. This takes back [an earlier fix](../checks/regressions/history/upgrade-takes-expiry-for-a-gap.md), which had traded a refusal for a wrong sum. |
| Late rows of 0.4, with no time of arrival | They came within a query's lateness, or after it | A query that waits can't start before the upgrade. Counting them all, or none, would each be wrong for one history. |
| A raw file of 0.5, and a column that was added later | The rows had that field, or not | A question that reads the column there is refused, with the bound to add. A tester had seen members answer differently, since a file that is written again from the log has the field. A replay does not say which columns it reads, so its batches say which they lack, and a query that decodes one of those stops. So does one that gets late rows from such a file, whatever it reads. |
| Two overlapping batches of 0.2 | A resend that differs, or other rows | The step refuses until they have expired. Neither can be dropped, since both may have a receipt. |

## What nodes still know

- Late batches of 0.4 get their notices after the start (`FormerLateBatches`). That takes the trio's agreement, so no step on one disk can do it.
- Batches and raw files stay as they were written, since rewriting a day's log would take as long as the outage may not. So `Label.Era` stays, and the digests by which a resend finds a batch of 0.3 or 0.4.
- `Planner.planStored` stays, since backups have old texts too. So do the reader of 0.4's shares, and `hasFinalSums` for the last windows of a stored plan.
- A directory that went from 0.4 to 0.6 no longer says when that was. A query that waits can start before then, and counts 0.4's late rows as having come at that upgrade.

## Checks

`UpgradeTest` takes every recording through the step, and kills it after each write. `ReleasedDataTest` and `UpgradedTablesTest` run nodes on the result. `a19d894f-faults.zip` has plans that 0.5 really made.

`checks/released-data/under-load.py` upgraded six real nodes from 0.6 while six probes sent 4,800 rows a second. One was killed before the mark, and one between the mark and the renames.
The nodes were away for 19 s, both kills included. All 122 windows of four queries equalled the receipts at three nodes, and none that a console had had changed.
From 0.5, where the table over sums got a new version, the same run had 121 right windows of each query.

`checks/campaigns/used-upgrade.py`, with nine nodes of 0.6 and expired input, found a fault of mine. A query that still counted a suspended site, for its table's sake, stayed held after the upgrade and would have stopped:
I had passed its handover on as an ordinary renewal, which is refused if it would change no site. `UpgradedTablesTest` now has that case.
