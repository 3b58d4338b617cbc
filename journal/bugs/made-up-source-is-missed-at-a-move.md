# A source that had made up a move's window still counted as missing

- **Found by:** The simulator, in seed 27011076.
- **How it showed:** A query with an allowed lateness had all of a source's rows, and counted it in `missing_sources`.
- **Cause:** The window's first rows were at the old shard. The new one left their placeholder out when it checked whether late batches had covered the window.
- **Fix:** The seal's placeholders cover their time there too.
- **Test:** `MovesTest.aSourceThatMakesUpTheMovesWindow…`.
- **Cost:** One more pass over the batches of a window that has missing sources.
