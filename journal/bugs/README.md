# Bugs, by the invariant that they broke

Each name leads to its note here. A script shows the bug on real processes; see [regressions](../../checks/regressions/README.md). [Invariants](../../docs/internals/invariants.md) says which classes keep each rule.
The grouping is model-labelled, from the names. Add a new bug to its list.

## A receipt means that two machines have the batch

- [bad-sector-crash-loop](bad-sector-crash-loop.md)
- [dead-console-site-keeps-its-replica](dead-console-site-keeps-its-replica.md)
- [full-disk-dies-when-shards-come](full-disk-dies-when-shards-come.md) ([script](../../checks/regressions/saving/full-disk-dies-when-shards-come.md))
- [full-disks-never-recover](full-disks-never-recover.md) ([script](../../checks/regressions/saving/full-disks-never-recover.md))
- full-disks-refuse-shorter-retention ([script](../../checks/regressions/saving/full-disks-refuse-shorter-retention.md))
- [known-n1-snapshots-lose-a-one-off](known-n1-snapshots-lose-a-one-off.md) ([script](../../checks/regressions/saving/known-n1-snapshots-lose-a-one-off.md))
- [known-n2-table-trio-goes-back](known-n2-table-trio-goes-back.md) ([script](../../checks/regressions/saving/known-n2-table-trio-goes-back.md))
- [query-keeps-a-row-that-its-table-lost](query-keeps-a-row-that-its-table-lost.md)
- [marks-outgrow-the-header-limit](marks-outgrow-the-header-limit.md) ([script](../../checks/regressions/saving/marks-outgrow-the-header-limit.md))
- [known-n28-restart-soon-after-a-power-loss](known-n28-restart-soon-after-a-power-loss.md) ([script](../../checks/regressions/saving/known-n28-restart-soon-after-a-power-loss.md))
- [site-with-two-trios-lends-no-seat](site-with-two-trios-lends-no-seat.md) ([script](../../checks/regressions/saving/site-with-two-trios-lends-no-seat.md))
- [stuck-fence-borrows-a-busy-node](stuck-fence-borrows-a-busy-node.md) ([script](../../checks/regressions/saving/stuck-fence-borrows-a-busy-node.md))
- [hung-disk-unnoticed](hung-disk-unnoticed.md)
- [lent-seat-puts-both-copies-on-one-machine](lent-seat-puts-both-copies-on-one-machine.md) ([script](../../checks/regressions/saving/lent-seat-puts-both-copies-on-one-machine.md))
- [lost-and-found-in-a-log](lost-and-found-in-a-log.md)
- [read-only-transaction-deletes](read-only-transaction-deletes.md) ([script](../../checks/regressions/tables/read-only-transaction-deletes.md))
- [receiver-allows-windows-that-then-grow](receiver-allows-windows-that-then-grow.md)
- [slow-sync-holds-up-batches](slow-sync-holds-up-batches.md)
- [table-trio-shares-a-machine](table-trio-shares-a-machine.md) ([script](../../checks/regressions/saving/table-trio-shares-a-machine.md))

## An old or empty disk neither votes nor answers, and a loss is never silent

- [backfill-lost-during-refill](backfill-lost-during-refill.md)
- [cold-backups-pass-for-a-move](cold-backups-pass-for-a-move.md) ([script](../../checks/regressions/saving/cold-backups-pass-for-a-move.md))
- [damaged-successor-skips-a-peer](damaged-successor-skips-a-peer.md)
- [known-n1-two-old-disks](known-n1-two-old-disks.md) ([script](../../checks/regressions/saving/known-n1-two-old-disks.md))
- [known-n2-second-disk-lost](known-n2-second-disk-lost.md) ([script](../../checks/regressions/saving/known-n2-second-disk-lost.md))
- [logs-restored-in-place-pass-for-current](logs-restored-in-place-pass-for-current.md) ([script](../../checks/regressions/saving/logs-restored-in-place-pass-for-current.md))
- [lost-disks-invent-empty-windows](lost-disks-invent-empty-windows.md)
- [merging-with-nobody](merging-with-nobody.md)
- [old-disk-gives-on-time-receipt](old-disk-gives-on-time-receipt.md)
- [old-disk-ousts-acknowledged](old-disk-ousts-acknowledged.md)
- [old-disk-with-old-fence](old-disk-with-old-fence.md)
- [one-site-forgets-its-seal-mark](one-site-forgets-its-seal-mark.md) ([script](../../checks/regressions/saving/one-site-forgets-its-seal-mark.md))
- replaced-member-ousts-acknowledged ([script](../../checks/regressions/saving/replaced-member-ousts-acknowledged.md))
- [restore-in-place-hides-behind-new-segment](restore-in-place-hides-behind-new-segment.md) ([script](../../checks/regressions/saving/restore-in-place-hides-behind-new-segment.md))
- [second-disk-lost-during-refill](second-disk-lost-during-refill.md)
- snapshots-of-one-site-hide-a-loss ([script](../../checks/regressions/saving/snapshots-of-one-site-hide-a-loss.md))
- [snapshots-pass-for-a-power-cut](snapshots-pass-for-a-power-cut.md)
- [snapshots-start-before-the-catalog](snapshots-start-before-the-catalog.md) ([script](../../checks/regressions/saving/snapshots-start-before-the-catalog.md))
- [swapped-machine-wakes](swapped-machine-wakes.md)
- [symlinked-log-starts-empty](symlinked-log-starts-empty.md)
- [two-addresses-never-condemn](two-addresses-never-condemn.md)
- [two-old-disks-pass-for-current](two-old-disks-pass-for-current.md)
- [unfinished-refill-counts-as-done](unfinished-refill-counts-as-done.md) ([script](../../checks/regressions/copies/unfinished-refill-counts-as-done.md))
- [young-trio-stops-for-one-disk](young-trio-stops-for-one-disk.md)

## A batch counts once, and a refusal binds the trio

- [bad-row-refuses-a-one-off](bad-row-refuses-a-one-off.md)
- [checksum-twin-is-lost](checksum-twin-is-lost.md)
- [export-has-refused-batch](export-has-refused-batch.md) ([script](../../checks/regressions/saving/export-has-refused-batch.md))
- [export-line-counts-again](export-line-counts-again.md) ([script](../../checks/regressions/saving/export-line-counts-again.md))
- [former-member-trusts-a-stale-no](former-member-trusts-a-stale-no.md) ([script](../../checks/regressions/copies/former-member-trusts-a-stale-no.md))
- [forwarded-422-is-saved](forwarded-422-is-saved.md)
- [hedged-batch-gets-422-and-is-saved](hedged-batch-gets-422-and-is-saved.md) ([script](../../checks/regressions/saving/hedged-batch-gets-422-and-is-saved.md))
- [held-up-hedge-is-saved-after-a-422](held-up-hedge-is-saved-after-a-422.md)
- [key-forgotten-in-an-outage](key-forgotten-in-an-outage.md)
- [keyed-one-offs-never-saved](keyed-one-offs-never-saved.md) ([script](../../checks/regressions/saving/keyed-one-offs-never-saved.md))
- [new-site-one-off-422](new-site-one-off-422.md)
- [old-batch-gets-422-and-is-saved](old-batch-gets-422-and-is-saved.md) ([script](../../checks/regressions/saving/old-batch-gets-422-and-is-saved.md))
- [one-batch-refused-by-all](one-batch-refused-by-all.md) ([script](../../checks/regressions/saving/one-batch-refused-by-all.md))
- [one-lagging-node-refuses-a-good-batch](one-lagging-node-refuses-a-good-batch.md)
- [one-off-at-a-node-that-hears-late](one-off-at-a-node-that-hears-late.md)
- [one-off-reordered-counts-twice](one-off-reordered-counts-twice.md)
- [one-offs-forwarded-to-dead-member](one-offs-forwarded-to-dead-member.md) ([script](../../checks/regressions/saving/one-offs-forwarded-to-dead-member.md))
- [overlaps-that-0.2-saved](overlaps-that-0.2-saved.md)
- [refused-probe-loses-a-tie](refused-probe-loses-a-tie.md)
- [relayed-rows-late-with-two-trios](relayed-rows-late-with-two-trios.md)
- [replace-then-suspend](replace-then-suspend.md)
- resend-with-unfit-value-is-refused ([script](../../checks/regressions/saving/resend-with-unfit-value-is-refused.md))
- [row-with-no-time-and-a-further-field](row-with-no-time-and-a-further-field.md) ([script](../../checks/regressions/senders/row-with-no-time-and-a-further-field.md))

## Only a source's own silence counts against it

