# Consoles that stopped reading large results ran their node out of memory

**Found by** an independent tester of the gateway and the console (a model). 92 stalled consoles, which had each asked for one old window of 3.6 MB, ended a node with a heap of 384 MB.

**Cause.** Each read of history made a copy of its own, which the reply held until the client took it. Nothing counted these copies.

**Fix.** `LargeWindows` keeps one copy of each large window for all who are sending it, and joins their reads. Sharing alone would not do, since consoles can stall at different windows.
So the copies have a sixteenth of the heap. While that is full, history waits, with statuses going on, and consoles that take nothing for 3 s are reset.
Live windows never wait, so at twice the limit the consoles with the oldest copy are reset even if they read at a trickle.

**Test.** `EventStreamTest.stalledConsolesShareOneCopyOfALargeWindow` saw 20 reads before the fix, and one after. `LargeWindowsTest` covers the waiting and the resets.

**Cost.** While the room is full, a stalled console is reset after 3 to 6 s instead of 60, and the history of queries with windows over 16 KiB comes later.

**Rerun.** In the tester's script the node went on with 150 stalled consoles.
