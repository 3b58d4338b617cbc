# A failure in a trio's first moment stopped its exports

- **Found by:** A developer (a model), whose script cut a node off as soon as a new cluster was ready. It had been a lead.
- **How it showed:** Exports and changes to tables got 503 for as long as the cut lasted, and the member was never fenced off.
- **Cause:** The other two had yet to merge its history, though there was none.
- **Fix:** A trio that has sealed at most three windows merges everything before it is ready.
- **Test:** `FencingTest.aMemberThatIsCutOffInItsTriosFirstMoment…`.
- **Cost:** None.
