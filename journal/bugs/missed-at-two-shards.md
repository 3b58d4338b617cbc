# `missing_sources` counted a probe twice (fixed within a trio)

- **Found by:** It was a known issue.
- **How it showed:** A probe's first batch was from before a move, and came after it. The probe died, and the window counted two.
- **Cause:** Both shards must await it, and their counts were added.
- **Fix:** The node that joins the shards counts each name once. Between two trios it [stays open](../open-in-ingest.md#a-source-that-is-missed-twice).
- **Test:** `ShardsTest.aSourceThatJoinsAcrossAMoveAndDiesIsMissedOnce`. Its like in `MovesTest` is expected to fail.
- **Cost:** A read of a window with missing sources always works out their gaps.
