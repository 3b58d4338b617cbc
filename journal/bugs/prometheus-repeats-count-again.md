# A sample that Prometheus scraped again counted again

**Found by** an independent tester (a model). Braid had 20 pings where Prometheus had 5.

**Cause.** The agent knew a repeat only by the digest of its whole request.

**Fix.** It [remembers each series' last two samples](../pushed-requests.md#a-sample-in-two-requests), in its spool.

**Test.** `PushedRequestsTest.aSampleThatComesAgainInAnotherRequestCountsOnce`, and `SeenSamplesTest`.

**Cost.** Up to 96 MiB of heap, and 16 bytes of disk writes for each sample.
