# A stop ends where the consoles are

**The problem.** With one console node down, a mend began up to 13 windows after the one that failed, and a console at that window got neither rows nor 410 until the node was back.

**The cause.** A stop borrowed the rule of a suspension: if a silent or restarted node may have given a window, end the version at the present. But a broken version never
reaches the present. The windows between were given by nobody, and each console node had to find that out by asking every other, the dead one too. The first reading blamed
that last step alone. Mending it would have turned the hang into a 410, and the windows would still be missing.

| Option | Why not |
| --- | --- |
| Use the mates' testimony, as a suspension does | Pledges bind only a query that reads three sites. The failing case had one. They also run five windows ahead, so a node that dies of the failure stays in doubt. |
| Have the stop, or the mend, wait until no node is in doubt | A node that has restarted stays in doubt for good, and a function that ends its process restarts two. One dead node would block the repair of a query. |
| End at the present, and say 410 at once | Every console loses windows, in the common case, to protect a rare one. |
| **End at the first window that no console node is known to have** | Chosen, and then given the proofs below |

The stop still waits until every console node that is not down, at every site that the query reads, has heard of the hold. The replicas' own progress counts only if no console
node remembers the time: a failed replica gives nothing more, not even what it had finished, so its figure could leave a gap too.

**That was wrong in one case.** A node that nobody hears, that still gets all its input, and whose own final replica escaped the failure, runs past the stop. Its consoles then had the old text's rows
for windows that others got from the new. It was first accepted as rare, but a fault may cost only time. `MendTest.aMendGivesNoWindowThatConsolesOutOfReachHadFromTheOldText` shows it. An end now needs one of four proofs, tried in turn:

| Proof | The end |
| --- | --- |
| No console node is in doubt | The first window that none has |
| A window's own input makes a stage fail, so no node can get past it | That window. This covers limits, operators' faults and a function's stack overflow, but not a full heap or a missing jar. |
| Those in doubt are at one site, which finishes no window alone | Where the replicas elsewhere are |
| One of the query's trios obeys the hold, so the silent starve | The present. The windows between get 410. |

With none of them the stop waits. The failing window is noted in the catalog: a first try read it from the reports, and lost it when every node restarted during the hold.
The last case costs windows, and waiting would not cure it, since a node that has restarted may be on an old disk and stays in doubt for good. A stack overflow counts as the input's fault only because
a function's outcome must depend on its arguments alone.

A gap is also possible in a catalog of 0.4. There a console node now concludes that the windows were never given once all have
been asked and most lack everything from there on.

The script that showed the fault now has the mend begin 0 windows after the failure, on real processes. Tests: `MendTest`, and `ChangeTest` in `results`.

## The gap, closed

The last proof was no rare case. A query that runs nodes out of memory restarts them, so they are in doubt just when it stops, and every console lost the windows up to the stop.

Nobody can learn what a node on an empty disk had handed out. So there are three choices: a gap for all, empty windows for all, or the new text's rows, which a console in doubt may have had from the old text.
Either text's rows are a right answer, and only the last choice loses none. A stop now ends where the known consoles are, and the proofs only say how far the doubt reaches. The mend's windows before that say `recomputed`.
With no proof the stop still waits, since the doubt would have no end.

A text that looks back on a table beyond its baseline also left a gap. Those windows now come from a short version on an empty stand-in table, and say `partial`.

## Three seeds

Of 3,019 fresh seeds, three failed at 38dce010. Each was read from its trace and rebuilt as a test in `TableCustodyTest`, which failed before its fix.

- **71000893 and 71002895: a window was gone.** A dead replica of a checkpointed table was replaced from its twin's snapshot, which holds only the present. The dead one's checkpoints were then dropped,
  since the twin had older ones. Seconds later the twin lost its disk, and a later stage that had restarted needed seven windows from before the snapshot. So one lost disk lost results. A repair now ends only when
  the new replica itself can give that past. Waiting until the past had gone by would have broken the 15 s repair, so it copies the older checkpoint.
- **71002695: no progress.** A table had to go on counting a suspended site. The check for "this renewal changes nothing" looked at the version before the cut, which lacked a new site, and so passed. The version
  at the cut was issued again each second, and lost its 56 windows of replay each time. A renewal at once now needs some version to count fewer trios, whatever the reason for it.
