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

Nobody can learn what a node on an empty disk had handed out. A stop therefore ends where the known consoles are, and the proofs only say how far the doubt reaches. With no proof the stop waits, since the doubt would have no end.

| Who gives the windows in doubt | Outcome |
| --- | --- |
| Nobody | The gap above |
| The new text, with a label | Built, and wrong. "Either text's rows are a right answer" overlooked that a console which had the old rows is never told. |
| None are in doubt: each result is synced on two nodes before it is shown | A sync and a round trip for every window of every query, to serve a rare stop |
| None are in doubt: a dying node notes how far it has come | It misses kills. And a node that ran on another disk in between makes the note false. |
| The old text, at the stop | It may end two more nodes with nobody watching, and before the jar or the heap has been put right |
| **The old text, at the mend** | Chosen |

The mend adds a *rerun*: a copy of the failed version, with the same plan, sites, past and tables, for just those windows. Replicas are deterministic, so it gives the bytes that any console may have had.
The new text begins where the doubt ends. That window is in the catalog, and no unforced suspension or replacement cuts before it.

A rerun usually succeeds, since a heap that filled over hours holds a few more windows. If it fails through a window's own input, nobody had that window, and the new text takes over there.
A function that called `System.exit` noted its window as it died, so that no node died twice. [Now none dies](bugs/function-exits.md), and [an exit that recurs in the rerun names its window](function-processes.md#mends).

`RandomMendsTest` reads every node in every life through random stops, mends, suspensions, restarts and cuts. With the doubt switched off, consoles disagreed in 12 of its first 60 seeds.
Of its first 1,000 seeds with the doubt on, one failed, through an older fault that suspensions shared. Reports that a cut had held up set the placer's time 1.8 s back, so nodes seemed to have started before a window that they had forgotten.
The proofs now go by the foremost trio's clock, since a delay can only make a clock look slow. 1,600 seeds then passed.
Counting the gaps by cause showed two needless kinds, now gone: a version that ended inside the doubt passed for a rerun, and a suspended site was given up though it was sound.
On real nodes, `results/mend-changes-given-windows` had a window that a console got and no disk kept, and the rerun gave the same rows.

Two gaps were left when every node restarted, and a change of timing elsewhere showed them. The stop still went by a replica's progress if no console node remembered the time, though the replica had started on a checkpoint ahead of their disks.
It now does so only if no rerun could begin where the consoles are. And a node whose power loss had taken seven windows, and left the slot of the eighth, counted them as given. Three of 20 moments failed in `MendTest.soItDoesWhicheverDiskWasSyncedLast`, and now none.

**When both can't be had.** The old text may be unable to run: its table, jar or site is gone, it fills the heap again, or it crashes the JVM. Take two histories. In one, a node showed window W and then lost its disk. In the other it lost the disk first.
All that remains is the same in both. Only the old text's rows are right in the first, and nothing can compute them, so W can't be given in either. Waiting would not end that. Every node answers 410 and names the same next window.
A mend with the same text leaves no gap: if its rerun fails, the query just stops again.

**A dead node beside a restarted one** still holds a mend up, as it holds every query of that site. The two may have acknowledged a batch alone, and the restarted one may be on a disk from just before.
The third member can't tell. To rule that out, a receipt would have to wait for the third for as long as a restart takes. So `MendTest.norDoesItWaitForTheOneThatDied` still fails, and `aMendWaitsForNoDeadConsoleNodeThatItsTrioCanDoWithout` shows that the mend itself waits for nobody.

A text that looks back on a table beyond its baseline also left a gap. Those windows now come from a short version on an empty stand-in table, and say `partial`.

## Three seeds

Of 3,019 fresh seeds, three failed at 38dce010. Each was read from its trace and rebuilt as a test in `TableCustodyTest`, which failed before its fix.

- **71000893 and 71002895: a window was gone.** A dead replica of a checkpointed table was replaced from its twin's snapshot, which holds only the present. The dead one's checkpoints were then dropped,
  since the twin had older ones. Seconds later the twin lost its disk, and a later stage that had restarted needed seven windows from before the snapshot. So one lost disk lost results. A repair now ends only when
  the new replica itself can give that past. Waiting until the past had gone by would have broken the 15 s repair, so it copies the older checkpoint.
- **71002695: no progress.** A table had to go on counting a suspended site. The check for "this renewal changes nothing" looked at the version before the cut, which lacked a new site, and so passed. The version
  at the cut was issued again each second, and lost its 56 windows of replay each time. A renewal at once now needs some version to count fewer trios, whatever the reason for it.

## A member that loses only its datagrams

**The problem.** `checks/campaigns/mends.py 2 8` cut one member's datagrams while its trio's TCP lasted. The query stopped elsewhere, that node gave five more windows, and the mend gave them again from the new text.
The simulator's cuts always took TCP too, so no seed could draw it. With a cut that spares TCP, all 8 cases of `DatagramCutTest` failed. Three of the proofs above were false:

| The belief | Why it was false | The fix |
| --- | --- | --- |
| The silent starve once a trio obeys the hold | A member gets seals over TCP and the catalog by datagram, and can run every stage itself | Each message between members names the catalog version in which a query's end last moved. A member with an older catalog goes on saving and voting, but its queries get no new seal. |
| A node that has been silent for 66 s has no newer window | The same member gives windows for as long as the cut lasts | The 66 s count from when its peers last called it storing |
| A stack overflow strikes every node | Compiled code takes less stack. A slow call, a jar that differs and an operator's exception counted as the input's fault too. | Only a limit on size names its window, or a call that also overflows a stack of 64 MiB |

The first needs no failure at all. A plain `CREATE OR REPLACE` during such a cut gave ten differing windows on real processes (`results/replacement-passes-cut-member`). With queries that call no Java function, the cut node ran none alone in two tries. Why was not traced.

| Option | Why not |
| --- | --- |
| Wait until the member has heard | It can't be told from a dead one, so one dead node would block every change in a cluster of one site. |
| Send the catalog over TCP too | It would race the seals, which makes the fault rare and proves nothing. |
| Hold seals back for any newer catalog | Every change of the catalog could then delay a window. |
| Remember the highest version ever demanded, and pass it on | Another cluster's node can speak before it is recognised, and its number would stall the trio for good. |
| Never trust a stack overflow | An endless recursion beside one dead console node would cost windows again, since its rerun fails too. |

A second reading found more ways round the fence:

| Remainder | Outcome |
| --- | --- |
| A restart forgot the demand, while the seals stayed on disk | Real: `DatagramCutTest` showed differing windows. The demand is now a record in the log, ahead of the seals, so an old disk has both or neither. Reading no seal until a peer has spoken had been tried, but a lone member must serve its log. |
| A demand was forgotten if its peer died and the other had an old catalog too | The highest is now kept and passed on after all. It names its cluster, so a stranger's is ignored. The test that was written for this passed before the change too. |
| A member that is not storing was not in doubt | With a full disk it learned no seal either, so it gave nothing. The doubt now goes by when its last session with a peer ended, which a new placer hears too. |
| A limit on size doesn't bind a node that takes the query for protected | A version whose protection has changed blames no window's input. This has no test. |
| `System.exit` and endless recursion are trusted to strike every node | Endless recursion stays so: a function must be deterministic. [An exit no longer is](bugs/function-exits.md). |

The simulator's storms now cut datagrams alone, or TCP alone, one way or both.

## A drop that breaks off

Seed 804530 had windows that belonged to no version. A query was dropped while it waited for a suspended site, so its end was lowered to where the known consoles were. A silent node had given eight more.
Waiting for that node would hang every other console for as long as the site is away. So the version keeps its first end as its doubt, as a stopped one does. No later query of that name begins inside it, the node raises no false `results-overran`, and the simulator checks those windows' rows.

## A majority that is lost during a hold

The query waits, and must. The members that are gone may have agreed on its end, and given the next version's windows, or not. The other nodes see the same either way, so going on with either text could split the consoles.
A single change that names an end far ahead has the same gap for any node that misses it. `LastResortsTest` has the case.

## An obstacle in mid-cut

Seed 814423 ended the placer. A group's tables were checked before its new trios opened, and with those trios one table had no checkpoint to start from. A group is now [carried out in a draft that can be taken back](placer-faults.md), and called off whole if that fails.
The seed then passed on the build that had shown it. It has no test of its own.
