# The simulator sought a late batch in the wrong trio

**Found by** the simulator, at f562aa51: seed 52001626, with two sites and one storm, failed with `never-arrived`.

**Cause.** The check was wrong, and no batch was lost. The site had agreed to move the source's bucket, and the new trio saved the batch. The catalog recorded the move about 8 s after the receipt.
`ArrivalWatch` goes by the catalog, so it read the old trio's log and gave up.

**Fix.** It gives no verdict on a batch while a planned move may cover it. It then finds this one in the new trio, in the window of its receipt.

**Test.** Only that seed, which failed before and passes now.

**Cost.** None in the product.
