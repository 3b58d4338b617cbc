# A dead fencer's seat was never lent

- **Found by:** It was a known issue of 0.5.
- **How it showed:** After two deaths within half a minute, a trio stayed stopped beside idle spares, although the first member was back.
- **Cause:** A seat was lent only once both others had fenced its member off, which is never true of a fencer.
- **Fix:** The placer also lends it if the other fencer is whole, and the third is back on its own disk. That is what `nodes replace` did by hand. With no node to lend, the trio still waits.
- **Test:** `TriosTest.aDeadFencersSeatIsLentOnceTheThirdIsBackOnItsOwnDisk`.
- **Cost:** None. The stop lasts 30 to 60 s.
