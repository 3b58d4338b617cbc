# The journal

Each file records one decision: the problem, the options tried, their numbers and why one won. Figures here are from the time
of the decision. [Performance](../docs/performance.md) has the current ones, and [experiments/](../experiments) the code of the options that lost.

Where a decision was made again, the newest file comes first, and the earlier one tells how the first design grew.

## Getting data in

| File | Subject |
| --- | --- |
| [client-sending](client-sending.md) | When a client sends a batch, and to which node |
| [agent-vouching](agent-vouching.md) | Gaps and routes after a lost feed, fping's reports, a client's backlog, and odd host names |
| [connectors-0.6](connectors-0.6.md) | Runs of fping that overlap, types that come with a window, and what a spool may call done |
| [kafka-take-over](kafka-take-over.md) | How an agent goes on after one that is lost with its spool, and counts nothing twice |
| [kafka-parcels](kafka-parcels.md) | What replaced that: the group names each batch before it leaves |
| [input-order](input-order.md) | Why `LATEST` goes by a row's own time and place, and how they reach it with no change of plans |
| [covering-read-time](covering-read-time.md) | Why the agent covers only time that it has read, and how one agent owns a group |
| [own-times](own-times.md) | Why a backlog keeps its times, how it travels, and values that can't be read |
| [fping-reports](fping-reports.md) | Why interval reports give no rows, and how the agent runs fping itself |
| [spool-files](spool-files.md) | Checksums in a spool's names, and where a run with a wrong clock goes on |
| [naming-sites](naming-sites.md) | How a sender and its spool know their site |
| [swaps](swaps.md) | A write that holds only if its row is unchanged, in tables that have no leader |
| [feeds](feeds.md) | What the agent makes of other tools' output |
| [pieces](pieces.md) | Large batches in pieces: a heap dump, and stamps that need no second copy |
| [filing](filing.md) | The index in arrays, and where a small batch's time still goes |
| [ticks](ticks.md) | Blocks, ticks and a trio that sleeps; the shape for shards and buckets |
| [moving-buckets](moving-buckets.md) | Adding and retiring trios, and moving sources between them |
| [heirs](heirs.md) | A disk that is lost while a new member copies the history |
| [changing-layout](changing-layout.md) | Moving a seat, and opening a trio, with one node dead |
| [two-machines](two-machines.md) | Counting machines for receipts and seats, and what a trial is |
| [lent-seats](lent-seats.md) | Surviving a second death in a trio: a spare sooner, or an epoch in the catalog |
| [one-round-receipts](one-round-receipts.md) | A receipt after one round of syncs, and why two old disks can't be noticed |
| [ingest-agreement](ingest-agreement.md) | How a trio agrees on a window's batches |
| [overlapping-batches](overlapping-batches.md) | Letting only one of two overlapping batches count |
| [batch-identity](batch-identity.md) | Knowing a request again, whichever columns a node knew |
| [cost-of-the-contract](cost-of-the-contract.md) | What a dead probe that declares no span costs at full size |
| [arrivals](arrivals.md) | Giving late rows one agreed window of arrival, and queries that wait for them |
| [one-offs](one-offs.md) | Requests that cover no time |
| [closing-by-contract](closing-by-contract.md), [closing-by-lease](closing-by-lease.md), [one-short-rule](one-short-rule.md), [closing-on-evidence](closing-on-evidence.md), [window-closing](window-closing.md) | When a site gives up on a silent source |
| [fencing](fencing.md) | Restarting beside a dead member |
| [ingest-log](ingest-log.md) | The log: full disks, a quick start, and work off the loop |
| [site-path](site-path.md) | TCP or datagrams inside a site; false stalls; why not TLS |
| [ingest-cost](ingest-cost.md), [batch-cost](batch-cost.md), [idle-cost](idle-cost.md) | What a batch and an idle node cost |
| [round-cost](round-cost.md) | A tick's length from what rounds and hedges cost; code that the JVM threw away; the heap's first touch |
| [calm-path](calm-path.md) | Two small savings that are not shipped, and how to measure such; huge pages gain next to nothing |
| [whole-nodes](whole-nodes.md) | Where a whole node's CPU goes under the main job, and what the JVM can be made to save |
| [wakings](wakings.md), [console-packets](console-packets.md) | What wakes a node, the fewest packets that it needs, and what consoles add |
| [busy-site](busy-site.md) | Where a restarted core goes, and why a busy site is given longer and refuses later |
| [copied-logs](copied-logs.md) | Telling a moved log from a backup |
| [open-in-ingest](open-in-ingest.md) | The losses, late rows and waits that ingest can't tell from sound runs |
| [saturated-closing](saturated-closing.md) | Telling a saturated site's probes from dead ones and from slow clocks |
| [hedging-storm](hedging-storm.md) | What a storm of hedges costs, and what ends it |
| [heads-ups-at-the-sender](heads-ups-at-the-sender.md) | When a sender asks for time, and when it gives up a batch that is ahead |
| [waiting-line](waiting-line.md) | Paced receipts and a shared queue, neither of which ended that storm |

