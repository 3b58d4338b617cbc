# An audit of what 0.5 changed

An independent tester (a model), which wrote none of the code, checked the changes since 0.4 on real processes, on one busy machine. The scripts, reports and
[leads](../experiments/findings/arrivals/leads.md) are in `experiments/findings/arrivals`.

`record.py` runs probes of five habits (one of them on shared WebSockets), backlogs, hedged copies, rival batches, one-offs and table writers. Its nodes have file systems of their own, which lose
what was not synced. It keeps every answer and window, and checks them with a model that shares no code with Braid. The load is light: about 100 batches a second at each site.

## Runs of the record

| Commit | Nodes | Faults | Batches | Late rows | Contests | Windows | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c8b0e777 | 3 | Power cut, pause, cut from senders | 5,076 | 646 | 265 | 817 | Held. The checker wrongly wanted arrivals from beyond the export's range. |
| c8b0e777 | 3 | 14: old and empty disks, power cuts of one and all, pauses, cuts of four kinds | 16,215 | 2,470 | 883 | 3,744 | Three late batches of sound probes |
| 992d4873 | 9, at 3 sites | 8: sites cut off, paused and without power, old and empty disks, all without power | 25,705 | 5,176 | 1,858 | 2,544 | Held |
| 7ad74fd9 | 3 | 10 brief ones, of up to 3 s | 12,101 | 1,997 | 630 | 2,106 | Held |
| 509371e9 | 3 | 6: old and empty disks, all without power, cuts, a pause | 9,064 | 1,213 | 487 | 1,703 | Held |

Queries were created and replaced, and a column was added, during those faults. Four more runs say nothing. One had a mistyped argument. In two the rig restored an old disk without syncing it, and then cut the power,
so the node refused its empty `owner` file. In one, something outside the test ended the paused nodes. Those three were repeated with the same seeds.

## Promises

| Promise | How | Outcome |
| --- | --- | --- |
| An acknowledged batch is not lost, counts once, and is exported alike by every member | The record | Held |
| Of rival batches at most one counts, and a refusal saves nothing | The record | Held. Each contest had exactly one winner. |
| A resend gets the same receipt | The record, and 11 shapes of field across `ADD COLUMN` | Held, but for `resend-with-unfit-value-is-refused` |
| A request counts once across an upgrade | 35 requests saved by 0.4 | Held, but for `resend-across-upgrade-counts-twice` |
| A batch that is sent again gets its receipt in the end | Batches of 12 to 30 MB | Broken, and fixed: `large-late-batch-never-arrives` |
| One fault makes no sound probe late | The record | Broken, and fixed: `kept-connection-late-after-cut` |
| A WebSocket's message is treated as a POST | The record; roles, revocation, expiry, fragments, sizes, 20,000 at once | Held |
| Late rows arrive by their receipt, and count by the allowed lateness | The record | Held |
| `braid run` agrees with the cluster | The record; six queries through a suspension, from one export and from two | Held |
| Queries with the same `LATEST` see the same table | The record; after expiry; after three empty disks in turn; after an upgrade | Held for equal latenesses. Otherwise `waiting-query-gets-empty-table` |
| A change counts from its `from_window`, and sees those before it | The record; 1,368 contending changes and 807 reads through a cut, a pause and a clock that was 30 s off either way | Held |
| A table can be loaded, backed up and restored | A restore into a new cluster; 12 MB at 100 Mbit/s | Broken for large changes: `large-table-load-never-lands` |
| A replacement keeps its past | The record, with changing latenesses | Held |
| An answer from history never silently lacks a window | About 1,200 answers through a cut, restarts, and old and empty disks | Fixed beyond 15 s: `cut-off-node-answers-without-newest` |
| A replacement keeps the history | Four changes of type | Broken, and fixed: `retyped-column-breaks-history` |
| PostgreSQL's port needs a valid read token, and only reads | `psql` | Held |

Each script passes with `--control`. All eight were run again at 509371e9.

## Earlier bugs

At c8b0e777, 72 of 75 scripts of earlier bugs held: all of `ingest`, `replicas` and `sql`, the rest of `held` and `history`, and seven of `gateway`. K7 and K10 are open. The outdated `full-disks-never-recover` failed,
and its mended copy held at 7ad74fd9, as did three more mended copies and both scripts in `closing`.

## Not run

Heavy load; a site with several trios; the Java client's and the agent's shared connection; large tables in several slices; history that has been packed as Parquet; the earlier scripts in `clients`, `operator`, `overlay` and the rest of `gateway`.
