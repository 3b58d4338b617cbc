# A restart 3 s after a mate's power loss stopped the site

- **Found by:** It was known. An independent tester (a model) showed it on real processes.
- **How it showed:** One member lost power, and another was restarted on its own disk 3 s later. The site saved nothing for as long as the first was down, and the restarted member said that it had more batches than it could parse.
- **Cause:** A start needed both peers unless a fence stood, and that takes 10 s.
- **Fix:** [A note outside the volume](../quick-restarts.md) shows that a restart within one boot has forgotten nothing. A member that does wait now says so in its 429.
- **Test:** `QuickRestartTest`, `RandomFaultsTest.everyPromiseHoldsAroundQuickRestarts`, `RestartModel`, and `BatchesTest.aBatchThatHasWaitedInVain…`.
- **Still open:** The same after a reboot, which looks just like a start on a snapshot.
