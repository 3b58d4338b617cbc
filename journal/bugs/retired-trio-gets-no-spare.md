# A retired trio's dead member was never replaced

- **Found by:** An independent tester (a model).
- **How it showed:** A second death stopped all results, beside idle spares.
- **Cause:** `TrioRepairs` skipped retired trios, though queries wait for them.
- **Fix:** Their seats are lent like any other's.
- **Test:** `TriosTest.aRetiredTrioSurvivesASecondDeathToo`.
- **Cost:** None.