## Queries

| File | Subject |
| --- | --- |
| [query-engine](query-engine.md) | The operators and their data layout |
| [fixed-times](fixed-times.md) | Conditions on fixed times, and advice that works |
| [mapped-addresses](mapped-addresses.md) | Where `::ffff:a.b.c.d` becomes IPv4 |
| [sql-planning](sql-planning.md) | From SQL to stages |
| [sequences](sequences.md) | Sessions, `LAG` and `ASOF JOIN` with a bounded past; patterns and approximate percentiles |
| [shared-stages](shared-stages.md) | Running similar queries as one |
| [frames](frames.md) | Coding groups by a forecast, dividing without decoding, and a merge that lost |
| [ways-in-and-out](ways-in-and-out.md) | The CPU of each way against 0.6 and its floor, the peers again, and where the targets for a heavy window stand |
| [one-scan](one-scan.md) | One scan of a window for all of a site's stages |
| [paths](paths.md) | Texts cut into rows, and aggregates with OVER |
| [stage-cost](stage-cost.md) | What the stages cost in a cluster, and their roofline |
| [rank-first](rank-first.md) | Three plans for a global ranking |
| [latest-tables](latest-tables.md) | Tables that outlive their queries |
| [lost-shares](lost-shares.md) | A site that loses its share of a table, and no other site's |
| [long-windows](long-windows.md) | Panes as tables; replays from raw history; shares in bounded parts |
| [one-table](one-table.md) | One table for one definition; baselines in place of succession and custody; why no query writes to a log |
| [results-as-input](results-as-input.md) | Queries over queries; where marks are passed on; the end of moves between tables; why baselines stay |
| [what-a-query-depends-on](what-a-query-depends-on.md) | One list of a query's inputs for every guard; readers that keep their meaning |
| [gaps-in-results](gaps-in-results.md) | Windows that a query skipped, as its readers see them |
| [one-writer](one-writer.md) | One member makes a table's changes in turn; versions, and what a client with none can be promised |
| [order-of-changes](order-of-changes.md) | Dating a table's changes through pauses and cuts; deletions; dropped tables |
| [keyed-tables](keyed-tables.md) | Where tables with a primary key live, and how their changes are ordered |
| [table-indexes](table-indexes.md) | Tables that cost only their changes, divided by address |
| [priorities](priorities.md), [query-memory](query-memory.md), [heap-shares](heap-shares.md), [old-pages](old-pages.md) | What gives way when a node runs short |
| [incidents](incidents.md) | The example query `incidents` |

## Replicas and results

| File | Subject |
| --- | --- |
| [frames-and-duplicates](frames-and-duplicates.md) | Removing duplicates, and what a slow replica costs |
| [replica-recovery](replica-recovery.md) | Getting a replica level again |
| [room-ahead](room-ahead.md), [key-ranges](key-ranges.md) | Splitting one key range at a time, by copying its state |
| [crowded-regions](crowded-regions.md) | Keeping a busy region's stages at home, and declaring a peak |
| [busy-console-members](busy-console-members.md) | Keeping replicas off members that serve consoles, and global slices on short paths |
| [retained-frames](retained-frames.md) | Splits and repairs that don't read the log again |
| [fan-in](fan-in.md) | Merging neighbouring trios' frames on the way |
| [stand-ins](stand-ins.md) | When both replicas of a stage die |
| [replacements](replacements.md) | A new text's past, `partial`, and what a regional feed lacks |
| [suspension](suspension.md) | Changing which sites feed a query |
| [routine-outages](routine-outages.md) | Sites that come and go with no new version: epochs, variants and a fencing token |
| [after-a-loss](after-a-loss.md) | Why results came late after a site was left out: a replay in the background, and a hold on idle links |
| [quick-decisions](quick-decisions.md) | The time from a site's loss until every node knows, and why a quicker decision left sound sites out |
| [kept-inputs](kept-inputs.md) | Leaving a site out of a large region: keeping the trios' frames, and building the next history during the wait |
| [sums-in-outages](sums-in-outages.md) | A table over sums keeps a left-out site's rows; why hidden queries were not built, forks stay, and only an operator gives rows up |
| [regional-feeds](regional-feeds.md) | Results while a site is lost, and streams that grow |
| [console-labels](console-labels.md), [console](console.md) | The web console, and what it may claim |
| [one-login-mark](one-login-mark.md) | How a sign-out reaches every tab with no node to ask |
| [neighbours](neighbours.md) | Rows from Kafka once each, and typed results in PostgreSQL |
| [sinks-and-exports](sinks-and-exports.md) | Results to Kafka and PostgreSQL, and rows to files |
| [what-an-export-covers](what-an-export-covers.md) | Which lines are one batch, and when a run over files says `partial` |

