# A site that started on snapshots while it was cut off noticed no loss

- **Found by:** An independent tester (a model).
- **How it showed:** The placer had noted a later seal, but the site was ready before it heard of that. Its export lacked ten acknowledged batches, also after the cut had healed.
- **Cause:** The catalog's mark was compared with the disks only during a start.
- **Fix:** The mark of a stop names each member's process. [A later one compares it whenever it comes](../copied-logs.md#a-mark-that-is-heard-late), and the trio stops with `ingest-history-lost`.
- **Test:** `LostSealsTest.soAreThoseOfASiteThatStartsWhileItIsCutOff`, `acceptingThatLossKeepsWhatTheSiteSavedDuringTheCut`, and the script.
- **Cost:** About 100 bytes in the catalog for each trio that has stopped, and one in a rare message between members.
- **Left:** Nothing can be noticed before the cut heals, since the disks look as after a power cut. Until then the site answers without the batches, and a query that was behind can take the windows that it sealed again. In one run with shards, a replica at the site did so, and its query was stopped for differing from its twin. If both restored members start again during the cut, they forget where they began (`soAreThoseOfOneThatStartsTwiceWhileItIsCutOff`, which is expected to fail). A list of starts in the log would go back with the disk, so a member could not tell which of them came after the mark.
