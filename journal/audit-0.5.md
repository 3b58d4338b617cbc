# An audit of what 0.5 changed

An independent tester (a model), which wrote none of the code, checked the changes since 0.4 on real processes, on one busy machine. The scripts, reports and
[leads](../checks/leads/arrivals.md) are in `checks/`.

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

## Tenants, pieces, raw rows and trios

A second tester (a model), which also wrote none of the code, checked what changed after d5562f62. It extended the record with batches of 0.3 to 2 MB (plain, relayed, one-off and rival), questions about raw rows that are compared with
the receipts, rivals on either side of a move's time, waves of load that start client loops, and models of `LAG`, `ASOF JOIN` and `SESSION`. In most runs the table writers gave up after 1 s and tried again.

| Commit | Seed | Nodes, and what was added | Faults | Batches | Late rows | Windows | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fb571a02 | 1 | 3; large, raw | 7: old and empty disks, power cuts, a pause, a cut | 10,679 | 7,210 | 1,908 | An answer lacked 406 late rows |
| 836145ff | 2 | 3; large, raw | 11: full disks, three empty ones in turn, damaged files, power cuts, pauses | 20,710 | 15,233 | 4,007 | Held |
| 836145ff | 3 | 6 at 2 sites; large, raw with no retention | 7: a site cut off, paused and without power; old, empty and damaged disks | 20,852 | 21,056 | 2,063 | One node couldn't fetch a large part |
| 2c309b25 | 3 | The same | The same | 21,008 | 18,179 | 2,044 | Held |
| f6369cc1 | 5 | 3; new SQL | 8 | 10,721 | 1,540 | 3,578 | Held |
| f6369cc1 | 4, 7 | 3; waves | 9 each, mostly pauses | 25,978 | 3,946 | 4,806 | Held, but the nodes had too little CPU to keep client loops |
| 4e20d841 | 10 | 3; waves of up to 3.4 million rows a second, 192 million in all | The same, with two client loops in each node | 13,144 | 1,926 | 2,448 | Held |
| f6369cc1 | 8 | 6; a trio retired, large, raw | A pause across the move, an empty disk while seats move, a power cut | 9,586 | 10,504 | 1,774 | Held |
| f6369cc1 | 9 | 6; a trio added, new SQL | All without power 1 s before the move, the new trio cut off, an old disk | 11,310 | 1,712 | 3,718 | Held |
| 4e20d841 | 6 | 6; a trio added, retired and added, raw | 6, of which one at each move | 42,161 | 7,663 | 9,108 | Held |
| 4cee588a | 11 | 4; large, raw | 4, in which a seat was twice lent and given back | 23,045 | 20,879 | 4,741 | Held |
| 4d4d113b | 12 | 3; large, raw, new SQL | A pause, an empty disk, all without power, a cut | 5,575 | 3,350 | 1,535 | Held |

The late rows are those of backlogs. No sound probe had one.

The tester's own mistakes, each mended before its seed was run again:

- Seed 4: the shell that started the run ended while a node was paused, so the kernel hung the node up. Start runs with `setsid`. That may also be what ended the first tester's paused nodes.
- Seed 5: the model began a session's later pieces at the cut. They begin at their first row.
- Seed 6: the checker wanted rows whose second had not begun, and a second move within 150 s, where a bucket stays for 5 minutes.
- Seed 1, not repeated: its one-offs had an unknown field and lacked a column, which is rightly refused as a misspelling.

| Promise | How | Outcome |
| --- | --- | --- |
| A tenant sees nothing of another's | `tenants.py`: 871 requests to every call, by token, cookie, events and `psql`, through replacements and a restore | Broken, and fixed: one-off SQL filtered all of a query's past by its newest tenant column |
| A tenant changes nothing of another's | The same | Broken, and fixed: two tenants that inserted one key at two nodes both got 200, 30 times of 30 |
| No tenant can slow another | The same | Broken, and fixed: eight questions at once took 49 s of a quota of 10, and a `DELETE` with a long `LIKE` held up an admin's changes for 19 s |
| | `many-rules.py`: 10,000 rules of one customer, all met | Held, at about 0.4 s a window. With heaps of 384 MB, no optimising compiler and shared cores, all customers' alerts fell 15 s behind. |
| A token is limited to its streams | POST and WebSocket | Held. It can list the other streams' columns. |
| An answer has every raw row that had its receipt | The record: over 550 answers with 6 million rows | Broken, and fixed: late rows at a site that had stopped sealing were silently missing |
| Raw rows outlive the log | `expiry.py`: three empty disks, and a retired trio whose nodes were removed | Held |
| A damaged file is fetched again | A bit flipped while the node runs | Broken: `damaged-parquet-is-believed` is fixed, and `rot-in-older-parquet-is-believed` is open |
| A trio may send 256 MiB | `large-part.py`: 30 MB over a round trip of 80 ms | 23 to 33 s, and 16 to 21 s once chunks were fetched side by side. At that rate the time limit comes first. |
| New SQL is right or refused | 26 queries at the edges, by `braid run` | Broken, and fixed: a `LAG` in the order of a grouped `DATE_TRUNC` was always null |
| A Kafka record's rows count once, and reach typed tables once | `outputs/topic-to-tables.py`: 433,170 rows, aborted transactions, and 24 kills or pauses of agent, sink, broker, database and nodes | Held |