- [tls-handshakes-make-probes-late](tls-handshakes-make-probes-late.md) ([script](../../checks/regressions/late-rows/tls-handshakes-make-probes-late.md))
- [behind-at-a-busy-site-is-late](behind-at-a-busy-site-is-late.md)
- [burst-of-relayed-probes-is-late](burst-of-relayed-probes-is-late.md)
- [dead-target-listed-twice-counts-once](dead-target-listed-twice-counts-once.md)
- [dead-uploads-shut-the-site](dead-uploads-shut-the-site.md) ([script](../../checks/regressions/saving/dead-uploads-shut-the-site.md))
- [declared-probe-moves-to-frozen-outsider](declared-probe-moves-to-frozen-outsider.md) ([script](../../checks/regressions/late-rows/declared-probe-moves-to-frozen-outsider.md))
- [first-to-give-up-forgets-its-evidence](first-to-give-up-forgets-its-evidence.md)
- [following-ingest-list-is-late](following-ingest-list-is-late.md) ([script](../../checks/regressions/late-rows/following-ingest-list-is-late.md))
- [forwarder-retries-frozen-member](forwarder-retries-frozen-member.md)
- [frozen-sender-behind-a-narrow-link](frozen-sender-behind-a-narrow-link.md)
- [future-query-makes-new-site-late](future-query-makes-new-site-late.md) ([script](../../checks/regressions/sites/future-query-makes-new-site-late.md))
- heads-up-buys-time ([script](../../checks/regressions/late-rows/heads-up-buys-time.md))
- [held-agents-behind-nginx](held-agents-behind-nginx.md) ([script](../../checks/regressions/late-rows/held-agents-behind-nginx.md))
- [idle-member-keeps-slow-clocks](idle-member-keeps-slow-clocks.md)
- kept-connection-late-after-cut ([script](../../checks/regressions/late-rows/kept-connection-late-after-cut.md))
- [known-k7-forwarded-probes](known-k7-forwarded-probes.md)
- [known-k8-saturated-site](known-k8-saturated-site.md)
- known-n18-cut-path-makes-a-probe-late ([script](../../checks/regressions/late-rows/known-n18-cut-path-makes-a-probe-late.md); open, for [these reasons](../closing-by-contract.md#what-stays-open))
- [last-resort-makes-live-probes-late](last-resort-makes-live-probes-late.md)
- [late-rows-end-an-outage](late-rows-end-an-outage.md) ([script](../../checks/regressions/late-rows/late-rows-end-an-outage.md))
- [long-failover-grace-gives-up-on-a-returning-probe](long-failover-grace-gives-up-on-a-returning-probe.md) ([script](../../checks/regressions/late-rows/long-failover-grace-gives-up-on-a-returning-probe.md))
- [long-grace-of-one-stream-hides-an-outage](long-grace-of-one-stream-hides-an-outage.md) ([script](../../checks/regressions/late-rows/long-grace-of-one-stream-hides-an-outage.md))
- [lost-replies-make-probes-late](lost-replies-make-probes-late.md) ([script](../../checks/regressions/saving/lost-replies-make-probes-late.md))
- [one-off-resets-failover-time](one-off-resets-failover-time.md)
- [output-error-exits-zero](output-error-exits-zero.md)
- [overtaken-batch-revives-a-finished-source](overtaken-batch-revives-a-finished-source.md)
- [pipelined-insert-undoes-a-later-one](pipelined-insert-undoes-a-later-one.md) ([script](../../checks/regressions/tables/pipelined-insert-undoes-a-later-one.md))
- [probe-is-late-ten-seconds-after-its-restart](probe-is-late-ten-seconds-after-its-restart.md) ([script](../../checks/regressions/late-rows/probe-is-late-ten-seconds-after-its-restart.md))
- [probe-of-retired-node-is-late](probe-of-retired-node-is-late.md) ([script](../../checks/regressions/saving/probe-of-retired-node-is-late.md))
- [probe-py-leaves-its-proxy-for-good](probe-py-leaves-its-proxy-for-good.md)
- [probe-that-slows-to-once-a-second-is-late](probe-that-slows-to-once-a-second-is-late.md) ([script](../../checks/regressions/late-rows/probe-that-slows-to-once-a-second-is-late.md))
- [proxy-with-dead-machine-starves-agent](proxy-with-dead-machine-starves-agent.md) ([script](../../checks/regressions/senders/proxy-with-dead-machine-starves-agent.md))
- [refused-batch-is-saved](refused-batch-is-saved.md) ([script](../../checks/regressions/saving/refused-batch-is-saved.md))
- [refused-spool-goes-to-the-neighbour](refused-spool-goes-to-the-neighbour.md) ([script](../../checks/regressions/senders/refused-spool-goes-to-the-neighbour.md))
- [release-drops-refused-probes](release-drops-refused-probes.md) ([script](../../checks/regressions/late-rows/release-drops-refused-probes.md))
- [release-drops-sending-probes](release-drops-sending-probes.md) ([script](../../checks/regressions/late-rows/release-drops-sending-probes.md))
- [release-ignores-silent-probes](release-ignores-silent-probes.md) ([script](../../checks/regressions/late-rows/release-ignores-silent-probes.md))
- [restart-during-outage-makes-backlog-late](restart-during-outage-makes-backlog-late.md)
- [sender-of-bursts-holds-windows-for-ever](sender-of-bursts-holds-windows-for-ever.md) ([script](../../checks/regressions/late-rows/sender-of-bursts-holds-windows-for-ever.md))
- [six-late-batches-of-seed-106](six-late-batches-of-seed-106.md)
- slow-clock-is-late-before-its-heads-up ([script](../../checks/regressions/late-rows/slow-clock-is-late-before-its-heads-up.md))
- [slow-disk-makes-probes-late](slow-disk-makes-probes-late.md) ([script](../../checks/regressions/late-rows/slow-disk-makes-probes-late.md))
- [source-dropped-without-a-word](source-dropped-without-a-word.md)
- [steady-probe-spends-its-budget](steady-probe-spends-its-budget.md) ([script](../../checks/regressions/late-rows/steady-probe-spends-its-budget.md))
- [turn-taker-forgotten-beside-dead-node](turn-taker-forgotten-beside-dead-node.md) ([script](../../checks/regressions/late-rows/turn-taker-forgotten-beside-dead-node.md))
- [turn-taking-probes-late-at-two-trios](turn-taking-probes-late-at-two-trios.md) ([script](../../checks/regressions/late-rows/turn-taking-probes-late-at-two-trios.md))
- [unhedged-batch-declares-a-short-failover](unhedged-batch-declares-a-short-failover.md)

## No wait for a source outlasts its lease, and the missing are counted rightly

- [backlog-passes-for-a-cut](backlog-passes-for-a-cut.md)
- [newcomer-stays-missing](newcomer-stays-missing.md)
- [gap-renews-lease-twice](gap-renews-lease-twice.md)
- [caught-up-probe-stays-missing](caught-up-probe-stays-missing.md) ([script](../../checks/regressions/late-rows/caught-up-probe-stays-missing.md))
- [dead-node-keeps-table-seat-in-a-trial](dead-node-keeps-table-seat-in-a-trial.md)
- [dead-probe-in-an-overload](dead-probe-in-an-overload.md)
- few-deaths-hold-a-shard ([script](../../checks/regressions/late-rows/few-deaths-hold-a-shard.md))
- heads-ups-multiply-a-stuck-clocks-wait ([script](../../checks/regressions/late-rows/heads-ups-multiply-a-stuck-clocks-wait.md))
- [known-k1-twelve-second-hold](known-k1-twelve-second-hold.md)
- [known-k19-half-of-the-probes](known-k19-half-of-the-probes.md)
- [known-k31-one-source-too-many-missing](known-k31-one-source-too-many-missing.md)
- [known-k7-silent-probe](known-k7-silent-probe.md)
- known-n26-only-probe-dies ([script](../../checks/regressions/late-rows/known-n26-only-probe-dies.md); open, for [these reasons](../closing-by-contract.md#what-stays-open))
- [known-n73-probe-dies-as-others-end](known-n73-probe-dies-as-others-end.md) ([script](../../checks/regressions/late-rows/known-n73-probe-dies-as-others-end.md))
- [late-rows-shut-new-probes-out](late-rows-shut-new-probes-out.md) ([script](../../checks/regressions/late-rows/late-rows-shut-new-probes-out.md))
- [later-shard-sees-an-outage](later-shard-sees-an-outage.md)
- [made-up-source-is-missed-at-a-move](made-up-source-is-missed-at-a-move.md)
- [missed-at-two-shards](missed-at-two-shards.md)
- [missing-sources-of-past-input](missing-sources-of-past-input.md) ([script](../../checks/regressions/late-rows/missing-sources-of-past-input.md))
- [one-probe-keeps-site-late-beside-dead-node](one-probe-keeps-site-late-beside-dead-node.md) ([script](../../checks/regressions/late-rows/one-probe-keeps-site-late-beside-dead-node.md))
- [page-exact-for-partial-region](page-exact-for-partial-region.md)
- [released-catalog-does-not-open](released-catalog-does-not-open.md)
- [resend-revives-a-finished-source](resend-revives-a-finished-source.md)
- [restarted-probe-is-not-counted-missing](restarted-probe-is-not-counted-missing.md) ([script](../../checks/regressions/late-rows/restarted-probe-is-not-counted-missing.md))
- [returning-member-restarts-wait-at-a-move](returning-member-restarts-wait-at-a-move.md)
- [seventy-batches-revive-a-finished-source](seventy-batches-revive-a-finished-source.md)
- [slow-stream-turns-a-death-into-an-outage](slow-stream-turns-a-death-into-an-outage.md) ([script](../../checks/regressions/late-rows/slow-stream-turns-a-death-into-an-outage.md))

## A late row arrives in one window, and lowers no count

- [late-batch-stops-a-table-over-sums](late-batch-stops-a-table-over-sums.md) ([script](../../checks/regressions/tables/late-batch-stops-a-table-over-sums.md))
- [arrival-sought-in-the-old-trio](arrival-sought-in-the-old-trio.md)
- [damaged-mention-hides-a-late-batch](damaged-mention-hides-a-late-batch.md)
- [full-join-keeps-late-row-from-latest](full-join-keeps-late-row-from-latest.md) ([script](../../checks/regressions/tables/full-join-keeps-late-row-from-latest.md))
- [half-late-batch-lacks-arrived](half-late-batch-lacks-arrived.md) ([script](../../checks/regressions/saving/half-late-batch-lacks-arrived.md))
- having-keeps-late-row-from-latest ([script](../../checks/regressions/tables/having-keeps-late-row-from-latest.md))
- large-late-batch-never-arrives ([script](../../checks/regressions/saving/large-late-batch-never-arrives.md))
- [late-row-fails-subquery-on-table](late-row-fails-subquery-on-table.md) ([script](../../checks/regressions/sql/late-row-fails-subquery-on-table.md))
- [late-row-is-joined-as-of-the-future](late-row-is-joined-as-of-the-future.md) ([script](../../checks/regressions/sql/late-row-is-joined-as-of-the-future.md))
- late-row-replaces-count ([script](../../checks/regressions/tables/late-row-replaces-count.md))
- [late-row-replaces-its-seconds-count](late-row-replaces-its-seconds-count.md)
- [new-site-rows-reach-tables-after-receipt](new-site-rows-reach-tables-after-receipt.md) ([script](../../checks/regressions/saving/new-site-rows-reach-tables-after-receipt.md))
- [raw-rows-kept-on-one-machine](raw-rows-kept-on-one-machine.md) ([script](../../checks/regressions/copies/raw-rows-kept-on-one-machine.md))
- [run-skips-the-first-arrivals](run-skips-the-first-arrivals.md)
- [waiting-reader-counts-late-rows-twice](waiting-reader-counts-late-rows-twice.md) ([script](../../checks/regressions/tables/waiting-reader-counts-late-rows-twice.md))

## No wall clock alone seals or deletes

- [fast-clock-deletes-history](fast-clock-deletes-history.md)
- [fast-clock-deletes-results](fast-clock-deletes-results.md)
- [fast-clock-fails-ok-to-stop](fast-clock-fails-ok-to-stop.md) ([script](../../checks/regressions/catalog/fast-clock-fails-ok-to-stop.md))
- [fast-clock-prolongs-alerts](fast-clock-prolongs-alerts.md) ([script](../../checks/regressions/outputs/fast-clock-prolongs-alerts.md))
- [fast-clock-refuses-a-load](fast-clock-refuses-a-load.md) ([script](../../checks/regressions/tables/fast-clock-refuses-a-load.md))
- [fast-clock-stamps-tomorrow](fast-clock-stamps-tomorrow.md)
- second-boot-takes-a-wrong-clock ([script](../../checks/regressions/late-rows/second-boot-takes-a-wrong-clock.md))
- site-clock-step-deletes-batches ([script](../../checks/regressions/saving/site-clock-step-deletes-batches.md))
- site-clock-step-shuts-site-out ([script](../../checks/regressions/saving/site-clock-step-shuts-site-out.md))
- [slow-clock-refuses-a-lone-writer](slow-clock-refuses-a-lone-writer.md) ([script](../../checks/regressions/tables/slow-clock-refuses-a-lone-writer.md))
- [slow-clock-resolves-alerts](slow-clock-resolves-alerts.md)
- [slow-clocks-keep-a-site-behind](slow-clocks-keep-a-site-behind.md)
- [wrong-clock-moves-now](wrong-clock-moves-now.md)
- [wrong-clock-spoils-raw-answers](wrong-clock-spoils-raw-answers.md) ([script](../../checks/regressions/history/wrong-clock-spoils-raw-answers.md))

## A change of layout can be finished or undone with one node dead

- [borrowed-node-drops-early](borrowed-node-drops-early.md)
- [crash-after-switch-stops-tables](crash-after-switch-stops-tables.md) ([script](../../checks/regressions/saving/crash-after-switch-stops-tables.md))
- [crash-as-first-table-is-made-stops-tables](crash-as-first-table-is-made-stops-tables.md) ([script](../../checks/regressions/saving/crash-as-first-table-is-made-stops-tables.md))
- [crash-as-lent-seat-returns-stops-trio](crash-as-lent-seat-returns-stops-trio.md) ([script](../../checks/regressions/saving/crash-as-lent-seat-returns-stops-trio.md))
- [crash-as-seat-moves-stops-trio](crash-as-seat-moves-stops-trio.md) ([script](../../checks/regressions/saving/crash-as-seat-moves-stops-trio.md))
- [crash-as-trio-is-added-stops-results](crash-as-trio-is-added-stops-results.md) ([script](../../checks/regressions/saving/crash-as-trio-is-added-stops-results.md))
- [dead-disk-reads-as-damage](dead-disk-reads-as-damage.md)
- [dead-fencers-seat-is-not-lent](dead-fencers-seat-is-not-lent.md)
- [former-member-keeps-its-log](former-member-keeps-its-log.md)
- [frozen-site-gets-its-seat-back-at-once](frozen-site-gets-its-seat-back-at-once.md)
- [full-fencer-never-lifts](full-fencer-never-lifts.md)
- [grown-trial-never-saves-again](grown-trial-never-saves-again.md) ([script](../../checks/regressions/saving/grown-trial-never-saves-again.md))
- [known-k10-fence-stuck](known-k10-fence-stuck.md) ([script](../../checks/regressions/saving/known-k10-fence-stuck.md))
- [known-k11-one-crash](known-k11-one-crash.md) ([script](../../checks/regressions/results/known-k11-one-crash.md))
- [moved-site-stops-other-trios](moved-site-stops-other-trios.md) ([script](../../checks/regressions/saving/moved-site-stops-other-trios.md))
- [new-shard-ends-a-leaver](new-shard-ends-a-leaver.md)
- [old-machine-keeps-its-seat](old-machine-keeps-its-seat.md)
- [one-trio-unsettles-the-others](one-trio-unsettles-the-others.md)
- [retired-site-wedges-its-neighbour](retired-site-wedges-its-neighbour.md) ([script](../../checks/regressions/sites/retired-site-wedges-its-neighbour.md))
- [retired-trio-gets-no-spare](retired-trio-gets-no-spare.md) ([script](../../checks/regressions/saving/retired-trio-gets-no-spare.md))
- seats-herd-after-power-blip ([script](../../checks/regressions/catalog/seats-herd-after-power-blip.md))
- [table-trio-stays-at-first-site](table-trio-stays-at-first-site.md) ([script](../../checks/regressions/copies/table-trio-stays-at-first-site.md))
- [undone-move-makes-leaver-old](undone-move-makes-leaver-old.md)
- [undone-swap-stops-a-sound-trio](undone-swap-stops-a-sound-trio.md) ([script](../../checks/regressions/saving/undone-swap-stops-a-sound-trio.md))
- [undone-trio-keeps-new-streams-shut](undone-trio-keeps-new-streams-shut.md) ([script](../../checks/regressions/saving/undone-trio-keeps-new-streams-shut.md))
- [undone-trio-keeps-site-left-out](undone-trio-keeps-site-left-out.md) ([script](../../checks/regressions/saving/undone-trio-keeps-site-left-out.md))
- [waiting-drain-blocks-repair](waiting-drain-blocks-repair.md) ([script](../../checks/regressions/tables/waiting-drain-blocks-repair.md))
- [young-trio-needs-every-member](young-trio-needs-every-member.md)

## A window's result depends only on its sealed rows

- [added-column-shared](added-column-shared.md)
- [asof-join-forgets-windows](asof-join-forgets-windows.md) ([script](../../checks/regressions/sql/asof-join-forgets-windows.md))
- [asof-join-refuses-fixed-table](asof-join-refuses-fixed-table.md) ([script](../../checks/regressions/sql/asof-join-refuses-fixed-table.md))
- [comma-join](comma-join.md)
- [comments-end-in-the-wrong-place](comments-end-in-the-wrong-place.md) ([script](../../checks/regressions/tables/comments-end-in-the-wrong-place.md))
- [hidden-sort-column-cut](hidden-sort-column-cut.md)
- [join-with-earlier-session-is-empty](join-with-earlier-session-is-empty.md) ([script](../../checks/regressions/sql/join-with-earlier-session-is-empty.md))
- [lag-by-window-start-is-null](lag-by-window-start-is-null.md) ([script](../../checks/regressions/sql/lag-by-window-start-is-null.md))
- [lag-of-an-aggregate-reads-a-key](lag-of-an-aggregate-reads-a-key.md)
- [limit-breaks-ties-differently](limit-breaks-ties-differently.md) ([script](../../checks/regressions/results/limit-breaks-ties-differently.md))
- [limit-ignores-inner-order](limit-ignores-inner-order.md)
- [limit-in-parentheses-gives-wrong-rows](limit-in-parentheses-gives-wrong-rows.md)
- [negative-zero-counts-twice](negative-zero-counts-twice.md) ([script](../../checks/regressions/saving/negative-zero-counts-twice.md))
- [relay-resent-in-other-order-gets-409](relay-resent-in-other-order-gets-409.md) ([script](../../checks/regressions/saving/relay-resent-in-other-order-gets-409.md))
- [signal-lets-a-function-answer](signal-lets-a-function-answer.md)
- [sql-misreadings](sql-misreadings.md)
- [subnormal-mean](subnormal-mean.md)
- [time-reach-rounded](time-reach-rounded.md)
- [using-column](using-column.md)

## A window has one answer, after any restart, replacement or mend

- [known-n12-consoles-differ-without-force](known-n12-consoles-differ-without-force.md) ([script](../../checks/regressions/sites/known-n12-consoles-differ-without-force.md))
- [recreated-reader-differs-beyond-a-cut](recreated-reader-differs-beyond-a-cut.md) ([script](../../checks/regressions/sites/recreated-reader-differs-beyond-a-cut.md))
- [cut-off-feed-keeps-old-text](cut-off-feed-keeps-old-text.md)
- [disputed-window-is-shown](disputed-window-is-shown.md)
- [dropped-end-moves-before-given-windows](dropped-end-moves-before-given-windows.md)
- [dropped-query-never-ends](dropped-query-never-ends.md)
- [ended-feed-runs-on-beside-a-new-site](ended-feed-runs-on-beside-a-new-site.md)
- [exit-beside-restart-skips-windows](exit-beside-restart-skips-windows.md) ([script](../../checks/regressions/results/exit-beside-restart-skips-windows.md))
- [feed-survives-drop](feed-survives-drop.md)
- [known-k20-consoles-differ](known-k20-consoles-differ.md)
- [known-n3-stop-waiting-changes-windows](known-n3-stop-waiting-changes-windows.md) ([script](../../checks/regressions/saving/known-n3-stop-waiting-changes-windows.md))
- [known-n5-mend-skips-windows](known-n5-mend-skips-windows.md) ([script](../../checks/regressions/tables/known-n5-mend-skips-windows.md))
- [lost-feed-doubles-scores](lost-feed-doubles-scores.md) ([script](../../checks/regressions/senders/lost-feed-doubles-scores.md))
- [lost-feed-never-ends](lost-feed-never-ends.md) ([script](../../checks/regressions/sites/lost-feed-never-ends.md))
- [mend-after-uneven-failure](mend-after-uneven-failure.md) ([script](../../checks/regressions/results/mend-after-uneven-failure.md))
- [mend-before-accepted-loss](mend-before-accepted-loss.md)
- mend-changes-given-windows ([script](../../checks/regressions/results/mend-changes-given-windows.md))
- [mend-makes-nodes-unready](mend-makes-nodes-unready.md)
- [mend-skips-a-window](mend-skips-a-window.md)
- [mend-skips-windows-for-one-jar](mend-skips-windows-for-one-jar.md) ([script](../../checks/regressions/results/mend-skips-windows-for-one-jar.md))
- [mend-stopped-again](mend-stopped-again.md)
- [planner-crash](planner-crash.md)
- [recreated-query-answers-with-dropped-rows](recreated-query-answers-with-dropped-rows.md) ([script](../../checks/regressions/history/recreated-query-answers-with-dropped-rows.md))
- [recreated-query-with-lateness-gives-nothing](recreated-query-with-lateness-gives-nothing.md) ([script](../../checks/regressions/tables/recreated-query-with-lateness-gives-nothing.md))
- [refill-fails-on-rows-with-addresses](refill-fails-on-rows-with-addresses.md) ([script](../../checks/regressions/history/refill-fails-on-rows-with-addresses.md))
- [replaced-member-takes-table](replaced-member-takes-table.md)
- [replacement-after-accept-loss](replacement-after-accept-loss.md)
- [replacement-applied-twice](replacement-applied-twice.md)
- [replacement-backdated](replacement-backdated.md)
- [replacement-erased](replacement-erased.md)
- [replacement-goes-back-in-time](replacement-goes-back-in-time.md)
- [replacement-misses-rows-sent-after-it](replacement-misses-rows-sent-after-it.md)
- replacement-passes-cut-member ([script](../../checks/regressions/results/replacement-passes-cut-member.md))
- [stopped-query-loses-shown-windows](stopped-query-loses-shown-windows.md)
- [torn-window-counts-as-given](torn-window-counts-as-given.md)
- [wrong-history-seeds](wrong-history-seeds.md)

## A console gets each window once, in order and on time

- [stream-of-several-ends-a-new-query](stream-of-several-ends-a-new-query.md) ([script](../../checks/regressions/results/stream-of-several-ends-a-new-query.md))
- [burst-jams-a-narrow-uplink-for-good](burst-jams-a-narrow-uplink-for-good.md)
- [catch-up-after-a-cut-stalls-a-sound-site](catch-up-after-a-cut-stalls-a-sound-site.md) ([script](../../checks/regressions/limits/catch-up-after-a-cut-stalls-a-sound-site.py))
- [console-site-loss-stops-all](console-site-loss-stops-all.md)
- [dead-console-holds-all-logs](dead-console-holds-all-logs.md) ([script](../../checks/regressions/results/dead-console-holds-all-logs.md))
- [expired-window-waits-for-dead-node](expired-window-waits-for-dead-node.md)
- [failed-send-ends-session-midway](failed-send-ends-session-midway.md)
- [feeds-misread](feeds-misread.md)
- [feeds-silently-absent](feeds-silently-absent.md)
- [fetch-overloads-a-very-narrow-link](fetch-overloads-a-very-narrow-link.md)
- [fetch-takes-jitter-for-a-queue](fetch-takes-jitter-for-a-queue.md)
- [first-script-skips-feed-check](first-script-skips-feed-check.md)
- [flapping-link-passes-for-a-full-one](flapping-link-passes-for-a-full-one.md)
- [healed-console-site-floods-its-link](healed-console-site-floods-its-link.md) ([script](../../checks/regressions/results/healed-console-site-floods-its-link.md))
- [known-k12-splits-without-gain](known-k12-splits-without-gain.md)
- [known-k15-exports-behind-catch-up](known-k15-exports-behind-catch-up.md)
- [known-k16-slow-repair](known-k16-slow-repair.md)
- [known-k17-late-stand-ins](known-k17-late-stand-ins.md)
- [known-k18-cut-of-a-full-cable](known-k18-cut-of-a-full-cable.md)
- [known-n40-cold-nodes-pause-queries](known-n40-cold-nodes-pause-queries.md)
- [long-queue-closes-bulk](long-queue-closes-bulk.md)
- [lost-end-events](lost-end-events.md)
- [ok-to-stop-ignores-a-readers-input](ok-to-stop-ignores-a-readers-input.md) ([script](../../checks/regressions/readers/ok-to-stop-ignores-a-readers-input.md))
- [page-goes-deaf](page-goes-deaf.md)
- [page-history-waits-for-cut-node](page-history-waits-for-cut-node.md) ([script](../../checks/regressions/results/page-history-waits-for-cut-node.md))
- [page-keeps-dropped-rows](page-keeps-dropped-rows.md)
- [page-live-after-clock-step](page-live-after-clock-step.md)
- [page-loses-a-change-between-read-and-write](page-loses-a-change-between-read-and-write.md)
- [parameters-are-described-as-type-0](parameters-are-described-as-type-0.md) ([script](../../checks/regressions/tables/parameters-are-described-as-type-0.md))
- [reader-skips-live-windows-after-a-lost-console-disk](reader-skips-live-windows-after-a-lost-console-disk.md) ([script](../../checks/regressions/readers/reader-skips-live-windows-after-a-lost-console-disk.md))
- [reading-a-large-table-ends-node](reading-a-large-table-ends-node.md) ([script](../../checks/regressions/isolation/reading-a-large-table-ends-node.md))
- [recomputed-column-empties-latest](recomputed-column-empties-latest.md) ([script](../../checks/regressions/tables/recomputed-column-empties-latest.md))
- [restarted-console-node-falls-behind](restarted-console-node-falls-behind.md) ([script](../../checks/regressions/results/restarted-console-node-falls-behind.md))
- [slow-name-holds-up-all-names](slow-name-holds-up-all-names.md)
- [stall-outlasts-retention](stall-outlasts-retention.md)
- [standby-waits-for-planned-change](standby-waits-for-planned-change.md) ([script](../../checks/regressions/sites/standby-waits-for-planned-change.md))
- [switching-consoles-off-says-dropped](switching-consoles-off-says-dropped.md) ([script](../../checks/regressions/readers/switching-consoles-off-says-dropped.md))
- [table-fetch-delays-protected-query](table-fetch-delays-protected-query.md) ([script](../../checks/regressions/isolation/table-fetch-delays-protected-query.md))
- [unreached-reader-is-never-stale](unreached-reader-is-never-stale.md) ([script](../../checks/regressions/outputs/unreached-reader-is-never-stale.md))
- [waiting-query-delays-its-job](waiting-query-delays-its-job.md)
- [wide-result-stalls](wide-result-stalls.md)

## Sites come and go with no late row or gap

- [flapping-cable-stops-a-regions-own-feed](flapping-cable-stops-a-regions-own-feed.md) ([script](../../checks/regressions/sites/flapping-cable-stops-a-regions-own-feed.md))
- [absent-site-never-rejoins](absent-site-never-rejoins.md) ([script](../../checks/regressions/catalog/absent-site-never-rejoins.md))
- [added-site-never-opens](added-site-never-opens.md)
- [added-sites-stay-shut](added-sites-stay-shut.md)
- [change-takes-in-late-resumed-site](change-takes-in-late-resumed-site.md) ([script](../../checks/regressions/sites/change-takes-in-late-resumed-site.md))
- [crash-beside-drained-site](crash-beside-drained-site.md) ([script](../../checks/regressions/results/crash-beside-drained-site.md))
- [cut-off-node-omits-gained-stream](cut-off-node-omits-gained-stream.md) ([script](../../checks/regressions/history/cut-off-node-omits-gained-stream.md))
- [force-outlives-resume](force-outlives-resume.md)
- [force-reaches-other-sites](force-reaches-other-sites.md)
- [forced-suspension-outlives-a-resume](forced-suspension-outlives-a-resume.md)
- [gained-stream-after-held-query](gained-stream-after-held-query.md) ([script](../../checks/regressions/sites/gained-stream-after-held-query.md))
- [known-k21-table-keeps-suspended-rows](known-k21-table-keeps-suspended-rows.md)
- [last-site-never-finishes-the-cut-window](last-site-never-finishes-the-cut-window.md) ([script](../../checks/regressions/sites/last-site-never-finishes-the-cut-window.md))
- [late-report-fails-suspension](late-report-fails-suspension.md)
- [late-resume-empties-regional-table](late-resume-empties-regional-table.md)
- [leave-out-after-replaced](leave-out-after-replaced.md)
- [new-placer-counts-its-own-cut-as-a-sites-silence](new-placer-counts-its-own-cut-as-a-sites-silence.md) ([script](../../checks/regressions/sites/new-placer-counts-its-own-cut-as-a-sites-silence.md))
- [new-site-borrows-retired-nodes](new-site-borrows-retired-nodes.md) ([script](../../checks/regressions/sites/new-site-borrows-retired-nodes.md))
- [new-site-brings-back-suspended-rows](new-site-brings-back-suspended-rows.md)
- [new-site-is-left-out-as-silent](new-site-is-left-out-as-silent.md) ([script](../../checks/regressions/sites/new-site-is-left-out-as-silent.md))
- [new-site-splits-a-cut-off-feed](new-site-splits-a-cut-off-feed.md) ([script](../../checks/regressions/sites/new-site-splits-a-cut-off-feed.md))
- [one-site-left-keeps-one-replica](one-site-left-keeps-one-replica.md)
- [only-console-site-goes-unrefused](only-console-site-goes-unrefused.md) ([script](../../checks/regressions/copies/only-console-site-goes-unrefused.md))
- [paused-agent-covers-unheard-time](paused-agent-covers-unheard-time.md) ([script](../../checks/regressions/connectors/paused-agent-covers-unheard-time.md))
- [slow-probes-death-is-never-left-out](slow-probes-death-is-never-left-out.md) ([script](../../checks/regressions/sites/slow-probes-death-is-never-left-out.md))
- [stuck-trio-is-never-left-out](stuck-trio-is-never-left-out.md) ([script](../../checks/regressions/sites/stuck-trio-is-never-left-out.md))
- [return-frees-no-room](return-frees-no-room.md)
- [waiting-reader-loses-its-input](waiting-reader-loses-its-input.md) ([script](../../checks/regressions/readers/waiting-reader-loses-its-input.md))
- region-loses-rows-from-before-suspension ([script](../../checks/regressions/tables/region-loses-rows-from-before-suspension.md))
- [renewed-alert-token-is-ignored](renewed-alert-token-is-ignored.md) ([script](../../checks/regressions/customers/renewed-alert-token-is-ignored.md))
- [replace-view-ignored](replace-view-ignored.md)
- [replacement-waits-behind-resume](replacement-waits-behind-resume.md) ([script](../../checks/regressions/sites/replacement-waits-behind-resume.md))
- [resume-forgets-silent-checkpoints](resume-forgets-silent-checkpoints.md)
- [resume-waits-for-another-site](resume-waits-for-another-site.md) ([script](../../checks/regressions/sites/resume-waits-for-another-site.md))
- [retired-region-keeps-new-site-shut](retired-region-keeps-new-site-shut.md) ([script](../../checks/regressions/sites/retired-region-keeps-new-site-shut.md))
- [retired-site-blocks-suspension](retired-site-blocks-suspension.md) ([script](../../checks/regressions/sites/retired-site-blocks-suspension.md))
- [retired-sites-leave-one-replica](retired-sites-leave-one-replica.md) ([script](../../checks/regressions/sites/retired-sites-leave-one-replica.md))
- [second-site-cannot-be-removed](second-site-cannot-be-removed.md) ([script](../../checks/regressions/sites/second-site-cannot-be-removed.md))
- [site-sealing-its-backlog-is-left-out](site-sealing-its-backlog-is-left-out.md)
- [site-with-long-grace-never-rejoins](site-with-long-grace-never-rejoins.md)
- [suspend-then-stop](suspend-then-stop.md)
- [suspended-site-never-gains-stream](suspended-site-never-gains-stream.md)
- suspensions-fill-the-catalog ([script](../../checks/regressions/sites/suspensions-fill-the-catalog.md))
- [version-placed-on-guarded-site](version-placed-on-guarded-site.md) ([script](../../checks/regressions/sites/version-placed-on-guarded-site.md))
- [waiting-query-skips-past-at-added-site](waiting-query-skips-past-at-added-site.md) ([script](../../checks/regressions/copies/waiting-query-skips-past-at-added-site.md))
- [young-table-loses-rows-from-before-suspension](young-table-loses-rows-from-before-suspension.md) ([script](../../checks/regressions/sites/young-table-loses-rows-from-before-suspension.md))

## No input, and no content of the catalog, ends a node or stops its neighbours

- [slow-jvm-start-fails-a-function](slow-jvm-start-fails-a-function.md)
- [report-sorted-by-the-clock-ends-a-node](report-sorted-by-the-clock-ends-a-node.md) ([script](../../checks/regressions/placer/report-sorted-by-the-clock-ends-a-node.md))
- [abandoned-explains-pile-up](abandoned-explains-pile-up.md) ([script](../../checks/regressions/isolation/abandoned-explains-pile-up.md))
- [alerts-with-long-texts-end-nodes](alerts-with-long-texts-end-nodes.md) ([script](../../checks/regressions/placer/alerts-with-long-texts-end-nodes.md))
- [braces-in-texts-pause-queries](braces-in-texts-pause-queries.md) ([script](../../checks/regressions/isolation/braces-in-texts-pause-queries.md))
- [computed-texts-end-nodes](computed-texts-end-nodes.md) ([script](../../checks/regressions/isolation/computed-texts-end-nodes.md))
- [consoles-take-the-last-descriptors](consoles-take-the-last-descriptors.md) ([script](../../checks/regressions/limits/consoles-take-the-last-descriptors.py))
- [crashing-function-in-several-queries](crashing-function-in-several-queries.md) ([script](../../checks/regressions/isolation/crashing-function-in-several-queries.md))
- [deep-expression-crash](deep-expression-crash.md)
- drawn-bad-functions ([script](../../checks/regressions/isolation/drawn-bad-functions.md))
- [dropped-like-keeps-its-cores](dropped-like-keeps-its-cores.md) ([script](../../checks/regressions/isolation/dropped-like-keeps-its-cores.md))
- empty-gzip-members-end-a-node ([script](../../checks/regressions/isolation/empty-gzip-members-end-a-node.md))
- [exit-keeps-a-lock](exit-keeps-a-lock.md) ([script](../../checks/regressions/isolation/exit-keeps-a-lock.md))
- [explain-kills-placers](explain-kills-placers.md)
- [export-line-kills-node](export-line-kills-node.md)
- [export-of-a-quiet-stream-stops-a-member](export-of-a-quiet-stream-stops-a-member.md) ([script](../../checks/regressions/limits/export-of-a-quiet-stream-stops-a-member.py))
- [export-outgrows-its-share](export-outgrows-its-share.md)
- [failed-initialiser-ends-all-nodes](failed-initialiser-ends-all-nodes.md) ([script](../../checks/regressions/isolation/failed-initialiser-ends-all-nodes.md))
- [full-heap-blames-a-bystander](full-heap-blames-a-bystander.md)
- [full-initialiser-ends-a-deletes-node](full-initialiser-ends-a-deletes-node.md) ([script](../../checks/regressions/isolation/full-initialiser-ends-a-deletes-node.md))
- [function-error](function-error.md)
- [function-exits](function-exits.md) ([script](../../checks/regressions/isolation/function-exits.md))
- [function-halts-or-spins](function-halts-or-spins.md) ([script](../../checks/regressions/isolation/function-halts-or-spins.md))
- [functions-thread-ends-all-nodes](functions-thread-ends-all-nodes.md) ([script](../../checks/regressions/isolation/functions-thread-ends-all-nodes.md))
- [greeting-outgrows-a-message](greeting-outgrows-a-message.md)
- [guess-hangs-a-sound-query](guess-hangs-a-sound-query.md) ([script](../../checks/regressions/isolation/guess-hangs-a-sound-query.py))
- hangs-hold-a-slow-class-for-minutes ([script](../../checks/regressions/isolation/hangs-hold-a-slow-class-for-minutes.md))
- [idle-buffers-keep-long-texts](idle-buffers-keep-long-texts.md) ([script](../../checks/regressions/isolation/idle-buffers-keep-long-texts.md))
- [java-function-hangs-or-crashes](java-function-hangs-or-crashes.md) ([script](../../checks/regressions/isolation/java-function-hangs-or-crashes.md))
- [keyed-one-offs-fill-the-heap](keyed-one-offs-fill-the-heap.md) ([script](../../checks/regressions/limits/keyed-one-offs-fill-the-heap.py))
- [kills-stop-a-sound-query](kills-stop-a-sound-query.md) ([script](../../checks/regressions/isolation/kills-stop-a-sound-query.md))
- [known-k13-protected-query-does-not-fit](known-k13-protected-query-does-not-fit.md)
- [known-k4-snapshots-outside-the-budget](known-k4-snapshots-outside-the-budget.md)
- [known-n42-buffers-add-up](known-n42-buffers-add-up.md)
- [lagging-console-node-fills-heaps](lagging-console-node-fills-heaps.md) ([script](../../checks/regressions/results/lagging-console-node-fills-heaps.md))
- [large-batch-beside-queries-stops-site](large-batch-beside-queries-stops-site.md) ([script](../../checks/regressions/isolation/large-batch-beside-queries-stops-site.md))
- [large-catalog-crashes-every-donor](large-catalog-crashes-every-donor.md)
- [large-results-end-consoles](large-results-end-consoles.md) ([script](../../checks/regressions/results/large-results-end-consoles.md))
- [latest-halves-plan-limit](latest-halves-plan-limit.md) ([script](../../checks/regressions/tables/latest-halves-plan-limit.md))
- [latest-over-nested-sums-ends-the-placer](latest-over-nested-sums-ends-the-placer.md) ([script](../../checks/regressions/placer/latest-over-nested-sums-ends-the-placer.md))
- [long-batches-crash-loop](long-batches-crash-loop.md)
- [mend-ends-nodes-again](mend-ends-nodes-again.md) ([script](../../checks/regressions/isolation/mend-ends-nodes-again.md))
- [new-table-in-a-replacing-script-ends-all-placers](new-table-in-a-replacing-script-ends-all-placers.md) ([script](../../checks/regressions/placer/new-table-in-a-replacing-script-ends-all-placers.md))
- [planner-hang](planner-hang.md)
- [planner-hangs](planner-hangs.md)
- [port-refuses-spellings-of-0.5](port-refuses-spellings-of-0.5.md)
- [query-name-in-another-case-is-a-second-query](query-name-in-another-case-is-a-second-query.md) ([script](../../checks/regressions/tables/query-name-in-another-case-is-a-second-query.md))
- [reader-leaves-before-a-slow-read](reader-leaves-before-a-slow-read.md)
- [rebuild-backdates-table](rebuild-backdates-table.md)
- [replacement-beside-a-late-reader-ends-all-placers](replacement-beside-a-late-reader-ends-all-placers.md) ([script](../../checks/regressions/placer/replacement-beside-a-late-reader-ends-all-placers.md))
- [result-holds-every-producers-texts](result-holds-every-producers-texts.md)
- [script-that-swaps-two-tables-ends-all-placers](script-that-swaps-two-tables-ends-all-placers.md) ([script](../../checks/regressions/placer/script-that-swaps-two-tables-ends-all-placers.md))
- [sharing-a-long-filter-ends-all-placers](sharing-a-long-filter-ends-all-placers.md) ([script](../../checks/regressions/placer/sharing-a-long-filter-ends-all-placers.md))
- [slow-consoles-fill-heap](slow-consoles-fill-heap.md)
- [slow-disk-ends-a-member](slow-disk-ends-a-member.md) ([script](../../checks/regressions/limits/slow-disk-ends-a-member.py))
- [starting-replicas-stop-a-sound-query](starting-replicas-stop-a-sound-query.md) ([script](../../checks/regressions/sql/starting-replicas-stop-a-sound-query.md))
- [stored-batch-crash-loop](stored-batch-crash-loop.md)
- [suspension-after-drop-table-ends-placers](suspension-after-drop-table-ends-placers.md) ([script](../../checks/regressions/placer/suspension-after-drop-table-ends-placers.md))
- [table-of-new-keys-ends-nodes](table-of-new-keys-ends-nodes.md) ([script](../../checks/regressions/tables/table-of-new-keys-ends-nodes.md))
- [traceless-exception-ends-nodes](traceless-exception-ends-nodes.md) ([script](../../checks/regressions/isolation/traceless-exception-ends-nodes.md))
- [unread-receipts-fill-heap](unread-receipts-fill-heap.md)
- [vanished-sources-end-the-trio](vanished-sources-end-the-trio.md) ([script](../../checks/regressions/saving/vanished-sources-end-the-trio.md))
- [wide-one-off-fills-heap](wide-one-off-fills-heap.md)
- [woken-agent-stalls-a-busy-trio](woken-agent-stalls-a-busy-trio.md) ([script](../../checks/regressions/limits/woken-agent-stalls-a-busy-trio.py))

## An acknowledged change of the catalog lasts, and a cluster has one catalog

- [node-vouches-for-itself](node-vouches-for-itself.md)
- [applied-script-is-refused-by-the-next-placer](applied-script-is-refused-by-the-next-placer.md)
- [cut-off-member-refuses-new-stream](cut-off-member-refuses-new-stream.md) ([script](../../checks/regressions/saving/cut-off-member-refuses-new-stream.md))
- [cut-off-new-nodes-form-second-cluster](cut-off-new-nodes-form-second-cluster.md)
- [cut-off-node-denies-a-new-table](cut-off-node-denies-a-new-table.md) ([script](../../checks/regressions/tables/cut-off-node-denies-a-new-table.md))
- [cut-off-node-denies-added-column](cut-off-node-denies-added-column.md)
- [cut-off-node-denies-new-name](cut-off-node-denies-new-name.md) ([script](../../checks/regressions/history/cut-off-node-denies-new-name.md))
- [empty-node-joins-other-cluster](empty-node-joins-other-cluster.md)
- [five-members-never-replaced](five-members-never-replaced.md) ([script](../../checks/regressions/catalog/five-members-never-replaced.md))
- [full-disk-placer-blocks-all-changes](full-disk-placer-blocks-all-changes.md)
- [large-change-crosses-a-link-many-times](large-change-crosses-a-link-many-times.md)
- [large-change-floods-narrow-links](large-change-floods-narrow-links.md)
- [large-step-wedges-the-catalog](large-step-wedges-the-catalog.md)
- [majority-up-but-no-placer](majority-up-but-no-placer.md)
- [other-clusters-node-joins](other-clusters-node-joins.md)
- [plain-restore-doubles-windows](plain-restore-doubles-windows.md) ([script](../../checks/regressions/outputs/plain-restore-doubles-windows.md))
- [question-outwaits-a-silent-node](question-outwaits-a-silent-node.md) ([script](../../checks/regressions/history/question-outwaits-a-silent-node.md))
- recover-rolls-back ([script](../../checks/regressions/catalog/recover-rolls-back.md))
- [recreated-in-the-future](recreated-in-the-future.md)
- [same-script-is-refused-later](same-script-is-refused-later.md) ([script](../../checks/regressions/sql/same-script-is-refused-later.md))
- [script-cannot-drop-what-it-stops-using](script-cannot-drop-what-it-stops-using.md)
- [script-half-applied](script-half-applied.md)
- [second-cluster-while-growing](second-cluster-while-growing.md) ([script](../../checks/regressions/catalog/second-cluster-while-growing.md))
- [short-cut-drops-new-stream](short-cut-drops-new-stream.md) ([script](../../checks/regressions/catalog/short-cut-drops-new-stream.md))
- [short-cut-runs-abandoned-drop](short-cut-runs-abandoned-drop.md) ([script](../../checks/regressions/catalog/short-cut-runs-abandoned-drop.md))
- [short-pause-runs-abandoned-drop](short-pause-runs-abandoned-drop.md) ([script](../../checks/regressions/catalog/short-pause-runs-abandoned-drop.md))
- [stopped-query-forgotten](stopped-query-forgotten.md)
- [two-recoveries-split-the-catalog](two-recoveries-split-the-catalog.md)
- [woken-node-replays-abandoned-change](woken-node-replays-abandoned-change.md) ([script](../../checks/regressions/catalog/woken-node-replays-abandoned-change.md))

## Queries with the same LATEST read one table

- [copied-reader-gets-an-empty-table](copied-reader-gets-an-empty-table.md)
- [feed-table-after-replace](feed-table-after-replace.md)
- [held-windows-read-a-table-made-later](held-windows-read-a-table-made-later.md) ([script](../../checks/regressions/tables/held-windows-read-a-table-made-later.md))
- [lateness-keeps-same-latest-apart](lateness-keeps-same-latest-apart.md) ([script](../../checks/regressions/tables/lateness-keeps-same-latest-apart.md))
- [latest-of-a-long-window-differs](latest-of-a-long-window-differs.md)
- [latest-of-a-ranking-is-empty-in-a-join](latest-of-a-ranking-is-empty-in-a-join.md) ([script](../../checks/regressions/tables/latest-of-a-ranking-is-empty-in-a-join.md))
- [latest-over-a-moved-latest-differs](latest-over-a-moved-latest-differs.md)
- [recover-erases-acknowledged-changes](recover-erases-acknowledged-changes.md) ([script](../../checks/regressions/catalog/recover-erases-acknowledged-changes.md))
- [replacement-moves-to-a-trials-younger-table](replacement-moves-to-a-trials-younger-table.md) ([script](../../checks/regressions/tables/replacement-moves-to-a-trials-younger-table.md))
- [replacement-with-fewer-columns-empties-a-latest](replacement-with-fewer-columns-empties-a-latest.md)
- [retired-site-keeps-same-latest-apart](retired-site-keeps-same-latest-apart.md) ([script](../../checks/regressions/tables/retired-site-keeps-same-latest-apart.md))
- [same-latest-of-sums-disagrees-for-good](same-latest-of-sums-disagrees-for-good.md) ([script](../../checks/regressions/tables/same-latest-of-sums-disagrees-for-good.md))
- [script-that-moves-a-latest-empties-it](script-that-moves-a-latest-empties-it.md) ([script](../../checks/regressions/tables/script-that-moves-a-latest-empties-it.md))
- [table-id-collision](table-id-collision.md)
- waiting-query-gets-empty-table ([script](../../checks/regressions/tables/waiting-query-gets-empty-table.md))
- waiting-reader-fills-latest-from-young-panes ([script](../../checks/regressions/tables/waiting-reader-fills-latest-from-young-panes.md))
- [waiting-reader-is-refused-a-table](waiting-reader-is-refused-a-table.md)

## A table outlives its input and any one disk

- [moved-volumes-stop-every-table-query](moved-volumes-stop-every-table-query.md) ([script](../../checks/regressions/tables/moved-volumes-stop-every-table-query.md))
- [accept-loss-loses-checkpointed-table](accept-loss-loses-checkpointed-table.md) ([script](../../checks/regressions/tables/accept-loss-loses-checkpointed-table.md))
- [accept-loss-silences-long-queries](accept-loss-silences-long-queries.md) ([script](../../checks/regressions/results/accept-loss-silences-long-queries.md))
- [accepted-loss-of-a-site-takes-the-tables](accepted-loss-of-a-site-takes-the-tables.md) ([script](../../checks/regressions/tables/accepted-loss-of-a-site-takes-the-tables.md))
- [accepted-loss-takes-other-sites-rows-from-a-reader](accepted-loss-takes-other-sites-rows-from-a-reader.md) ([script](../../checks/regressions/readers/accepted-loss-takes-other-sites-rows-from-a-reader.md))
- [added-column-empties-table](added-column-empties-table.md)
- [baseline-passes-an-unfinished-version](baseline-passes-an-unfinished-version.md)
- [burst-loses-stopped-table](burst-loses-stopped-table.md)
- [dead-console-node-takes-a-left-out-sites-sums](dead-console-node-takes-a-left-out-sites-sums.md) ([script](../../checks/regressions/readers/dead-console-node-takes-a-left-out-sites-sums.md))
- [deleted-keys-lose-table](deleted-keys-lose-table.md)
- [key-filter-empties-table](key-filter-empties-table.md)
- [keyless-latest-is-emptied](keyless-latest-is-emptied.md) ([script](../../checks/regressions/tables/keyless-latest-is-emptied.md))
- [known-n43-latest-keeps-every-key](known-n43-latest-keeps-every-key.md)
- [lost-table-acknowledges-inserts](lost-table-acknowledges-inserts.md) ([script](../../checks/regressions/copies/lost-table-acknowledges-inserts.md))
- [peer-after-other-column](peer-after-other-column.md) ([script](../../checks/regressions/senders/peer-after-other-column.md))
- [waiting-reader-stops-at-an-upgrade](waiting-reader-stops-at-an-upgrade.md)
- rebuilt-site-takes-other-sites-table-rows ([script](../../checks/regressions/tables/rebuilt-site-takes-other-sites-table-rows.md))
- [receipt-from-one-machine](receipt-from-one-machine.md) ([script](../../checks/regressions/saving/receipt-from-one-machine.md))
- [replaced-table-loses-its-slices](replaced-table-loses-its-slices.md) ([script](../../checks/regressions/tables/replaced-table-loses-its-slices.md))
- [second-of-changes-blocks-a-table](second-of-changes-blocks-a-table.md) ([script](../../checks/regressions/isolation/second-of-changes-blocks-a-table.md))
- [split-of-paused-table](split-of-paused-table.md)
- [stopped-young-table-lost](stopped-young-table-lost.md)
- [swapped-disks-lose-a-waiting-querys-table](swapped-disks-lose-a-waiting-querys-table.md) ([script](../../checks/regressions/copies/swapped-disks-lose-a-waiting-querys-table.md))
- [table-lost-by-key-filter](table-lost-by-key-filter.md)
- [table-moved-during-stall](table-moved-during-stall.md) ([script](../../checks/regressions/tables/table-moved-during-stall.md))
- [table-on-one-disk](table-on-one-disk.md)
- [table-replica-not-replaced-in-a-cut](table-replica-not-replaced-in-a-cut.md)
- [table-split-then-restart](table-split-then-restart.md)
- [table-started-in-a-cut](table-started-in-a-cut.md)
- [table-too-large-to-compact](table-too-large-to-compact.md)
- [union-branch-empties-table](union-branch-empties-table.md) ([script](../../checks/regressions/tables/union-branch-empties-table.md))

## An acknowledged change of a table shows, and undoes no later one

- [delete-reads-a-table-defined-after-it](delete-reads-a-table-defined-after-it.md) ([script](../../checks/regressions/tables/delete-reads-a-table-defined-after-it.md))
- [dry-run-of-a-load-deletes-the-rows](dry-run-of-a-load-deletes-the-rows.md) ([script](../../checks/regressions/tables/dry-run-of-a-load-deletes-the-rows.md))
- [editor-denies-its-changes](editor-denies-its-changes.md)
- [ended-changes-refuse-a-swap](ended-changes-refuse-a-swap.md) ([script](../../checks/regressions/tables/ended-changes-refuse-a-swap.md))
- [far-inserts-hold-up-near-writers](far-inserts-hold-up-near-writers.md) ([script](../../checks/regressions/tables/far-inserts-hold-up-near-writers.md))
- held-change-undoes-a-later-one ([script](../../checks/regressions/tables/held-change-undoes-a-later-one.md))
- [insert-lands-in-dropped-table](insert-lands-in-dropped-table.md) ([script](../../checks/regressions/tables/insert-lands-in-dropped-table.md))
- [jitter-fails-far-table-reads](jitter-fails-far-table-reads.md) ([script](../../checks/regressions/tables/jitter-fails-far-table-reads.md))
- [known-n19-insert-outlives-a-delete-by-a-condition](known-n19-insert-outlives-a-delete-by-a-condition.md)
- large-table-load-never-lands ([script](../../checks/regressions/tables/large-table-load-never-lands.md))
- [load-blanks-site-and-region](load-blanks-site-and-region.md) ([script](../../checks/regressions/tables/load-blanks-site-and-region.md))
- [load-drops-row-like-header](load-drops-row-like-header.md) ([script](../../checks/regressions/tables/load-drops-row-like-header.md))
- [load-merges-spreadsheet-keys](load-merges-spreadsheet-keys.md) ([script](../../checks/regressions/tables/load-merges-spreadsheet-keys.md))
- [load-refuses-plain-dates](load-refuses-plain-dates.md) ([script](../../checks/regressions/tables/load-refuses-plain-dates.md))
- [load-takes-a-second-header-for-a-row](load-takes-a-second-header-for-a-row.md) ([script](../../checks/regressions/tables/load-takes-a-second-header-for-a-row.md))
- [load-takes-the-wrong-separator](load-takes-the-wrong-separator.md) ([script](../../checks/regressions/tables/load-takes-the-wrong-separator.md))
- [mute-button-undoes-a-change](mute-button-undoes-a-change.md) ([script](../../checks/regressions/customers/mute-button-undoes-a-change.md))
- [page-ticks-unseen-region](page-ticks-unseen-region.md)
- [paused-table-never-moves](paused-table-never-moves.md)
- [placer-that-loses-large-packets-stays](placer-that-loses-large-packets-stays.md) ([script](../../checks/regressions/catalog/placer-that-loses-large-packets-stays.md))
- [raised-work-quota-does-not-hold](raised-work-quota-does-not-hold.md) ([script](../../checks/regressions/customers/raised-work-quota-does-not-hold.md))
- [reader-stays-at-stale-nodes](reader-stays-at-stale-nodes.md)
- [removed-console-node-takes-history-along](removed-console-node-takes-history-along.md) ([script](../../checks/regressions/copies/removed-console-node-takes-history-along.md))
- [slow-insert-undoes-a-tenants-delete-by-key](slow-insert-undoes-a-tenants-delete-by-key.md) ([script](../../checks/regressions/tables/slow-insert-undoes-a-tenants-delete-by-key.md))
- [slow-read-shuts-out-other-tables](slow-read-shuts-out-other-tables.md) ([script](../../checks/regressions/tables/slow-read-shuts-out-other-tables.md))
- [steady-pipeline-is-refused-for-ever](steady-pipeline-is-refused-for-ever.md) ([script](../../checks/regressions/tables/steady-pipeline-is-refused-for-ever.md))
- [swap-misses-a-key-in-another-form](swap-misses-a-key-in-another-form.md) ([script](../../checks/regressions/tables/swap-misses-a-key-in-another-form.md))
- [swap-undoes-a-slow-insert](swap-undoes-a-slow-insert.md) ([script](../../checks/regressions/tables/swap-undoes-a-slow-insert.md))
- [table-within-its-eighth-is-refused](table-within-its-eighth-is-refused.md) ([script](../../checks/regressions/isolation/table-within-its-eighth-is-refused.md))
- [unanswered-insert-undoes-delete](unanswered-insert-undoes-delete.md) ([script](../../checks/regressions/tables/unanswered-insert-undoes-delete.md))
- version-misses-a-change-under-way ([script](../../checks/regressions/tables/version-misses-a-change-under-way.md))

## The PostgreSQL port does what PostgreSQL does, or refuses

- [delete-with-a-column-as-pattern-differs](delete-with-a-column-as-pattern-differs.md) ([script](../../checks/regressions/tables/delete-with-a-column-as-pattern-differs.md))
- [asyncpg-sends-no-array-of-numbers](asyncpg-sends-no-array-of-numbers.md) ([script](../../checks/regressions/tables/asyncpg-sends-no-array-of-numbers.md))
- [delete-and-select-find-different-rows](delete-and-select-find-different-rows.md)
- [failed-statements-keep-their-delete](failed-statements-keep-their-delete.md) ([script](../../checks/regressions/tables/failed-statements-keep-their-delete.md))
- [ordinary-driver-calls-are-refused](ordinary-driver-calls-are-refused.md) ([script](../../checks/regressions/tables/ordinary-driver-calls-are-refused.md))
- [past-versions-block-suspension](past-versions-block-suspension.md) ([script](../../checks/regressions/placer/past-versions-block-suspension.md))
- [postgres-sink-drops-kept-sites](postgres-sink-drops-kept-sites.md)
- [printed-time-is-misread](printed-time-is-misread.md)
- [read-results-stay-in-memory](read-results-stay-in-memory.md) ([script](../../checks/regressions/results/read-results-stay-in-memory.md))
- [rollback-after-chain-undoes-nothing](rollback-after-chain-undoes-nothing.md) ([script](../../checks/regressions/tables/rollback-after-chain-undoes-nothing.md))
- [serializable-transaction-loses-a-change](serializable-transaction-loses-a-change.md) ([script](../../checks/regressions/tables/serializable-transaction-loses-a-change.md))
- database-has-two-names ([script](../../checks/regressions/history/database-has-two-names.md))
- tools-cannot-list-columns ([script](../../checks/regressions/history/tools-cannot-list-columns.md))
- tools-list-the-catalog ([script](../../checks/regressions/history/tools-list-the-catalog.md))
- [transaction-takes-200-deletes](transaction-takes-200-deletes.md) ([script](../../checks/regressions/tables/transaction-takes-200-deletes.md))
- [untyped-numbers-change-no-rows](untyped-numbers-change-no-rows.md) ([script](../../checks/regressions/tables/untyped-numbers-change-no-rows.md))

## An answer or an export equals the receipts, or is refused

- [report-with-a-derived-end-is-short](report-with-a-derived-end-is-short.md) ([script](../../checks/regressions/history/report-with-a-derived-end-is-short.md))
- [dashboards-are-refused-in-an-outage](dashboards-are-refused-in-an-outage.md) ([script](../../checks/regressions/history/dashboards-are-refused-in-an-outage.md))
- [export-without-a-lost-site-forgets-that-it-was-left-out](export-without-a-lost-site-forgets-that-it-was-left-out.md) ([script](../../checks/regressions/outputs/export-without-a-lost-site-forgets-that-it-was-left-out.md))
- [wrapped-report-is-short-in-an-outage](wrapped-report-is-short-in-an-outage.md) ([script](../../checks/regressions/history/wrapped-report-is-short-in-an-outage.md))
- [table-column-window-time-is-renamed](table-column-window-time-is-renamed.md) ([script](../../checks/regressions/history/table-column-window-time-is-renamed.md))
- [renamed-address-column-turns-to-text](renamed-address-column-turns-to-text.md) ([script](../../checks/regressions/history/renamed-address-column-turns-to-text.md))
- [sql-command-misreads-accents](sql-command-misreads-accents.md) ([script](../../checks/regressions/history/sql-command-misreads-accents.md))
- [left-out-is-false-for-a-reader](left-out-is-false-for-a-reader.md) ([script](../../checks/regressions/readers/left-out-is-false-for-a-reader.md))
- [overlapping-exports-count-twice-across-add-column](overlapping-exports-count-twice-across-add-column.md) ([script](../../checks/regressions/outputs/overlapping-exports-count-twice-across-add-column.md))
- [packed-reader-forgets-a-left-out-site](packed-reader-forgets-a-left-out-site.md) ([script](../../checks/regressions/readers/packed-reader-forgets-a-left-out-site.md))
- added-address-column-stays-mapped ([script](../../checks/regressions/history/added-address-column-stays-mapped.md))
- [added-column-depends-on-earlier-questions](added-column-depends-on-earlier-questions.md) ([script](../../checks/regressions/history/added-column-depends-on-earlier-questions.md))
- [added-column-empty-in-history](added-column-empty-in-history.md) ([script](../../checks/regressions/history/added-column-empty-in-history.md))
- answer-does-not-name-a-left-out-site ([script](../../checks/regressions/history/answer-does-not-name-a-left-out-site.md))
- [answers-omit-a-trio-that-lost-its-disks](answers-omit-a-trio-that-lost-its-disks.md) ([script](../../checks/regressions/history/answers-omit-a-trio-that-lost-its-disks.md))
- [bit-misread-once](bit-misread-once.md)
- constant-key-stays-in-the-total ([script](../../checks/regressions/history/constant-key-stays-in-the-total.md))
- cut-off-node-answers-without-newest ([script](../../checks/regressions/history/cut-off-node-answers-without-newest.md))
- [cut-off-node-denies-what-is-new](cut-off-node-denies-what-is-new.md) ([script](../../checks/regressions/tables/cut-off-node-denies-what-is-new.md))
- damaged-parquet-is-believed ([script](../../checks/regressions/history/damaged-parquet-is-believed.md))
- damaged-part-blames-the-question ([script](../../checks/regressions/history/damaged-part-blames-the-question.md))
- dashboard-goes-blank-in-an-outage ([script](../../checks/regressions/history/dashboard-goes-blank-in-an-outage.md))
- [decimal-parameter-rounds-the-column](decimal-parameter-rounds-the-column.md) ([script](../../checks/regressions/history/decimal-parameter-rounds-the-column.md))
- [dot-calls-give-wrong-top-rows](dot-calls-give-wrong-top-rows.md) ([script](../../checks/regressions/history/dot-calls-give-wrong-top-rows.md))
- drawn-questions-differ ([script](../../checks/regressions/history/drawn-questions-differ.md))
- emptied-parquet-fails-every-question ([script](../../checks/regressions/history/emptied-parquet-fails-every-question.md))
- [export-cut-short-behind-nginx](export-cut-short-behind-nginx.md)
- export-merges-one-offs ([script](../../checks/regressions/outputs/export-merges-one-offs.md))
- [export-misses-a-suspension](export-misses-a-suspension.md) ([script](../../checks/regressions/outputs/export-misses-a-suspension.md))
- [export-needs-the-table-trio](export-needs-the-table-trio.md) ([script](../../checks/regressions/copies/export-needs-the-table-trio.md))
- [export-of-held-windows-lacks-rows](export-of-held-windows-lacks-rows.md)
- [export-of-suspended-site](export-of-suspended-site.md) ([script](../../checks/regressions/outputs/export-of-suspended-site.md))
- [export-omits-arrived](export-omits-arrived.md) ([script](../../checks/regressions/saving/export-omits-arrived.md))
- [export-options-ignored](export-options-ignored.md)
- [far-time-fails-questions](far-time-fails-questions.md) ([script](../../checks/regressions/history/far-time-fails-questions.md))
- [fractional-parameter-is-rounded](fractional-parameter-is-rounded.md) ([script](../../checks/regressions/tables/fractional-parameter-is-rounded.md))
- [full-batch-fails-exports-after-add-column](full-batch-fails-exports-after-add-column.md)
- [full-member-exports-nothing](full-member-exports-nothing.md)
- [known-n88-similar-names](known-n88-similar-names.md)
- [large-table-fails-questions](large-table-fails-questions.md) ([script](../../checks/regressions/history/large-table-fails-questions.md))
- localtimestamp-is-not-now ([script](../../checks/regressions/history/localtimestamp-is-not-now.md))
- [monthly-report-omits-suspended-site](monthly-report-omits-suspended-site.md) ([script](../../checks/regressions/history/monthly-report-omits-suspended-site.md))
- [names-that-questions-cannot-use](names-that-questions-cannot-use.md) ([script](../../checks/regressions/history/names-that-questions-cannot-use.md))
- [new-site-rows-missing-from-answers](new-site-rows-missing-from-answers.md) ([script](../../checks/regressions/history/new-site-rows-missing-from-answers.md))
- [no-byte-left-refuses-questions](no-byte-left-refuses-questions.md)
- numeric-product-rounds-a-column ([script](../../checks/regressions/history/numeric-product-rounds-a-column.md))
- [oldest-window-of-one-trio](oldest-window-of-one-trio.md)
- one-full-disk-refuses-questions ([script](../../checks/regressions/history/one-full-disk-refuses-questions.md))
- [paused-node-replays-abandoned-insert](paused-node-replays-abandoned-insert.md) ([script](../../checks/regressions/tables/paused-node-replays-abandoned-insert.md))
- [probe-goes-back-to-failed-node](probe-goes-back-to-failed-node.md)
- [quiet-agent-hangs-after-refusal](quiet-agent-hangs-after-refusal.md) ([script](../../checks/regressions/connectors/quiet-agent-hangs-after-refusal.md))
- [quiet-export-passes-for-an-empty-table](quiet-export-passes-for-an-empty-table.md) ([script](../../checks/regressions/outputs/quiet-export-passes-for-an-empty-table.md))
- ratio-of-sums-is-truncated ([script](../../checks/regressions/history/ratio-of-sums-is-truncated.md))
- [refused-at-a-move-is-late](refused-at-a-move-is-late.md)
- [remade-table-read-by-old-columns](remade-table-read-by-old-columns.md)
- [replaced-tables-stop-sql](replaced-tables-stop-sql.md)
- [report-lacks-waiting-windows](report-lacks-waiting-windows.md) ([script](../../checks/regressions/history/report-lacks-waiting-windows.md))
- [retired-site-fails-raw-questions](retired-site-fails-raw-questions.md) ([script](../../checks/regressions/history/retired-site-fails-raw-questions.md))
- retyped-column-breaks-history ([script](../../checks/regressions/history/retyped-column-breaks-history.md))
- rot-in-older-parquet-is-believed ([script](../../checks/regressions/history/rot-in-older-parquet-is-believed.md))
- [run-fills-a-table-from-before-it-began](run-fills-a-table-from-before-it-began.md) ([script](../../checks/regressions/outputs/run-fills-a-table-from-before-it-began.md))
- [run-hides-missing-table-rows](run-hides-missing-table-rows.md) ([script](../../checks/regressions/sql/run-hides-missing-table-rows.md))
- [run-merges-one-offs-that-differ-in-another-field](run-merges-one-offs-that-differ-in-another-field.md) ([script](../../checks/regressions/outputs/run-merges-one-offs-that-differ-in-another-field.md))
- [run-reordered-batch](run-reordered-batch.md)
- [run-takes-keyed-tables-for-empty](run-takes-keyed-tables-for-empty.md)
- select-and-delete-disagree-on-addresses ([script](../../checks/regressions/history/select-and-delete-disagree-on-addresses.md))
- [slow-export-blocks-other-exports](slow-export-blocks-other-exports.md) ([script](../../checks/regressions/saving/slow-export-blocks-other-exports.md))
- [slow-probe-blocks-braid-export](slow-probe-blocks-braid-export.md) ([script](../../checks/regressions/saving/slow-probe-blocks-braid-export.md))
- sql-sums-a-cut-window ([script](../../checks/regressions/history/sql-sums-a-cut-window.md))
- [suggested-question-is-refused](suggested-question-is-refused.md)
- [woken-node-omits-new-trio](woken-node-omits-new-trio.md) ([script](../../checks/regressions/history/woken-node-omits-new-trio.md))

## Nothing gives up a last copy, and nothing is kept for ever

- [cut-off-region-loses-rows](cut-off-region-loses-rows.md) ([script](../../checks/regressions/tables/cut-off-region-loses-rows.md))
- [dead-probes-add-up-to-an-outage](dead-probes-add-up-to-an-outage.md)
- [default-size-limit-deletes-saved-rows](default-size-limit-deletes-saved-rows.md)
- [hanging-function-outlives-a-handover](hanging-function-outlives-a-handover.md) ([script](../../checks/regressions/readers/hanging-function-outlives-a-handover.md))
- [held-query-hides-uncopied-results](held-query-hides-uncopied-results.md) ([script](../../checks/regressions/readers/held-query-hides-uncopied-results.md))
- [known-n6-down-node-with-last-copy-is-removed](known-n6-down-node-with-last-copy-is-removed.md) ([script](../../checks/regressions/copies/known-n6-down-node-with-last-copy-is-removed.md))
- [last-copy-of-results-may-stop](last-copy-of-results-may-stop.md)
- [long-stall-leaves-hole-in-kept-results](long-stall-leaves-hole-in-kept-results.md) ([script](../../checks/regressions/copies/long-stall-leaves-hole-in-kept-results.md))
- [long-stop-leaves-hole-in-history](long-stop-leaves-hole-in-history.md) ([script](../../checks/regressions/copies/long-stop-leaves-hole-in-history.md))
- [longer-retention-awaits-deleted-seals](longer-retention-awaits-deleted-seals.md)
- [moved-consoles-lose-results](moved-consoles-lose-results.md) ([script](../../checks/regressions/results/moved-consoles-lose-results.md))
- [moved-seat-leaves-raw-rows-on-one-machine](moved-seat-leaves-raw-rows-on-one-machine.md) ([script](../../checks/regressions/copies/moved-seat-leaves-raw-rows-on-one-machine.md))
- [ok-to-stop-beside-full-disk](ok-to-stop-beside-full-disk.md)
- [ok-to-stop-full-disk](ok-to-stop-full-disk.md)
- [ok-to-stop-ignores-machines](ok-to-stop-ignores-machines.md) ([script](../../checks/regressions/saving/ok-to-stop-ignores-machines.md))
- [ok-to-stop-lets-a-suspended-sites-batches-go](ok-to-stop-lets-a-suspended-sites-batches-go.md) ([script](../../checks/regressions/readers/ok-to-stop-lets-a-suspended-sites-batches-go.md))
- [ok-to-stop-takes-an-outage-for-a-retirement](ok-to-stop-takes-an-outage-for-a-retirement.md) ([script](../../checks/regressions/readers/ok-to-stop-takes-an-outage-for-a-retirement.md))
- [only-consoles-go-after-a-suspension](only-consoles-go-after-a-suspension.md) ([script](../../checks/regressions/readers/only-consoles-go-after-a-suspension.md))
- [refilled-rows-cannot-be-replayed](refilled-rows-cannot-be-replayed.md) ([script](../../checks/regressions/copies/refilled-rows-cannot-be-replayed.md))
- removed-consoles-lose-results ([script](../../checks/regressions/results/removed-consoles-lose-results.md))
- [removed-keeper-leaves-one-copy](removed-keeper-leaves-one-copy.md) ([script](../../checks/regressions/copies/removed-keeper-leaves-one-copy.md))
- [removed-node-stays-ready](removed-node-stays-ready.md)
- [removed-node-takes-table](removed-node-takes-table.md)
- [removed-site-stays-suspended](removed-site-stays-suspended.md) ([script](../../checks/regressions/sites/removed-site-stays-suspended.md))
- [replaced-reader-fills-a-shared-latest-otherwise](replaced-reader-fills-a-shared-latest-otherwise.md) ([script](../../checks/regressions/tables/replaced-reader-fills-a-shared-latest-otherwise.md))
- [retired-site-takes-the-tables-along](retired-site-takes-the-tables-along.md) ([script](../../checks/regressions/copies/retired-site-takes-the-tables-along.md))
- [retired-trio-takes-the-tables-along](retired-trio-takes-the-tables-along.md) ([script](../../checks/regressions/copies/retired-trio-takes-the-tables-along.md))
- [returning-member-undoes-longer-retention](returning-member-undoes-longer-retention.md) ([script](../../checks/regressions/saving/returning-member-undoes-longer-retention.md))
- [short-of-room-leaves-hole](short-of-room-leaves-hole.md) ([script](../../checks/regressions/history/short-of-room-leaves-hole.md))
- [size-limit-sums-unequal-spans](size-limit-sums-unequal-spans.md) ([script](../../checks/regressions/history/size-limit-sums-unequal-spans.md))
- [stranded-query-holds-all-logs](stranded-query-holds-all-logs.md)
- [suspension-holds-logs](suspension-holds-logs.md)
- [unreadable-file-counts-as-a-copy](unreadable-file-counts-as-a-copy.md)
- [waiting-query-holds-all-logs](waiting-query-holds-all-logs.md)

## A restore can be run again, and undoes no later change

- [abandoned-restore-undoes-a-drop](abandoned-restore-undoes-a-drop.md) ([script](../../checks/regressions/catalog/abandoned-restore-undoes-a-drop.md))
- [backup-at-a-returning-node-lacks-tables](backup-at-a-returning-node-lacks-tables.md)
- [restore-drops-priorities-and-slices-in-silence](restore-drops-priorities-and-slices-in-silence.md) ([script](../../checks/regressions/readers/restore-drops-priorities-and-slices-in-silence.md))
- backup-omits-stopped-query ([script](../../checks/regressions/catalog/backup-omits-stopped-query.md))
- [backup-silently-outdated](backup-silently-outdated.md) ([script](../../checks/regressions/catalog/backup-silently-outdated.md))
- [backup-times-out-with-many-tables](backup-times-out-with-many-tables.md) ([script](../../checks/regressions/copies/backup-times-out-with-many-tables.md))
- [long-retention-refuses-restore](long-retention-refuses-restore.md)
- [many-full-tenants-refuse-backups](many-full-tenants-refuse-backups.md) ([script](../../checks/regressions/customers/many-full-tenants-refuse-backups.md))
- [one-comment-refuses-a-whole-restore](one-comment-refuses-a-whole-restore.md) ([script](../../checks/regressions/copies/one-comment-refuses-a-whole-restore.md))
- [restore-changes-queries](restore-changes-queries.md)
- [restore-doubles-a-name](restore-doubles-a-name.md) ([script](../../checks/regressions/copies/restore-doubles-a-name.md))
- [restore-fills-a-table-it-refused](restore-fills-a-table-it-refused.md) ([script](../../checks/regressions/copies/restore-fills-a-table-it-refused.md))
- [restore-never-reaches-later-tables](restore-never-reaches-later-tables.md) ([script](../../checks/regressions/copies/restore-never-reaches-later-tables.md))
- restore-refused-for-retired-site ([script](../../checks/regressions/catalog/restore-refused-for-retired-site.md))
- [restore-refused-whole-at-query-limit](restore-refused-whole-at-query-limit.md) ([script](../../checks/regressions/copies/restore-refused-whole-at-query-limit.md))
- restore-refuses-old-comment ([script](../../checks/regressions/catalog/restore-refuses-old-comment.md))
- [restore-refuses-stream-with-same-columns](restore-refuses-stream-with-same-columns.md) ([script](../../checks/regressions/copies/restore-refuses-stream-with-same-columns.md))
- [restore-reorders-old-query](restore-reorders-old-query.md) ([script](../../checks/regressions/catalog/restore-reorders-old-query.md))
- [restore-rolls-back-definition](restore-rolls-back-definition.md)
- [restore-leaves-out-a-table-over-results](restore-leaves-out-a-table-over-results.md) ([script](../../checks/regressions/readers/restore-leaves-out-a-table-over-results.md))
- [restore-shortens-raw-retention](restore-shortens-raw-retention.md) ([script](../../checks/regressions/copies/restore-shortens-raw-retention.md))
- [restore-skips-table-in-silence](restore-skips-table-in-silence.md) ([script](../../checks/regressions/copies/restore-skips-table-in-silence.md))
- [second-restore-changes-old-limit](second-restore-changes-old-limit.md)
- [second-restore-leaves-table-half-filled](second-restore-leaves-table-half-filled.md) ([script](../../checks/regressions/copies/second-restore-leaves-table-half-filled.md))
- [sound-asof-join-is-not-restored](sound-asof-join-is-not-restored.md) ([script](../../checks/regressions/catalog/sound-asof-join-is-not-restored.md))

## What any release stored opens whole

- [finished-segment-of-0.5-ends-node](finished-segment-of-0.5-ends-node.md) ([script](../../checks/regressions/saving/finished-segment-of-0.5-ends-node.md))
- [kafka-agent-disowns-spool-of-0.5](kafka-agent-disowns-spool-of-0.5.md) ([script](../../checks/regressions/connectors/kafka-agent-disowns-spool-of-0.5.md))
- [narrower-input-refuses-every-upgrade](narrower-input-refuses-every-upgrade.md) ([script](../../checks/regressions/readers/narrower-input-refuses-every-upgrade.md))
- [overtaken-batch-is-late](overtaken-batch-is-late.md)
- [readers-stop-after-a-switch-beside-one-dead-node](readers-stop-after-a-switch-beside-one-dead-node.md) ([script](../../checks/regressions/readers/readers-stop-after-a-switch-beside-one-dead-node.md))
- [replaced-reader-takes-a-column-from-the-wrong-table](replaced-reader-takes-a-column-from-the-wrong-table.md) ([script](../../checks/regressions/readers/replaced-reader-takes-a-column-from-the-wrong-table.md))
- [switch-beside-a-cut-off-region-stops-a-query](switch-beside-a-cut-off-region-stops-a-query.md) ([script](../../checks/regressions/readers/switch-beside-a-cut-off-region-stops-a-query.md))
- [switch-empties-a-table-over-results](switch-empties-a-table-over-results.md) ([script](../../checks/regressions/readers/switch-empties-a-table-over-results.md))
- [switch-with-half-renewed-certificate-ends-all-nodes](switch-with-half-renewed-certificate-ends-all-nodes.md) ([script](../../checks/regressions/readers/switch-with-half-renewed-certificate-ends-all-nodes.md))
- [wider-input-refuses-every-upgrade](wider-input-refuses-every-upgrade.md) ([script](../../checks/regressions/readers/wider-input-refuses-every-upgrade.md))
- refilled-rows-of-0.5-cannot-be-replayed ([script](../../checks/regressions/copies/refilled-rows-of-0.5-cannot-be-replayed.md))
- [released-raw-rows-do-not-open](released-raw-rows-do-not-open.md)
- [remade-query-gives-dropped-rows](remade-query-gives-dropped-rows.md) ([script](../../checks/regressions/history/remade-query-gives-dropped-rows.md))
- resend-across-upgrade-counts-twice ([script](../../checks/regressions/saving/resend-across-upgrade-counts-twice.md))
- [second-time-column-of-0.5-fails-a-replay](second-time-column-of-0.5-fails-a-replay.md) ([script](../../checks/regressions/copies/second-time-column-of-0.5-fails-a-replay.md))
- [stored-time-bound-counts-one-second](stored-time-bound-counts-one-second.md)
- upgrade ([script](../../checks/regressions/catalog/upgrade.md))
- [upgrade-changes-late-counts](upgrade-changes-late-counts.md)
- [upgrade-hides-kept-rows](upgrade-hides-kept-rows.md) ([script](../../checks/regressions/history/upgrade-hides-kept-rows.md))
- [upgrade-takes-expiry-for-a-gap](upgrade-takes-expiry-for-a-gap.md) ([script](../../checks/regressions/history/upgrade-takes-expiry-for-a-gap.md))
- [upgraded-late-rows-missing-from-history](upgraded-late-rows-missing-from-history.md) ([script](../../checks/regressions/copies/upgraded-late-rows-missing-from-history.md))
- [upgraded-query-loses-results-to-retention](upgraded-query-loses-results-to-retention.md) ([script](../../checks/regressions/copies/upgraded-query-loses-results-to-retention.md))
- [upgraded-query-moves-to-emptier-table](upgraded-query-moves-to-emptier-table.md) ([script](../../checks/regressions/tables/upgraded-query-moves-to-emptier-table.md))
- [upgraded-table-is-not-shared](upgraded-table-is-not-shared.md) ([script](../../checks/regressions/tables/upgraded-table-is-not-shared.md))
- [upgraded-waiting-reader-stays-apart](upgraded-waiting-reader-stays-apart.md) ([script](../../checks/regressions/tables/upgraded-waiting-reader-stays-apart.md))
- waiting-query-misses-upgraded-late-rows ([script](../../checks/regressions/late-rows/waiting-query-misses-upgraded-late-rows.md))

## A token opens only what it should, and a tenant harms no other

- [revoked-tenant-keeps-named-tokens](revoked-tenant-keeps-named-tokens.md) ([script](../../checks/regressions/access/revoked-tenant-keeps-named-tokens.md))
- [one-statement-freezes-the-postgres-port](one-statement-freezes-the-postgres-port.md) ([script](../../checks/regressions/customers/one-statement-freezes-the-postgres-port.md))
- [impatient-tenant-escapes-its-quota](impatient-tenant-escapes-its-quota.md) ([script](../../checks/regressions/customers/impatient-tenant-escapes-its-quota.md))
- [one-tenants-time-breaks-staffs-select](one-tenants-time-breaks-staffs-select.md) ([script](../../checks/regressions/customers/one-tenants-time-breaks-staffs-select.md))
- [console-keeps-the-last-customer](console-keeps-the-last-customer.md)
- [expired-renewal-is-taken](expired-renewal-is-taken.md)
- expired-token-looks-like-a-network-fault ([script](../../checks/regressions/access/expired-token-looks-like-a-network-fault.md))
- [export-outlives-revocation](export-outlives-revocation.md)
- [known-k25-revoked-token-at-a-cut-off-site](known-k25-revoked-token-at-a-cut-off-site.md)
- [known-n27-tenants-work-adds-up](known-n27-tenants-work-adds-up.md)
- [known-n28-a-readers-flood](known-n28-a-readers-flood.md)
- [known-n29-one-secret](known-n29-one-secret.md)
- [known-n30-a-taken-key-shows](known-n30-a-taken-key-shows.md)
- [lost-network-locks-a-tenant-out-of-sql](lost-network-locks-a-tenant-out-of-sql.md) ([script](../../checks/regressions/customers/lost-network-locks-a-tenant-out-of-sql.md))
- many-tenants-delay-alerts ([script](../../checks/regressions/customers/many-tenants-delay-alerts.md))
- [mended-secret-never-reloaded](mended-secret-never-reloaded.md) ([script](../../checks/regressions/access/mended-secret-never-reloaded.md))
- [old-key-outlives-rotation](old-key-outlives-rotation.md)
- [one-large-tenant-stops-the-query](one-large-tenant-stops-the-query.md) ([script](../../checks/regressions/customers/one-large-tenant-stops-the-query.md))
- [one-tenants-reloads-lock-the-table](one-tenants-reloads-lock-the-table.md) ([script](../../checks/regressions/customers/one-tenants-reloads-lock-the-table.md))
- [rank-below-two-stops-late-rows](rank-below-two-stops-late-rows.md)
- reader-floods-ok-to-stop ([script](../../checks/regressions/isolation/reader-floods-ok-to-stop.md))
- [revoked-sessions-lock-a-tenant-out](revoked-sessions-lock-a-tenant-out.md) ([script](../../checks/regressions/customers/revoked-sessions-lock-a-tenant-out.md))
- [revoked-token-after-site-restart](revoked-token-after-site-restart.md) ([script](../../checks/regressions/access/revoked-token-after-site-restart.md))
- [revoked-token-changes-the-catalog](revoked-token-changes-the-catalog.md)
- [revoking-a-slip-succeeds](revoking-a-slip-succeeds.md) ([script](../../checks/regressions/customers/revoking-a-slip-succeeds.md))
- [secret-change-missed-at-start](secret-change-missed-at-start.md)
- [tenant-with-a-blank-cant-be-revoked](tenant-with-a-blank-cant-be-revoked.md) ([script](../../checks/regressions/customers/tenant-with-a-blank-cant-be-revoked.md))
- [tenants-get-each-others-more-rows](tenants-get-each-others-more-rows.md) ([script](../../checks/regressions/customers/tenants-get-each-others-more-rows.md))
- [tenants-insert-floods-a-narrow-link](tenants-insert-floods-a-narrow-link.md) ([script](../../checks/regressions/customers/tenants-insert-floods-a-narrow-link.md))
- [tenants-questions-end-after-5-s](tenants-questions-end-after-5-s.md) ([script](../../checks/regressions/customers/tenants-questions-end-after-5-s.md))
- [tokens-outlast-their-rights](tokens-outlast-their-rights.md)

## An alert notifies once, and only when its rule is met

- [alert-labels-collide](alert-labels-collide.md)
- [alert-limit-is-miscounted](alert-limit-is-miscounted.md) ([script](../../checks/regressions/outputs/alert-limit-is-miscounted.md))
- [alert-setting-change-resolves-stale-alerts](alert-setting-change-resolves-stale-alerts.md) ([script](../../checks/regressions/customers/alert-setting-change-resolves-stale-alerts.md))
- [alertmanager-warning-never-clears](alertmanager-warning-never-clears.md) ([script](../../checks/regressions/customers/alertmanager-warning-never-clears.md))
- [alerts-missed-after-console-restart](alerts-missed-after-console-restart.md) ([script](../../checks/regressions/customers/alerts-missed-after-console-restart.md))
- [alerts-missed-after-mend](alerts-missed-after-mend.md) ([script](../../checks/regressions/customers/alerts-missed-after-mend.md))
- [alerts-need-the-scripts-case](alerts-need-the-scripts-case.md)
- [deleted-muted-rule-alerts](deleted-muted-rule-alerts.md) ([script](../../checks/regressions/customers/deleted-muted-rule-alerts.md))
- [edited-rule-fires-for-its-old-self](edited-rule-fires-for-its-old-self.md) ([script](../../checks/regressions/customers/edited-rule-fires-for-its-old-self.md))
- [known-n86-restart-resolves-stale-alerts](known-n86-restart-resolves-stale-alerts.md)
- [minutely-alert-flaps](minutely-alert-flaps.md)
- [more-lateness-resolves-alerts](more-lateness-resolves-alerts.md)
- [open-alerts-differ-from-the-recipe](open-alerts-differ-from-the-recipe.md) ([script](../../checks/regressions/customers/open-alerts-differ-from-the-recipe.md))
- [origin-rule-miscounts-its-peers](origin-rule-miscounts-its-peers.md) ([script](../../checks/regressions/customers/origin-rule-miscounts-its-peers.md))
- [origin-rule-misses-a-path-with-an-as-set](origin-rule-misses-a-path-with-an-as-set.md) ([script](../../checks/regressions/customers/origin-rule-misses-a-path-with-an-as-set.md))
- [reordered-resend-gets-409](reordered-resend-gets-409.md)
- [restarted-alertmanager-loses-an-alert](restarted-alertmanager-loses-an-alert.md) ([script](../../checks/regressions/customers/restarted-alertmanager-loses-an-alert.md))
- [rule-form-saves-what-it-does-not-show](rule-form-saves-what-it-does-not-show.md)
- [slower-rule-never-fires-for-a-periodic-probe](slower-rule-never-fires-for-a-periodic-probe.md) ([script](../../checks/regressions/customers/slower-rule-never-fires-for-a-periodic-probe.md))
- [stale-alert-looks-current](stale-alert-looks-current.md)
- [stall-prolongs-an-alert](stall-prolongs-an-alert.md) ([script](../../checks/regressions/outputs/stall-prolongs-an-alert.md))

## A sender delivers what it was given, and forgets it only after its receipt

- [agent-by-host-names-saves-nothing-with-one-node-down](agent-by-host-names-saves-nothing-with-one-node-down.md) ([script](../../checks/regressions/senders/agent-by-host-names-saves-nothing-with-one-node-down.md))
- agent-counts-a-backlog-as-now ([script](../../checks/regressions/senders/agent-counts-a-backlog-as-now.md))
- [agent-dies-of-its-own-empty-batches](agent-dies-of-its-own-empty-batches.md)
- [agent-drops-values-of-added-column](agent-drops-values-of-added-column.md) ([script](../../checks/regressions/connectors/agent-drops-values-of-added-column.md))
- agent-needs-its-own-name-to-resolve ([script](../../checks/regressions/senders/agent-needs-its-own-name-to-resolve.md))
- [agent-stays-behind-on-narrow-link](agent-stays-behind-on-narrow-link.md) ([script](../../checks/regressions/senders/agent-stays-behind-on-narrow-link.md))
- [backlog-by-series-gives-short-windows](backlog-by-series-gives-short-windows.md) ([script](../../checks/regressions/connectors/backlog-by-series-gives-short-windows.md))
- [backlogs-recent-row-holds-windows](backlogs-recent-row-holds-windows.md)
- [blocked-routes-agent-ignores-sigterm](blocked-routes-agent-ignores-sigterm.md) ([script](../../checks/regressions/senders/blocked-routes-agent-ignores-sigterm.md))
- [capital-value-column-stays-null](capital-value-column-stays-null.md) ([script](../../checks/regressions/connectors/capital-value-column-stays-null.md))
- [changed-address-forgets-pushed-requests](changed-address-forgets-pushed-requests.md) ([script](../../checks/regressions/connectors/changed-address-forgets-pushed-requests.md))
- [clock-step-locks-the-push-agent-out](clock-step-locks-the-push-agent-out.md) ([script](../../checks/regressions/connectors/clock-step-locks-the-push-agent-out.md))
- [column-name-outside-ascii](column-name-outside-ascii.md)
- [dead-replica-stops-expiry](dead-replica-stops-expiry.md) ([script](../../checks/regressions/tables/dead-replica-stops-expiry.md))
- dotted-as-number-has-no-origin ([script](../../checks/regressions/senders/dotted-as-number-has-no-origin.md))
- [duplicate-replies-count-as-pings](duplicate-replies-count-as-pings.md) ([script](../../checks/regressions/connectors/duplicate-replies-count-as-pings.md))
- [empty-entry-drops-a-traceroute](empty-entry-drops-a-traceroute.md) ([script](../../checks/regressions/senders/empty-entry-drops-a-traceroute.md))
- [expired-backlog-ends-the-agent](expired-backlog-ends-the-agent.md) ([script](../../checks/regressions/senders/expired-backlog-ends-the-agent.md))
- [far-duplicates-count-as-pings](far-duplicates-count-as-pings.md) ([script](../../checks/regressions/connectors/far-duplicates-count-as-pings.md))
- [filtered-pipe-gives-empty-windows](filtered-pipe-gives-empty-windows.md) ([script](../../checks/regressions/connectors/filtered-pipe-gives-empty-windows.md))
- [finished-parcels-rows-miss-their-windows](finished-parcels-rows-miss-their-windows.md)
- [fping-loop-counts-twice](fping-loop-counts-twice.md)
- [full-spool-is-never-sent](full-spool-is-never-sent.md) ([script](../../checks/regressions/senders/full-spool-is-never-sent.md))
- [ingest-list-leads-to-other-site](ingest-list-leads-to-other-site.md)
- interval-report-becomes-rows ([script](../../checks/regressions/connectors/interval-report-becomes-rows.md))
- [kafka-added-field-skips-records](kafka-added-field-skips-records.md) ([script](../../checks/regressions/connectors/kafka-added-field-skips-records.md))
- [kafka-agent-exits-with-its-brokers-name](kafka-agent-exits-with-its-brokers-name.md) ([script](../../checks/regressions/connectors/kafka-agent-exits-with-its-brokers-name.md))
- [kafka-agent-goes-on-with-a-remade-topic](kafka-agent-goes-on-with-a-remade-topic.md)
- [kafka-agent-never-catches-up](kafka-agent-never-catches-up.md) ([script](../../checks/regressions/connectors/kafka-agent-never-catches-up.md))
- [kafka-agent-takes-itself-for-a-rival](kafka-agent-takes-itself-for-a-rival.md) ([script](../../checks/regressions/connectors/kafka-agent-takes-itself-for-a-rival.md))
- [kafka-brokers-power-loss-ends-the-agent](kafka-brokers-power-loss-ends-the-agent.md) ([script](../../checks/regressions/connectors/kafka-brokers-power-loss-ends-the-agent.md))
- [kafka-far-brokers-make-windows-late](kafka-far-brokers-make-windows-late.md) ([script](../../checks/regressions/connectors/kafka-far-brokers-make-windows-late.md))
- [kafka-first-run-skips-records](kafka-first-run-skips-records.md) ([script](../../checks/regressions/connectors/kafka-first-run-skips-records.md))
- kafka-mirrored-group-is-ignored ([script](../../checks/regressions/connectors/kafka-mirrored-group-is-ignored.md))
- [kafka-nan-time-stops-the-agent](kafka-nan-time-stops-the-agent.md) ([script](../../checks/regressions/connectors/kafka-nan-time-stops-the-agent.md))
- [kafka-outage-gives-empty-windows](kafka-outage-gives-empty-windows.md) ([script](../../checks/regressions/connectors/kafka-outage-gives-empty-windows.md))
- [kafka-refused-batch-skips-records](kafka-refused-batch-skips-records.md) ([script](../../checks/regressions/connectors/kafka-refused-batch-skips-records.md))
- [kafka-remade-topic-inherits-offsets](kafka-remade-topic-inherits-offsets.md) ([script](../../checks/regressions/connectors/kafka-remade-topic-inherits-offsets.md))
- [kafka-remade-topic-is-skipped](kafka-remade-topic-is-skipped.md) ([script](../../checks/regressions/connectors/kafka-remade-topic-is-skipped.md))
- [kafka-restart-reorders-a-key](kafka-restart-reorders-a-key.md) ([script](../../checks/regressions/connectors/kafka-restart-reorders-a-key.md))
- [kafka-restart-ties-a-keys-rows](kafka-restart-ties-a-keys-rows.md) ([script](../../checks/regressions/connectors/kafka-restart-ties-a-keys-rows.md))
- [kafka-returning-agent-loses-records](kafka-returning-agent-loses-records.md) ([script](../../checks/regressions/connectors/kafka-returning-agent-loses-records.md))
- [kafka-start-in-outage-drops-a-column](kafka-start-in-outage-drops-a-column.md) ([script](../../checks/regressions/connectors/kafka-start-in-outage-drops-a-column.md))
- [kafka-take-over-counts-records-twice](kafka-take-over-counts-records-twice.md) ([script](../../checks/regressions/connectors/kafka-take-over-counts-records-twice.md))
- [kafka-two-versions-of-a-reference](kafka-two-versions-of-a-reference.md) ([script](../../checks/regressions/connectors/kafka-two-versions-of-a-reference.md))
- [kafka-woken-agent-ends-its-successor](kafka-woken-agent-ends-its-successor.md) ([script](../../checks/regressions/connectors/kafka-woken-agent-ends-its-successor.md))
- [killed-fping-hides-next-run](killed-fping-hides-next-run.md)
- [known-k22-cumulative-fping](known-k22-cumulative-fping.md)
- [known-n10-expired-samples-get-204](known-n10-expired-samples-get-204.md)
- [known-n20-reset-after-a-kill](known-n20-reset-after-a-kill.md)
- [known-n56-saved-batch-back-in-the-spool](known-n56-saved-batch-back-in-the-spool.md)
- [last-loss-of-a-report-counts-as-a-reply](last-loss-of-a-report-counts-as-a-reply.md)
- [leftovers-are-late-with-exit-0](leftovers-are-late-with-exit-0.md) ([script](../../checks/regressions/senders/leftovers-are-late-with-exit-0.md))
- [listener-error-strands-batch](listener-error-strands-batch.md) ([script](../../checks/regressions/senders/listener-error-strands-batch.md))
- [many-routes-lose-their-order](many-routes-lose-their-order.md) ([script](../../checks/regressions/senders/many-routes-lose-their-order.md))
- [named-site-leaves-a-spool-behind](named-site-leaves-a-spool-behind.md) ([script](../../checks/regressions/connectors/named-site-leaves-a-spool-behind.md))
- [nested-rtt-counts-as-lost](nested-rtt-counts-as-lost.md) ([script](../../checks/regressions/senders/nested-rtt-counts-as-lost.md))
- [noexec-tmp-silences-remote-write](noexec-tmp-silences-remote-write.md) ([script](../../checks/regressions/connectors/noexec-tmp-silences-remote-write.md))
- [number-kills-agent-on-pipe](number-kills-agent-on-pipe.md) ([script](../../checks/regressions/senders/number-kills-agent-on-pipe.md))
- [old-rows-hold-up-live-ones](old-rows-hold-up-live-ones.md) ([script](../../checks/regressions/senders/old-rows-hold-up-live-ones.md))
- [one-refusal-behind-proxy-ends-agent](one-refusal-behind-proxy-ends-agent.md) ([script](../../checks/regressions/senders/one-refusal-behind-proxy-ends-agent.md))
- [other-tears-double-a-run](other-tears-double-a-run.md)
- [outage-in-catch-up-is-missed](outage-in-catch-up-is-missed.md) ([script](../../checks/regressions/late-rows/outage-in-catch-up-is-missed.md))
- [overlapping-exports-count-twice](overlapping-exports-count-twice.md)
- [overtaken-sample-wins-latest](overtaken-sample-wins-latest.md) ([script](../../checks/regressions/connectors/overtaken-sample-wins-latest.md))
- [paused-cut-lacks-regions-and-past](paused-cut-lacks-regions-and-past.md)
- [peer-column-in-capitals-is-ignored](peer-column-in-capitals-is-ignored.md) ([script](../../checks/regressions/senders/peer-column-in-capitals-is-ignored.md))
- [piped-feed-keeps-routes-after-kill](piped-feed-keeps-routes-after-kill.md) ([script](../../checks/regressions/connectors/piped-feed-keeps-routes-after-kill.md))
- [piped-feed-keeps-routes-at-its-end](piped-feed-keeps-routes-at-its-end.md) ([script](../../checks/regressions/connectors/piped-feed-keeps-routes-at-its-end.md))
- [pipelined-batches-late-behind-one-off](pipelined-batches-late-behind-one-off.md) ([script](../../checks/regressions/saving/pipelined-batches-late-behind-one-off.md))
- [power-loss-leaves-site-waiting](power-loss-leaves-site-waiting.md) ([script](../../checks/regressions/senders/power-loss-leaves-site-waiting.md))
- [power-loss-stops-the-next-agent](power-loss-stops-the-next-agent.md)
- [prepared-statement-reads-garbage](prepared-statement-reads-garbage.md) ([script](../../checks/regressions/tables/prepared-statement-reads-garbage.md))
- [probe-py-one-row-costs-others](probe-py-one-row-costs-others.md) ([script](../../checks/regressions/senders/probe-py-one-row-costs-others.md))
- [probe-py-rounds-decimals](probe-py-rounds-decimals.md) ([script](../../checks/regressions/senders/probe-py-rounds-decimals.md))
- [probe-that-changes-node-is-late](probe-that-changes-node-is-late.md) ([script](../../checks/regressions/late-rows/probe-that-changes-node-is-late.md))
- [prometheus-backlog-gives-empty-windows](prometheus-backlog-gives-empty-windows.md) ([script](../../checks/regressions/connectors/prometheus-backlog-gives-empty-windows.md))
- prometheus-feeds-measurements ([script](../../checks/regressions/connectors/prometheus-feeds-measurements.md))
- [prometheus-repeats-count-again](prometheus-repeats-count-again.md) ([script](../../checks/regressions/connectors/prometheus-repeats-count-again.md))
- [proxys-404-passes-for-a-nodes](proxys-404-passes-for-a-nodes.md) ([script](../../checks/regressions/senders/proxys-404-passes-for-a-nodes.md))
- pushed-infinities-vanish ([script](../../checks/regressions/connectors/pushed-infinities-vanish.md))
- [pushed-outage-gives-empty-windows](pushed-outage-gives-empty-windows.md)
- [pushed-rows-are-rejected-after-204](pushed-rows-are-rejected-after-204.md) ([script](../../checks/regressions/connectors/pushed-rows-are-rejected-after-204.md))
- pushed-rows-count-once ([script](../../checks/regressions/connectors/pushed-rows-count-once.md))
- pushed-samples-lose-their-order ([script](../../checks/regressions/connectors/pushed-samples-lose-their-order.md))
- [queries-shut-out-large-batch](queries-shut-out-large-batch.md) ([script](../../checks/regressions/isolation/queries-shut-out-large-batch.md))
- [quiet-fping-beside-reports-is-lost](quiet-fping-beside-reports-is-lost.md)
- [quiet-fping-run-counts-as-lost](quiet-fping-run-counts-as-lost.md) ([script](../../checks/regressions/connectors/quiet-fping-run-counts-as-lost.md))
- [racing-loads-leave-both](racing-loads-leave-both.md) ([script](../../checks/regressions/tables/racing-loads-leave-both.md))
- [refused-withdrawal-is-forgotten](refused-withdrawal-is-forgotten.md)
- [region-filter-waits](region-filter-waits.md)
- [repeated-request-hides-skipped-samples](repeated-request-hides-skipped-samples.md) ([script](../../checks/regressions/connectors/repeated-request-hides-skipped-samples.md))
- [replay-forgets-routes-it-never-withdrew](replay-forgets-routes-it-never-withdrew.md)
- [request-that-ends-in-an-old-sample-stops-catching-up](request-that-ends-in-an-old-sample-stops-catching-up.md)
- [restart-with-earlier-clock-overwrites-spool](restart-with-earlier-clock-overwrites-spool.md) ([script](../../checks/regressions/senders/restart-with-earlier-clock-overwrites-spool.md))
- [restarted-agent-repeats-a-whole-run](restarted-agent-repeats-a-whole-run.md)
- [restarted-agent-turns-prometheus-away](restarted-agent-turns-prometheus-away.md) ([script](../../checks/regressions/connectors/restarted-agent-turns-prometheus-away.md))
- [routes-agent-deaf-after-restart-in-outage](routes-agent-deaf-after-restart-in-outage.md) ([script](../../checks/regressions/senders/routes-agent-deaf-after-restart-in-outage.md))
- [routes-agent-never-starts-beside-dead-node](routes-agent-never-starts-beside-dead-node.md) ([script](../../checks/regressions/senders/routes-agent-never-starts-beside-dead-node.md))
- [routes-beyond-the-subscription-stay-announced](routes-beyond-the-subscription-stay-announced.md)
- [rows-after-a-freeze-get-old-times](rows-after-a-freeze-get-old-times.md)
- [rows-follow-a-null-time](rows-follow-a-null-time.md)
- [second-csv-header-swaps-columns](second-csv-header-swaps-columns.md) ([script](../../checks/regressions/senders/second-csv-header-swaps-columns.md))
- [second-mention-passes-for-a-duplicate](second-mention-passes-for-a-duplicate.md) ([script](../../checks/regressions/connectors/second-mention-passes-for-a-duplicate.md))
- [sigquit-loses-a-quiet-run](sigquit-loses-a-quiet-run.md)
- [slip-in-site-blocks-later-runs](slip-in-site-blocks-later-runs.md) ([script](../../checks/regressions/senders/slip-in-site-blocks-later-runs.md))
- [slow-clock-skips-kafka-records](slow-clock-skips-kafka-records.md)
- [slow-handshake-passes-for-a-dead-node](slow-handshake-passes-for-a-dead-node.md)
- [slow-receipts-starve-a-writer](slow-receipts-starve-a-writer.md)
- small-site-agent-refused-after-one-replacement ([script](../../checks/regressions/senders/small-site-agent-refused-after-one-replacement.md))
- [small-site-rows-land-at-its-neighbour](small-site-rows-land-at-its-neighbour.md)
- [sound-run-with-long-timeout-is-refused](sound-run-with-long-timeout-is-refused.md)
- [spool-abandoned-with-first-address](spool-abandoned-with-first-address.md)
- [spool-follows-the-next-runs-site](spool-follows-the-next-runs-site.md) ([script](../../checks/regressions/senders/spool-follows-the-next-runs-site.md))
- [spool-goes-to-another-site](spool-goes-to-another-site.md) ([script](../../checks/regressions/senders/spool-goes-to-another-site.md))
- [stalled-senders-shut-the-agent](stalled-senders-shut-the-agent.md) ([script](../../checks/regressions/connectors/stalled-senders-shut-the-agent.md))
- [standard-time-is-read-as-summer-time](standard-time-is-read-as-summer-time.md) ([script](../../checks/regressions/senders/standard-time-is-read-as-summer-time.md))
- [stopped-pipeline-keeps-routes](stopped-pipeline-keeps-routes.md) ([script](../../checks/regressions/connectors/stopped-pipeline-keeps-routes.md))
- [stopped-replay-withdraws-routes-for-good](stopped-replay-withdraws-routes-for-good.md) ([script](../../checks/regressions/senders/stopped-replay-withdraws-routes-for-good.md))
- [take-over-after-expiry-drops-new-records](take-over-after-expiry-drops-new-records.md) ([script](../../checks/regressions/connectors/take-over-after-expiry-drops-new-records.md))
- [time-digits-guessed](time-digits-guessed.md) ([script](../../checks/regressions/senders/time-digits-guessed.md))
- [time-with-zone-name-guessed](time-with-zone-name-guessed.md) ([script](../../checks/regressions/senders/time-with-zone-name-guessed.md))
- topic-made-again-skips-records ([script](../../checks/regressions/senders/topic-made-again-skips-records.md))
- [torn-spool-invents-values](torn-spool-invents-values.md) ([script](../../checks/regressions/senders/torn-spool-invents-values.md))
- [torn-total-doubles-a-run](torn-total-doubles-a-run.md)
- [two-fpings-invent-lost-pings](two-fpings-invent-lost-pings.md) ([script](../../checks/regressions/connectors/two-fpings-invent-lost-pings.md))
- [two-sites-agents-share-a-spool](two-sites-agents-share-a-spool.md)
- [unsent-pings-are-lost-at-the-wrong-time](unsent-pings-are-lost-at-the-wrong-time.md) ([script](../../checks/regressions/connectors/unsent-pings-are-lost-at-the-wrong-time.md))
- [unsorted-file-keeps-dead-route](unsorted-file-keeps-dead-route.md) ([script](../../checks/regressions/senders/unsorted-file-keeps-dead-route.md))
- [upgraded-agent-loses-to-its-predecessors-rows](upgraded-agent-loses-to-its-predecessors-rows.md) ([script](../../checks/regressions/senders/upgraded-agent-loses-to-its-predecessors-rows.md))
- [upload-stuck-after-cut](upload-stuck-after-cut.md) ([script](../../checks/regressions/senders/upload-stuck-after-cut.md))

## A sink writes each window once and whole

- [emptied-typed-table-stops-the-sink](emptied-typed-table-stops-the-sink.md) ([script](../../checks/regressions/connectors/emptied-typed-table-stops-the-sink.md))
- [far-time-stops-a-typed-sink](far-time-stops-a-typed-sink.md) ([script](../../checks/regressions/connectors/far-time-stops-a-typed-sink.md))
- [kafka-old-sink-takes-topic-back](kafka-old-sink-takes-topic-back.md)
- [kafka-sink-after-lost-tail](kafka-sink-after-lost-tail.md) ([script](../../checks/regressions/outputs/kafka-sink-after-lost-tail.md))
- [kafka-sink-exits-when-name-is-gone](kafka-sink-exits-when-name-is-gone.md)
- [kafka-sink-hangs-after-a-lost-marker](kafka-sink-hangs-after-a-lost-marker.md) ([script](../../checks/regressions/connectors/kafka-sink-hangs-after-a-lost-marker.md))
- [kafka-sink-moves-a-groups-offsets](kafka-sink-moves-a-groups-offsets.md) ([script](../../checks/regressions/outputs/kafka-sink-moves-a-groups-offsets.md))
- [kafka-sink-repeats-an-expired-topic](kafka-sink-repeats-an-expired-topic.md) ([script](../../checks/regressions/connectors/kafka-sink-repeats-an-expired-topic.md))
- [kafka-sink-takes-a-timeout-for-a-rival](kafka-sink-takes-a-timeout-for-a-rival.md) ([script](../../checks/regressions/connectors/kafka-sink-takes-a-timeout-for-a-rival.md))
- [kafka-sinks-go-by-their-clocks](kafka-sinks-go-by-their-clocks.md)
- [kafka-sinks-with-one-id-shut-each-other-out](kafka-sinks-with-one-id-shut-each-other-out.md) ([script](../../checks/regressions/connectors/kafka-sinks-with-one-id-shut-each-other-out.md))
- [old-sinks-retry-ends-the-new-one](old-sinks-retry-ends-the-new-one.md)
- [one-refusal-behind-proxy-ends-typed-sink](one-refusal-behind-proxy-ends-typed-sink.md) ([script](../../checks/regressions/connectors/one-refusal-behind-proxy-ends-typed-sink.md))
- [postgres-sink-exits-on-passing-errors](postgres-sink-exits-on-passing-errors.md)
- postgres-sink-needs-create ([script](../../checks/regressions/outputs/postgres-sink-needs-create.md))
- [postgres-sink-text-and-black-hole](postgres-sink-text-and-black-hole.md)
- [power-loss-keeps-routes](power-loss-keeps-routes.md) ([script](../../checks/regressions/senders/power-loss-keeps-routes.md))
- [restore-after-truncate-leaves-a-gap](restore-after-truncate-leaves-a-gap.md) ([script](../../checks/regressions/connectors/restore-after-truncate-leaves-a-gap.md))
- [restore-ends-sink-that-is-not-owner](restore-ends-sink-that-is-not-owner.md) ([script](../../checks/regressions/connectors/restore-ends-sink-that-is-not-owner.md))
- [restore-of-typed-table-leaves-hole](restore-of-typed-table-leaves-hole.md) ([script](../../checks/regressions/connectors/restore-of-typed-table-leaves-hole.md))
- sink-behind-proxy-stays-with-stale-node ([script](../../checks/regressions/outputs/sink-behind-proxy-stays-with-stale-node.md))
- [sink-believes-one-nodes-410](sink-believes-one-nodes-410.md)
- [sink-ends-when-a-server-rejects-tls](sink-ends-when-a-server-rejects-tls.md)
- [sink-gap-after-pg-restore](sink-gap-after-pg-restore.md) ([script](../../checks/regressions/outputs/sink-gap-after-pg-restore.md))
- [sink-hangs-while-a-node-is-down](sink-hangs-while-a-node-is-down.md)
- [sink-ignores-pgpass-with-two-hosts](sink-ignores-pgpass-with-two-hosts.md) ([script](../../checks/regressions/connectors/sink-ignores-pgpass-with-two-hosts.md))
- [sink-is-silent-about-untrusted-nodes](sink-is-silent-about-untrusted-nodes.md) ([script](../../checks/regressions/outputs/sink-is-silent-about-untrusted-nodes.md))
- [sink-piles-up-connections-behind-a-lock](sink-piles-up-connections-behind-a-lock.md) ([script](../../checks/regressions/connectors/sink-piles-up-connections-behind-a-lock.md))
- [sink-retries-wrong-password-at-pgbouncer](sink-retries-wrong-password-at-pgbouncer.md)
- [sink-runs-out-of-memory-and-hangs](sink-runs-out-of-memory-and-hangs.md)
- [sink-skips-after-failover](sink-skips-after-failover.md)
- [sink-spoils-a-data-only-restore](sink-spoils-a-data-only-restore.md) ([script](../../checks/regressions/connectors/sink-spoils-a-data-only-restore.md))
- [sink-spoils-restore-to-new-server](sink-spoils-restore-to-new-server.md) ([script](../../checks/regressions/connectors/sink-spoils-restore-to-new-server.md))
- [sink-trusts-unfinished-key](sink-trusts-unfinished-key.md)
- [two-tenants-sinks-mix-one-table](two-tenants-sinks-mix-one-table.md)
- [two-typed-sinks-lose-rows](two-typed-sinks-lose-rows.md) ([script](../../checks/regressions/connectors/two-typed-sinks-lose-rows.md))
- [typed-sink-abandons-dropped-query](typed-sink-abandons-dropped-query.md) ([script](../../checks/regressions/connectors/typed-sink-abandons-dropped-query.md))
- [typed-sink-believes-cut-off-node](typed-sink-believes-cut-off-node.md) ([script](../../checks/regressions/connectors/typed-sink-believes-cut-off-node.md))
- [typed-sink-ends-after-older-restore](typed-sink-ends-after-older-restore.md) ([script](../../checks/regressions/connectors/typed-sink-ends-after-older-restore.md))
- [typed-sink-needs-a-new-right](typed-sink-needs-a-new-right.md) ([script](../../checks/regressions/connectors/typed-sink-needs-a-new-right.md))

## Tests and operators' tools

- [status-blames-live-queries](status-blames-live-queries.md)
- [late-spell-blames-a-sound-site](late-spell-blames-a-sound-site.md)
- [exported-answer-loses-its-remarks](exported-answer-loses-its-remarks.md)
- [sign-in-page-names-a-former-login](sign-in-page-names-a-former-login.md)
- [saved-table-rows-cannot-be-loaded](saved-table-rows-cannot-be-loaded.md) ([script](../../checks/regressions/tables/saved-table-rows-cannot-be-loaded.md))
- [backlog-test-takes-a-hedge-for-an-outage](backlog-test-takes-a-hedge-for-an-outage.md)
- [kafka-test-expects-an-empty-spool](kafka-test-expects-an-empty-spool.md)
- [known-k30-test-servers-share-a-port](known-k30-test-servers-share-a-port.md)
- [known-k9-status-gaps](known-k9-status-gaps.md)
- [removed-node-takes-starting-table](removed-node-takes-starting-table.md)
- [retired-site-fails-every-upgrade](retired-site-fails-every-upgrade.md) ([script](../../checks/regressions/readers/retired-site-fails-every-upgrade.md))
- [stuck-drain-not-shown](stuck-drain-not-shown.md)
- [swapped-first-node-blocks-commands](swapped-first-node-blocks-commands.md) ([script](../../checks/regressions/catalog/swapped-first-node-blocks-commands.md))
- [unseeded-tests](unseeded-tests.md)
- [visit-taken-for-a-cut-link](visit-taken-for-a-cut-link.md)
