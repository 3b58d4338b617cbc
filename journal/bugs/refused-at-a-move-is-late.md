# A source that was refused for an overlap at a move got late rows

- **Found by:** It was a limit in [moving buckets](../moving-buckets.md).
- **How it showed:** A source came back after 3 s with a batch that began 100 ms too early. It got 409, sent the rest at once, and all three windows were late.
- **Cause:** The refused batch had left a placeholder, so the new trio took those windows for covered. The next batch went back to the old trio, which no longer awaited the source.
- **Fix:** If the old trio holds a rival, it first answers from its log. The batch crosses only if that is no refusal.
- **Test:** `MovesTest.aSourceWhoseBatchIsRefusedAtTheMoveIsStillAwaited`.
- **Cost:** None for a batch that has no rival.
