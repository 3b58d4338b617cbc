# A query that was dropped, and created again with a lateness, gave nothing for that long

**Found by** an independent tester (a model), on real processes.

**How it showed.** Its first window was due after an hour, while `status` called it live.

**Cause.** A new query began after the last window of any dropped one of its name.

**Fix.** If it allows more lateness, it gives those windows again, as one that starts in the past does.

**Test.** `ScriptsTest.aQueryThatIsMadeAgainWithALatenessGivesWindowsAtOnce`.

**Cost.** None.
