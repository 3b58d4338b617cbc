# A frozen node behind a proxy held windows for 8 to 15 s

**Found by** an independent tester (a model), with three agents behind the manual's nginx. No row was lost.

**Cause.** The proxy deals every third request to the frozen node. A batch had two tries, so one in nine waited out its 3 s, and could then be unlucky again. Senders that take turns fare worse: all of one's requests go to the same node, so no batch overtakes another, and none was hedged.

**Fix.** Windows wait for a source's oldest batch. At a single address, that one gets a further try every 100 ms, up to ten. It needs proof that the link has room: a later batch has passed it, or receipts for such batches take under 100 ms. An address that fails or refuses gets no further tries. `probe.py` makes up to seven, 200 ms apart.

**Not taken.** A short `proxy_read_timeout` with `proxy_next_upstream` would count a one-off twice. `least_conn` counts event streams too, and consoles leave a frozen node, so it would draw the batches. We ran neither. The fix in the sender suits any proxy.

**Test.** `SendScheduleTest.aProxyThatKeepsPickingAFrozenNodeHoldsNoBatchForLong`. `late-rows/held-agents-behind-nginx` now demands the deadline. Its worst window took 9,065 ms before, and 223 after. With `--python` it took 7,345 and 509.

**Cost.** In the first 3 s of a whole site's stall, the Java client makes 13 requests through a proxy where it made 4, and `probe.py` up to 28. A sound site gets 12.

**What remains.** A sender whose receipts take over 100 ms can't tell a silent node from a full link, unless a later batch passes. If four batches in a row reach the frozen node, it waits 3 s. `SendScheduleTest.norDoesOneThatIsFarAway` shows that, and is expected to fail.
