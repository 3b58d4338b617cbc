# Readers of a `LATEST` that is built on another differed after that one had moved

**Found by** the developers, by reading.

**How it showed.** In the simulator, one reader had 23 keys and the other none, for good.

**Cause.** A reader that moved to an older inner table went on from its outer baseline, whose rows came from the younger one. A reader that rebuilt the outer table used the older. The baseline also still passed for what a replay would give, so twins could have disagreed.

**Fix.** A baseline is preferred if its version reads the same inner tables. If there is none, the table is rebuilt while its input is kept. One that was built on other tables or panes is not replayable.

**Test.** `SameLatestTest.readersOfATableThatIsBuiltOnOneThatMovesComeToAgree`. `DrawnReadersTest` draws readers of seven kinds of table, with lateness, starts in the past, replacements, drops and expiry.

**Cost.** Such a move replays the outer table's input.
