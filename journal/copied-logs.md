# Telling a moved log from a backup

Two members can acknowledge a batch that the third never sees. If both then go back to backups, the batch is gone, and the trio must say so. But two members that move to new volumes also start on copies, and must go on unasked.

## A copy that is current

| Witness | Outcome |
| --- | --- |
| The third member has run throughout | Rejected on paper. Across sites it can't tell a cut from a stop, and the two go on through a cut. |
| Go on, and mark the windows in doubt | Rejected on paper. A sound move would give wrong counts, and a restore would still change windows. |
| The log notes that its process was told to end | Not enough. `CopyModel` stops both, copies them, starts them, saves a batch and restores them. |
| That, and no peer has met a later run | Not enough. Fencers start again without the third. |
| That, with no fence on the copy | Built first, and [wrong](bugs/cold-backups-pass-for-a-move.md). My model had no `stop-waiting`. |
| **That, if the peer has been up ever since** | Built |

The node still has no orderly shutdown. It runs on while the note is synced, and then dies as before.

## A backup that is written into the log's own files

| Witness | Outcome |
| --- | --- |
| The file's change time differs from its modification time | Rejected on paper. `chown` does that too, and `cp -r` doesn't. |
| An extended attribute | Rejected on paper. `cp -a` restores it. |
| An empty file whose name follows the log, always | Rejected on paper. Every copy of a running node could meet a file that vanishes. |
| **The same, only while two members go on alone** | Built. A restore in place removes no file. |

The model found a hole in my first form: a member that had started on a copy, and got the batch back by merging, had no bookmark for it. It now sets one as it takes the log for its own.

## Snapshots

A volume's snapshot has the original's names and times, so [no rule within a trio can know one](open-in-ingest.md#lost-disks). `CopyModel` shows that when it is allowed snapshots. But the placer hears how far each trio has sealed.

| Option | Outcome |
| --- | --- |
| Note that in the catalog with every window | Rejected earlier. It is a version a second on every node. |
| **Note it once, when fewer than two members report** | Built |
| **Members that all start wait until their catalog is known to be current** | Built. The old mark already covered one of my test's cases, and was of no use: three members merged on their old catalogs before the new one came. |

The mark also makes `stop-waiting` refuse, so no window that the placer has heard of is sealed again. The operator then has only `accept-loss`, which gives up the trio's earlier batches too.
The table trio gets no such mark, since that order would cost every row of every table.

## A mark that is heard late

This was 0.6's way. [Gaps](high-water-marks.md) have replaced it, and ended the first and third cases under "What is left".

A site that is cut off starts with no word from the placer. When the cut heals, it has sealed past the mark. So a member remembers how far the disks reached at its start, and must tell a mark from before that start from a later one. A wrong alarm would stop a sound site.

| The mark is from before the start if | Outcome |
| --- | --- |
| It lies between the disks' reach and the start's time | Rejected on paper. A trio that catches up passes through those windows, and can be cut off again there. |
| It says so by a clock | Rejected on paper. Clocks are least sure just after a start. |
| The member has withheld its reports until it saw a current catalog | Rejected on paper. Its peers' reports move the mark too. |
| **It names an earlier process of this very node** | Built. Only a stop writes those names, so the marks that follow the heal leave them alone. The other process [can be a later one](bugs/undone-swap-stops-a-sound-trio.md), so a clock rules those out. |

| The trio then | Outcome |
| --- | --- |
| Goes on, and refuses exports of that time | Rejected on paper. Questions, replays and tables read the same windows, and would each need a rule. |
| **Stops, as if it had known at its start** | Built. Its members note that in their logs, and tell each other. `accept-loss` gives up only the windows until the start, so what was saved later stays. |

## What is left

| Case | Why |
| --- | --- |
| Snapshots, if the placer or the catalog's majority went back with them, as in a cluster of one site | No machine has a trace of the lost time |
| The last second or two before the trio stopped, or a trio that is back before the placer has missed it | Only a note before each seal would cover them, and a site that is cut off could then seal nothing |
| Snapshots at a site that starts while it is cut off, until the heal, and for good if it starts twice | [It must seal with no word from the placer](#a-mark-that-is-heard-late) |
| Backups of two stopped members that were then told to go on without a third which was only cut off | All three see just what they would in a move |
| `rsync --inplace --delete` | It leaves the same names and creation times as a snapshot |
| Two members that were killed, or whose third was down, and then move | The copies have the bytes of backups. `stop-waiting` ends that wait. |
