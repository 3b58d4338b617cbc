# A small file on a disk that was out for a moment was taken for damaged

**Found by** an independent tester of this round's fixes (a model), as a suspicion from reading. A start at that moment would write an empty index over a quiet trio's small segments. I did not run that on real processes.

**Cause.** [The fix for bad sectors](bad-sector-crash-loop.md) told an outage from damage by reading both ends of the file. One bad record can cover all of a file of up to 128 KiB, so for those it always assumed damage.

**Fix.** If neither end of such a file can be read, the node sets the file's time and syncs it. No cache can answer for that, and it needs no room. If it fails, the node stops. Otherwise the sector is read once more, and only then taken for damaged.

The same reading found that a volume which reports no size, or fails to, passed for full. It now passes for roomy, until a write says otherwise.

**Tests.** `SectorsTest.aSmallFileIsTakenForDamagedOnlyWhileItsDiskAnswers` and `ShellTest.aVolumeThatGivesNoSizeIsNotFull`. They came with the fixes, and were not run against the old code.

**Cost.** A sync for each unreadable sector of such a file.
