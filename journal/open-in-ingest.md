# What ingest can't tell apart

Each of these stays open, with a test that is expected to fail. In most, two runs look the same to the nodes and need different answers.

## Lost disks

**Two old disks.** We had a proof that they look like a power cut. It is about bytes, and a restored file differs in its creation time.

| Witness | Outcome |
| --- | --- |
| A directory's inode number | Not built. ext4 gives a deleted one's number to the next, and some file systems change it at a mount. |
| A marker file's creation time | Not built. `rsync` leaves an unchanged file alone. |
| **That of the segment which is being written** | Built. A restore replaces that file, unless it [writes in place](copied-logs.md). |
| The catalog's mark, moved with every window | Not built. It is a version a second on every node, and in a cluster of one site it goes back with the disks. |

My first version kept the old time after the merge, so a member that had been moved stayed a copy for good. Moving one member after another showed it.

A volume's snapshot keeps creation times, so the proof stands for it, unless [the placer has outlasted it](copied-logs.md#snapshots). Three copies could be noticed, but they are also how a stopped cluster moves to new machines, which must need no override.

**Going on from one disk.** The two lost disks may have sealed any window after the survivor's last, and a console may have had it. No disk has its rows, so no node can give it again. Its new seal now names a missing source, which every result carries.
That reports the loss, and the window may still change (`LastResortsTest`). Never to change it, every console of every query that reads the site would have to skip the whole outage, for all sites. An operator who wants a gap can ask for one with `accept-loss`. Exports have no such mark.

**Overlaps after two restarts.** Two members each claim another batch, and the third is dead. Either batch may have had three claims, if the other member's disk is an old one. We let two members decide that for the lower key, and `OverlapModel` found that a batch which counts had lost.
[A fence that noted its time](lent-seats.md#the-waits-that-remain) would settle most such cases, and is not built.

**A death during another member's merge.** The restarted member may be on an old disk, and then only the dead one has what the two saved alone. The survivors see the same if the disk is current, so they must refuse exports in both runs.

## Late rows

| Case | The other run | Test |
| --- | --- | --- |
| Small cuts at one node after another | [The probe has died beside one failed node](saturated-closing.md#cuts-at-one-node-after-another), which must cost no more than `failover_grace` | `ChasedProbeTest` |
| One request queues unseen while the others are punctual, or is lost for a moment | The probe has died at a sound site, which must cost no more than `grace` | `SaturatedSiteTest` |
| A new probe loses its failover time at a frozen node with every batch | Its clock is slow. We gave such probes `outage_grace`, and it was then on time. But two sites of `FallingBehindTest` stayed 4 s behind with no fault, so we undid that. | `CoincidingFaultsTest` |
| A returning probe whose backlog only grows | None. [Two cures failed](#a-backlog-that-only-grows). | `ReturningProbeTest` |

[A close that outlives its batch](window-closing.md#a-close-that-outlives-its-batch) can go unproved if others make up the number. `ClosingAcrossRestartsTest.norDoesOneWhoseNumberOtherBatchesMakeUp` shows that, with batches that only the dead member had. We also let a close note its keys, but `LargeGreetingTest`'s greeting then took 16 MB, twice its limit.

### A backlog that only grows

The probe makes a batch every 250 ms, has one in flight, and returns after 12 s. We built [two cures](../experiments/returning-probe), and counted its batches that had no receipt two minutes later. In brackets are the site's windows that missed their deadline.

| Syncs take up to | 50 ms | 100 ms | 150 ms | 200 ms |
| --- | --- | --- | --- | --- |
| As it is | 0 (0) | 131 (0) | 262 (0) | 338 (0) |
| The site awaits it from its first batch | (8) | (13) | (24) | (118) |
| A late batch gets its receipt before its notice | 0 (0) | 1 (0) | 20 (0) | 160 (0) |

The first held windows for up to 53 s, and at 100 ms the probe was as late as before. The second ends the test's case. But after a power cut at the receipt, the rows reached no query in 16 of 20 seeds, against none. `ArrivalModel` shows the same without `RECEIPT_AFTER_NOTICE`.
Saving the notice with the batch would be as quick, but needs [another kind of seal](saturated-closing.md#the-last-three-ways-to-late-rows), and is not built. No cure helps once a single round of syncs takes a span.

## A source that is missed twice

A source whose first batch is from before a move, and comes after it, is promised the windows from the move on. Its next batch may reach across the move and so belong to the old trio, and the later ones to the new. So both must await it, and both name it if it dies. [Within one trio it counts once](bugs/missed-at-two-shards.md).

| Cure | Outcome |
| --- | --- |
| Only the new trio awaits it | The batch that reaches across is late, though it was promised |
| Only the new trio counts it | If that batch is late and its placeholder is not, the window lacks rows and counts nobody |
| Only the old one does | The same, if the source dies after that batch |
| Frames name only the sources whose buckets have just moved | Twins may have different catalogs, and must give the same bytes |
| **Frames carry a hash of each name** | Built. Beyond 1,000 in one trio's window only their number travels, since 100,000 would add 1.5 MB to each query's frame. |

## Waits

A probe that resends its newest batch has no receipt for it. With one batch in flight it sends the next only then, and may lose its whole failover time again. So the declared wait starts again, for a dead probe too. `CoincidingFaultsTest` has both runs.

The other waits for a dead probe have their arguments in [K7](bugs/known-k7-silent-probe.md), [K19](bugs/known-k19-half-of-the-probes.md) and [slow clocks](saturated-closing.md#slow-clocks). Two more follow the same way.
While two members refuse requests unread, or all are cut off, a live probe's offers leave no trace, just as a dead one's silence does, and the live one is promised its `failover_grace`.

## Changes that were modelled afterwards

| Change | Model and rule |
| --- | --- |
| A copied log counts as old | `CopyModel` |
| Age needs a peer's word, and only a trio refuses an old batch | `ExpiryModel` |
| An heir's progress doesn't count | `SeatModel`, `HEIRS_PROGRESS_COUNTS_FOR_NOTHING` |
| A batch that is refused at a move leaves no placeholder | `MoveModel`, `NO_PLACEHOLDER_BESIDE_A_RIVAL` |

None found a new fault in the shipped code. The last rule is shallow: it says nothing of a rival that is saved between a placeholder and its batch.
Changes to waits, counts, exports' patience and the heap's shares have no model. They decide no receipt's or seal's validity.

## The seeds of 0.5 that waited too long

| Seed | Cause |
| --- | --- |
| 83400940 | [A backlog passed for a cut](bugs/backlog-passes-for-a-cut.md) |
| 83400030 | [A forwarder kept trying a frozen member](bugs/forwarder-retries-frozen-member.md) |
| 83401040 | The probe moved 0.6 s after it joined, and the guess that it sends once a second went along. That was mended already, with `ShardsTest.aNewcomerThatMoves…`. |
| 83401590 | All nodes were quiet for 200 ms, so the wait ran to 650 ms after the batch was due, as the manual says. The check was wrong, and was mended already. |
