# A leaver passed for an old disk when its seat came back

- **Found by:** The simulator, in seed 27011892.
- **How it showed:** The leaver restarted during a move, and another member lost its disk. The move was undone, and the table trio never went on. In the test, the trio shows `ingest-history-in-doubt`.
- **Cause:** The heir's progress counted towards the point that all three disks have passed, so the leaver was behind it.
- **Fix:** An heir reports none until the switch.
- **Test:** `HeirTest.aLeaverThatHasRestarted…`.
- **Cost:** None.
