# After a link had once queued for a second, a node sent no large frames over it again

**Found by** an independent tester of clients' histories (a model), on real processes. A link between two regions narrowed for three seconds, with a buffer of 2 s. After three
to five such spells no window came at any console, and `routes` said that nothing was down.

**Cause.** `BurstRate` puts a burst off until the next second if the newest measured queue would outlast this one. Only an acknowledged bulk packet rewrote that measurement.
With a queue of over 970 ms the test was true in every second, so no packet left, and none was acknowledged. Small frames kept the path up, so no detour was tried.
No simulated link had a buffer of over 200 ms.

**Fix.** A measurement puts one burst off, and is then forgotten.

That was the tester's proposal, and it was not enough. The new test still failed in one case of six, with frames 2.6 s late 25 s after the link had healed. A deep queue drives the
time over which a burst is spread up to many seconds, and that shrank by only a fifth for each burst. Over 144 simulated spells, frames took up to 43 s to be on time again.
Now a spread of over two seconds' worth is halved after a burst that met no queue and lost nothing. The longest recovery is 9 s with buffers of up to 2 s, and 20 s with 5 s.

We read the other estimates that can hold a sender back. Catch-up sends a packet every 2 s whatever it has measured, a relay's share lapses after 30 s, and the send window has a floor.

**Test.** `DeepBufferTest` failed in all six cases at the first spell. A third of the simulator's caps now have a buffer of 2 s.

**Cost.** None seen: the overlay's tests of narrow links pass unchanged.

**Rerun.** The script that showed it passes on real processes.
