# Late rows filled the list of sources

**Found by** an independent tester (a model), on real processes. 150 writers with old rows made every new probe get 429 within three minutes.

**Cause.** Each carrier kept a place among the 100,000 sources for ten minutes.

**Fix.** A trio keeps no record of a carrier. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.carriersTakeNoPlaceAmongTheSources`, and [the script](../../checks/regressions/late-rows/late-rows-shut-new-probes-out.py).