## The network

| File | Subject |
| --- | --- |
| [transport-and-coding](transport-and-coding.md) | The transport, and its erasure code |
| [detours](detours.md) | Noticing a cut, and choosing relays |
| [deadlines](deadlines.md) | Which missed deadlines were wrong decisions, and why the others remain |
| [narrow-ways](narrow-ways.md), [stalls-and-queues](stalls-and-queues.md), [fetches](fetches.md), [starting-over](starting-over.md), [catch-up-trains](catch-up-trains.md), [one-controller](one-controller.md), [short-queues](short-queues.md), [narrow-cables](narrow-cables.md), [catch-up](catch-up.md) | Pacing, congestion and catch-up |
| [small-frames](small-frames.md) | Where a window's time goes |
| [single-faults](single-faults.md) | Delay through one fault |
| [real-networks](real-networks.md) | Bad networks, on real processes |

## Control

| File | Subject |
| --- | --- |
| [quarantines](quarantines.md) | Proving that consoles agree from the catalog, and not from silence |
| [catalog](catalog.md) | Agreeing on the catalog |
| [inventory](inventory.md) | Knowing who has the last copy, and holding results for history |
| [restores](restores.md) | Restores that can be run again, and undo nothing |
| [catalog-format](catalog-format.md) | A library for the stored catalog, and none for reports |
| [placer-faults](placer-faults.md) | Why no content of the catalog can end a node: drafts that are taken back, and limits on growth |
| [query-life](query-life.md) | A query's states, pending operations, and passes that run in any order |
| [placement](placement.md) | Where replicas run, and how they move |
| [placer-liveness](placer-liveness.md) | Why a large cluster never finished its splits |
| [joiners](joiners.md) | Why new slices never caught up, what a split costs, and two scenarios that failed |
| [reconciler](reconciler.md), [pacing](pacing.md) | How many moves may run at once, and when |
| [operations](operations.md) | Changing a running cluster |
| [mends](mends.md) | Where a stopped query ends, who gives the windows in doubt, and three failing seeds |
| [function-processes](function-processes.md) | Java functions in child JVMs, what that costs, and when an exit proves something |
| [full-heap-suspects](full-heap-suspects.md) | Finding the query that ends a node by a full heap, without guessing |
| [what-cannot-be-promised](what-cannot-be-promised.md) | Why no design covers a forced override, replicas that disagree, or an unheard revocation |
| [documents-that-disagreed](documents-that-disagreed.md) | What Braid does where the pages of 0.5 differed, or promised less than the brief |

## Cost and scale

| File | Subject |
| --- | --- |
| [overload](overload.md), [background-work](background-work.md) | Who gets a node's cores, and why retries don't multiply |
| [cost](cost.md) | The cost of a row |
| [node-runtime](node-runtime.md) | Threads, the JVM, and what an idle node costs |
| [requests](requests.md) | What a request costs, Netty's transports, timers, and one connection for many sources |
| [cold-start](cold-start.md), [warm-start](warm-start.md) | Starting under full load, and what the JVM's cache should learn |
| [shards](shards.md) | Shards inside a trio, client loops and divided site stages; members that share a machine |
| [early-work](early-work.md) | Folding, guessing and sending ahead, so that the seal only confirms |
| [large-machines](large-machines.md) | Twelve machines of 8 cores: where a heavy window's time went, and why rows were late past the ceiling |
| [growth](growth.md) | What a node pays as a simulated cluster grows to 1,000 |
| [scale](scale.md) | What held on separate machines, and what did not |
| [strained-members](strained-members.md) | A member that is short of CPU leaves the site stage to its mates, and gives up its later stages |
| [limping-senders](limping-senders.md) | A member that limps: which node senders choose, its catching up, and seals beside a slow disk |
| [slow-is-not-dead](slow-is-not-dead.md) | A busy console node's packets, and the work that multiplied when a node was slow |
| [where-the-time-goes](where-the-time-goes.md) | A window's phases on 390 machines, beside the hardware's limit, and what saturates first |
| [at-full-size](at-full-size.md) | 390 and 465 machines through faults, once weak members and lost sites had been worked on |

## Bugs

