# A reader that is dropped and created anew differs beyond a cut

**Found by** an independent tester (a model).

A reader's input came from one console site, which was cut off. Braid refused to replace the reader, and advised dropping it and creating it anew. The cut-off consoles then got the old text's rows for windows that the rest got from the new one.

**Cause.** A drop with nodes in doubt put the query's end just ahead of the present, and took it that silent consoles would starve there. It waited only for console sites among the query's own trios, and a reader has none.
The same went for a query whose only site has no consoles, if a console site was beyond the cut with it.

**Fix.** Awaiting the sites below the reader would have mended only the script. Now a drop ends by the rule that a stop already had: only once no console is silent, or something starves those that are.
For a reader that is a [quarantine](../quarantines.md), so it can now be replaced beside a lost console site that it doesn't read. The advice is gone.

**Tests.** `ShiftingCutsTest.aDroppedReaderKeepsItsNameWhileItsInputFlowsBeyondACut` and `aReaderIsReplacedBesideALostConsoleSiteThatItDoesNotRead`.
