# `ok-to-stop` said yes to all the nodes that fed a reader

**Found by.** An independent tester (a model).

**How it showed.** With three of four console nodes stopped, one reader in four gave no window.

**Cause.** A replica asked only three nodes of a console site for results, and `StopCheck` didn't look at who feeds a reader.

**Fix.** It asks them all in turn. `StopCheck` goes by that same list, so it objects if a replica would be left with only its own node.

**Test.** `ReadersInputsTest.readersGoOnWithoutAnyConsoleNodesThatMayStop`.

**Cost.** None.
