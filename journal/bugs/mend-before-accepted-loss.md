# After `accept-loss`, a mended table was lost again

**Found by** an independent tester of this round's fixes (a model), once, on real processes. Shown in the simulator.

**Cause.** A mend begins where the query stopped, if the catalog says that this input is kept. The catalog doesn't tell that a trio has given windows up. So the fresh table began before the trio's log, and the query stopped again with `state-lost`.

**Fix.** A mend also goes by what the trios report, and begins at the present if they lack its first window. A new query that asks to start before such a loss is refused.

**Test.** `MendTest.aLostTableStartsAfreshAfterTheWindowsThatItsTrioHasGivenUp`, which failed before the fix.

**Cost.** Such a mend leaves out the windows since the stop. To keep them without that site's rows, suspend the site for the mend.