## Shards, seats, panes and mends

A third tester (a model), which wrote none of the code either, checked what changed after 8a5bbcf3. The machine's load was three to five times its cores, so times say little.
`SHARDED=1` now runs any script on trios with shards. Two of the findings came from reading the code for what its tests leave out, and three from drawn faults and operations.

| Commit | Seed | Nodes, and what was added | Faults | Batches | Late rows | Windows | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9ba9a9cf | 1 | 3; shards, raw | 8: power cuts around the moves, old and empty disks, a restart with one core | 14,636 | 2,892 | 2,752 | Held |
| 9ba9a9cf | 2 | 3; long windows, replaced and started in the past | 6 | 9,633 | 1,453 | 3,572 | Held |
| a0e79da3 | 3 | 4; shards, large, raw, long | 10, and two replacements: 45 s unplugged, full, empty and damaged disks | 23,395 | 19,187 | 10,296 | Held, but one recovery took 80 s |
| 9ba9a9cf | 5 | 6 at 2 sites; shards, raw | 9, seven of them while a seat was lent to the other site | 52,210 | 9,526 | 5,238 | Held |
| e7c481ce | 6 | 6; long, new SQL. It was meant to have 18 trios, [but the script gave it two](#the-release). | 9 | 25,800 | 3,604 | 6,843 | Held |
| 3c6e5443 | 7 | 3; shards, waves of up to 3.4 million rows a second, 177 million in all | 11 brief ones | 11,753 | 2,139 | 2,016 | Held |
| 3c6e5443 | 8 | 4; shards, large, long | Five replacements, each with a power cut at once | 20,434 | 21,768 | 7,344 | Held |
| c84023b6 | 9 | 3; shards, raw, long | 6 | 12,873 | 1,998 | 4,443 | Held |

| Promise | How | Outcome |
| --- | --- | --- |
| Shards change no receipt, resend, contest, one-off, export, table or raw row | The record | Held |
| Nor any fence, lost disk, release or recovered catalog | 15 earlier scripts with `SHARDED=1` | Held |
| One fault makes no sound probe late | The record; `probes.py`, `refusals.py` | Held |
| Fewer than half of the sources hold a window only for `grace` | Five deaths of 21 | Broken, and fixed: `few-deaths-hold-a-shard` |
| A lent seat changes no token, export or order, and the runbook ends it | `sites/guest.py` | Held |
| A long window is exact as its panes drop out, and outlives its input | `panes.py 1 420`: 8,151 windows through empty disks, suspensions and replacements | Held |
| A start in raw history gives what it would have given live | `past.py 1 6`, with shards: 5,180 windows | Held. Its `LATEST` was refused. |
| Combined frames change no result | `many-sites.py 1 300` | Held |
| A mend changes no window and skips none | `mends.py`, seeds 1 and 2: 16 rounds of four queries | Broken in one round: `mend-after-uneven-failure` |
| 0.4's data and catalog open whole | `main-job.py` with `upgrade`: 14,444 windows; `catalog/upgrade.py` | Held, but for the next line |
| After a late resume a table lacks only what the site saved meanwhile | `catalog/upgrade.py`, also with no upgrade; `operations.py` | Broken, and fixed: `region-loses-rows-from-before-suspension`. A region that 0.4 suspended still loses those rows, so `catalog/upgrade.py` fails at c84023b6. |
| A damaged file is fetched again | Ten kinds of damage | Broken, and fixed: `emptied-parquet-fails-every-question` |
| A question fails only if no member can answer | The record | Broken: `one-full-disk-refuses-questions` |
| Other engines read the files | pyarrow 25, on five files of raw rows | Held |

Every other campaign ran once, briefly, and held: `exports`, `trio`, `disks full`, `one-disk fence`, `cuts` and `customers-and-history`, and `ledger` and `changes` once [their models](changed-tests.md#two-campaigns-models-of-04) were those of 0.5.

The tester's own mistakes, each mended before the same seed was run again:

- Seed 3 failed three times: on a mistyped episode, on probes that took a replaced node's 421 as final and left gaps, and on a disk that could not yet be unmounted.
- `panes.py` first used a reserved word, and then judged windows newer than its receipts. It and `past.py` gave a new query input from before its first window.
- `guest.py` first got no loan, after the placer itself had died on a busy machine. It then wanted a suspension that is refused without a loan too.
- The files of the slow recovery were deleted with those of the clean runs, before anyone had read its time.

## The release

A fourth tester (a model), which wrote none of the code, [listed the promises](../checks/promises.md), ran what the others had left out, and repeated a spread of it on 5126a26f. One fix came after that, to TLS handshakes, and no run has it.
It found no wrong window, lost row or double count, by these runs or by reading some of the changes since a19d894f. Three runs failed other checks, and their causes below are likely but not proven. It had less time than planned, and the machine's load was up to five times its cores.

| Commit | Campaign and seed | What was added | Faults | Batches | Windows | Outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 2c9cfa3a | `record` 101 | Shards, raw | 9, with the loss of TCP alone and of datagrams alone | 17,271 | 3,094 | Held |
| 2c9cfa3a | `record` 102 | Two sites, raw, new SQL | 8, five of them cuts during replacements | 36,574 | 6,037 | Held. The slowest change took 42 s, with its retries. |
| 2c9cfa3a | `packed` 103 | 52 minutes across midnight, three tenants, 1,577 answers | 48: 21 old or empty disks, full ones, damaged files | | 25,648 | Held |
| 041a4523 | `large-tables` 104 | 400,000 routes in up to three slices. The table with a primary key stayed in one. | 8 | | 4,752 | Held |
| 041a4523 | `record` 106 | Two sites, counts in tables, waves of up to 5.2 million rows a second, 291 million in all | 10 | 28,263 | 4,582 | Exact, but it failed on six late batches; see below |
| 041a4523 | `record` 108 | Seven shards, counts in tables | 7 | 16,023 | 4,139 | Held |
| 041a4523 | `third-site --drained` | | 4 crashes | | | Held, with windows of 0.3 s at most |
| 041a4523 | `operations` 107 | 420 s | Drawn | | | Held |
| 041a4523 | `releases` | From 0.4 | A power cut, three empty disks | 1,742 | 1,827 | Held |
| 5126a26f | `releases` | From 0.1, 0.2, 0.3 and 0.4, each by itself | The same | 8,299 | 9,120 | Held |
| 5126a26f | `record` 105 | Buckets moved off a hot trio and back, counts in tables | 6, with a power cut at each move | 13,095 | 4,080 | Held |
| 5126a26f | `record` 109 | Two sites, large, raw, new SQL | 8 | 27,884 | 5,079 | Exact, but it failed on two checks; see below |
| 5126a26f | `record` 110 | 18 trios, long, new SQL | 7 | 20,870 | 5,129 | Held |
| 5126a26f | `record` 112 | Seven shards, large | 6, with a restart on a heap of 400 MB | 20,676 | 3,852 | Exact, but it failed on two checks; see below |
| 5126a26f | `large-tables` 111 | | 4 | | 2,932 | Held |
| 5126a26f | `third-site` | | 4 crashes | | | Held |

**Seed 106.** All six probes that send once a second had one late batch, at both sites. Each of those batches ended in the same millisecond and spanned 1.5 s, and had its receipt within 170 ms.
So the tester's own process had stood still, and the probes had not kept to once a second, as the promise requires. The checker doesn't excuse that. It was not changed, and the run was not repeated.

**Seed 109: a 409 is not always final.** Two of 1,540 contests had no winner, as did one in seed 106, which [the manual allows](../docs/http.md). One batch got 409 from two members, with its own `from` as `covered_until`.
Sent again later with its rows reversed, it was saved as late, so raw history had three rows that the earlier export lacked. Nodes that were started on copies of the disks export only that batch of its source, and one for each of
636 contested sources at that site. So at most one counted. The resend opened a new dispute, probably because the other order makes it a new batch once all rivals have lost. No script reproduces this.

**Seed 112: a slow return.** The member with seven shards, one core and 400 MB was not ready 90 s after it lost its disk, and all consoles flowed again after 107 s. The machine's load rose from 60 to 140 meanwhile, so the cause is not known.
Two members' exports also differed from the first one's. The one pair of lines that was printed differs only in `arrived`, a window beyond the export's range that was being sealed at about that time.
So the checker probably compared exports from before and after that seal. Neither run was repeated, and neither check was changed.

**A disk with no byte left** makes its node answer questions with 503, "can't read its history", where a nearly full one refers them to another node. No answer was wrong.

**The tenants' races were weaker than meant.** Large racing changes mostly all got 429, as the manual allows. The shared table reached its quota part of the way through, which ended the contests for keys.

The tester's own mistakes:

- `record.py` had not saved its list of trios before starting the nodes, since the rigs were merged. Seed 105 therefore first ran with one trio. As committed, the third tester's run with `TRIOS=9` can have had only one at each site. Seed 110 makes up for it.
- `releases.py` first exported a stream that doesn't exist, and so failed for 0.1 to 0.3 at 041a4523. Their windows, resends and answers were right.
- `large-tables.py` first had one site, where no stage can be sliced, and asked for a sealed export of an open window. Seed 104 was then run again.
- One start of `third-site.py` found no script.

## Not run

Lasting overload beyond a trio's capacity; the deadline of stand-ins; panes over days of real input; two or three full disks with large batches; a tenant's page in a browser; wrong clocks under the record;
the earlier scripts in `clients`, `operator`, `overlay` and the rest of `gateway`. The agent's shared connection was run only by its author.

At 5126a26f: heavy load, packed results, tenants, suspensions and mends. The fourth tester left the regression scripts to CI.
