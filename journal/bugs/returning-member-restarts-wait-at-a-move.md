# Two dead probes' waits added up at a move

- **Found by:** The simulator. It was a known issue.
- **How it showed:** A window waited over 14 s. In 400 drawn moves with two deaths and a fault, three waited about 17 s for this reason.
- **Cause:** A source that is coming over is excused while its old trio may be holding it up. Two sound members outweighed a silent third. But when the third came back and said that it had been in trouble, its word alone started the 10 s again.
- **Fix:** One troubled member only denies the source `grace`, so that it has the time to fail over. The wait still starts again if that member holds a request, or if fewer than two are sound.
- **Test:** `EverydayMovesTest.theWaitsForTwoThatDie…`, whose seed 2 took over 17 s and now takes 12.1. I had first guessed a limit of 11 s. But the other two members rightly excuse such a source for 1.5 s after they lose the third. Of 1,000 seeds, 12 still take over 12.5 s. Nine have six probes, and in the two that we traced, half of a trio's were silent. The other three took under 13 s, and were not traced.
- **Cost:** One more byte in an answer between trios.
