# Switching a site's consoles off told its clients that every query was dropped

**Found by.** An independent tester (a model).

**How it showed.** Each stream ended with the very event of a real drop.

**Cause.** A query with no version at this node was taken for a dropped one.

**Fix.** The event says that this node no longer serves consoles.

**Test.** `ReadersInputsTest.aSiteWhoseConsolesAreSwitchedOffDoesNotCallItsQueriesDropped`.

**Cost.** None.
