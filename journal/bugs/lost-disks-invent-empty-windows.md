# A site that had lost its disks said that it had no rows

**Found by** an independent tester (a model). All three members started on empty directories, with no warning. The export of ten acknowledged rows answered 200 with none, and a query over those seconds counted 0.

**Cause.** A trio couldn't tell its first start from a later one, so it sealed every window again, empty. Two empty disks beside a member that had been away did the same to the time of its absence. The runbook advised empty disks for two members.

**Fix.** The placer notes in the catalog how far two members have sealed (`SealMarks`): once at the start, and again when a member has been away for 10, 20, 40 s and so on. A starting member that finds no disk so far ahead stays unready, and shows `ingest-history-lost`.
If a disk comes back, it merges anew. Otherwise `braid nodes accept-loss` gives up all earlier windows, which then get 410.

I chose against skipping ahead unasked, which would erase volumes that had only failed to mount. I also chose against stopping at any two empty disks: the third is usually current, and the only honest way on would give up all that it holds.

**Tests.** `LostDisksTest`, and `FeedsTest.theCatalogKnowsThatATrioHasSealedAndStaysAheadOfAMemberThatIsAway`.

**Cost.** A field in the catalog, written once the cluster is upgraded. One more version after a trio's first seal, and a few during each absence.

**Left.** Losing two disks at once is beyond the promises, and some such losses still go unnoticed: in a trio's first seconds, in the first 10 s or so of the third member's absence, and batches that had yet to reach a running third. So does a return of all three to old snapshots that are newer than the mark.
[A later fix](one-site-forgets-its-seal-mark.md) does stop at two empty disks.

**Rerun** of the case that showed it, once, on real processes: the site did not start by itself. I then followed the runbook, with one ingesting site and with two. The lost range got 410, new rows counted, and with two sites the windows between named the site as left out.
