# A site that starts on snapshots while it is cut off notices no loss (open)

- **Found by:** An independent tester (a model).
- **How it showed:** The placer had noted a later seal, but the site was ready before it heard of that. Its export lacked ten acknowledged batches, also after the cut had healed.
- **Cause:** A site that restarts while it is cut off must take batches, and its disks look as after a power cut.
- **Fix:** None is possible before the cut heals. A report afterwards is, and was not tried. The catalog's mark would have to say when it was made, or one from after the start would pass for a loss.
- **Test:** The script, which is expected to fail.
- **Cost:** None.