[bugs/](bugs) has a file for each bug that was found after 0.3: who found it, its cause, the fix, its test and its cost. [upgrade-gate](upgrade-gate.md) tells how the fixes waited for every node, and why 0.5 stops the cluster instead, and [checker-runs](checker-runs.md) lists the outside checker's runs.

## How it was checked

| File | Subject |
| --- | --- |
| [audit-0.3](audit-0.3.md), [audit](audit.md), [audit-0.5](audit-0.5.md) | Every promise, checked from outside, with every run |
| [figures-0.6](figures-0.6.md) | What the fixes since 0.5 cost |
| [slowest-windows](slowest-windows.md) | Where the slowest windows of 180 nodes lose their time, beyond the wait for a dead probe |
| [the-number](the-number.md) | Why the lab's 180 nodes collapsed, and where an everyday node's CPU and memory go |
| [figures-0.7](figures-0.7.md) | 0.7 against 0.6 on a quiet machine, the targets it misses, and what a start costs |
| [figures-0.5](figures-0.5.md), [figures-0.4](figures-0.4.md) | Every run behind the figures of 0.5, with Flink and Kafka beside them; those of older releases |
| [quiet-runs](quiet-runs.md) | Release 0.3 against 0.2 on a quiet machine |
| [machines-audit](machines-audit.md) | Faults and power losses on separate machines, checked from outside, with every run |
| [alert-continuity](alert-continuity.md) | Alerts through restarts, mends and changed settings |
| [tenants](tenants.md) | Where access is decided, how a customer gets only its rows, and what quotas count |
| [rules-as-rows](rules-as-rows.md) | 30,000 rules as one query, and how a changed rule takes effect soon |
| [history](history.md) | Where past results live, and what answers one-off SQL |
| [postgres-port](postgres-port.md) | Transactions, settings and parameter types at the PostgreSQL port |
| [one-off-dialect](one-off-dialect.md) | Translating PostgreSQL's SQL for DuckDB, and comparing the answers |
| [raw-history](raw-history.md) | Raw rows as Parquet at their site, and questions that are divided among sites |
| [answers](answers.md) | How an answer proves what it covers |
| [live-upgrades](live-upgrades.md) | A warm standby beside each node, which takes over node by node or all at once |
| [golden-bytes](golden-bytes.md) | How CI notices that a message, frame or file has changed |
| [upgrade-step](upgrade-step.md) | One step that converts old data and plans every query again, so that nodes know one format |
| [amended-plans](amended-plans.md) | Fixing what a query computes, without changing the windows of stored plans |
| [checking-answers](checking-answers.md) | Comparing one-off answers with receipts, under load and faults |
| [read-checks](read-checks.md) | Giving the SQL engine only the very bytes that were verified |
| [changed-tests-0.8](changed-tests-0.8/second-reading.md), [changed-tests-0.7](changed-tests-0.7.md), [changed-tests](changed-tests.md) | Whether tests that were changed are as strict as before |
| [scripts-0.5](scripts-0.5.md) | Every bug's script on 0.5, and why some did not pass |
| [backed-closes](backed-closes.md) | When a restarted member judges a closed window again |
| [high-water-marks](high-water-marks.md) | Any witness can show that a trio went on from snapshots, with one number and the stub of a receipt |
| [serials](serials.md) | Marks that judge each disk, and witnesses for the table trio |
| [quick-restarts](quick-restarts.md) | A member that restarts within one boot needs only one peer |
| [settled-leads](settled-leads.md) | The suspected losses and wrong answers, and what became of each |
| [pushed-requests](pushed-requests.md) | Remote write, OTLP and Avro in the agent, and how a repeated request counts once |
| [connectors-read-against-their-sources](connectors-read-against-their-sources.md) | What the agent, the sinks and the alert sender assume of other programs |
| [collectors-read-against-their-sources](collectors-read-against-their-sources.md) | What remote write, OTLP, Avro, gzip and traceroutes really promise, and runs with real clients |
| [dashboards](dashboards.md) | Questions up to the present while a query is stale; catalogs and cursors for tools; what a panel costs |
| [late-spells](late-spells.md) | What a console node records of late windows, for `braid incidents` |
| [compressed-bodies](compressed-bodies.md) | Gzip at nodes, and rows with no batch around them |
| [node-time](node-time.md) | A node's time is carried by monotonic clocks, so a wrong time server seals and deletes nothing |
| [audit-0.7](audit-0.7.md) | Early work, left-out sites and the upgrade, checked from outside against an oracle in Python |
| [assumptions](assumptions.md) | The code, read against what it relies on |
| [simulator](simulator.md), [lab](lab.md) | What the two test rigs find and miss |
| [manual](manual.md) | The manual's examples, run as a new user would |
| [baseline](baseline.md) | The commit that speed is compared with |
