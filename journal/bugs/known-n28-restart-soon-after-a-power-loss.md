# A restart 3 s after a mate's power loss stopped the site

- **Found by:** It was known. An independent tester (a model) showed it on real processes.
- **How it showed:** One member lost power, and another was restarted on its own disk 3 s later. The site saved nothing for as long as the first was down.
- **Cause:** A start needed both peers unless a fence stood, and that takes 10 s.
- **Fix:** [A note outside the volume](../quick-restarts.md) shows that a restart within one boot has forgotten nothing.
- **Test:** `QuickRestartTest`, `RandomFaultsTest.everyPromiseHoldsAroundQuickRestarts`, and `RestartModel`.
- **Still open:** The same after a reboot, which looks just like a start on a snapshot.
