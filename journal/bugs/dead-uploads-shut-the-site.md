# Three uploads that died half-open shut a site's large batches out for minutes

**Found by** a second independent tester of the core (a model). Three uploads of 12.5 MB stopped short, with no reset. All members then answered 429 to a healthy source, every query stalled for 301 s, and 397 of that source's windows were late.

**Cause.** A body earned a second for each 32 KiB that had arrived, and could spend them all in silence, holding its share of the budget.

**Fix.** A body that gets no byte for 10 s is ended with 408. With that in place the slowest rate could fall from 32 to 4 KiB a second, so that a large batch on a narrow uplink no longer gets 408 for ever.

**Test.** `UnrulyClientsTest.anUploadThatFallsSilentIsDroppedHoweverMuchOfItHasCome`.

**Cost.** An upload that a cut interrupts for over 10 s starts again. Dead uploads can still hold large batches up for those 10 s.

**Rerun.** The script that showed it passes on real processes.
