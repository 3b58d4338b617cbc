# A suspension backdated a replacement

**Found by** an independent tester of replicas (a model), on real processes of 0.3. A second tester found it too, as [replacement-goes-back-in-time](replacement-goes-back-in-time.md).

**How it showed.** All 15 windows that a site had held up came from a text that was written later, and its history was empty at the cut. The tester read from the code that
`leave_out_after` would do the same with no operator.

**Cause and fix.** The shared cause and the design are in [suspend-then-stop](suspend-then-stop.md). A later text's `leave_out_after` now applies to its own windows only.

**Tests.** Those of the other report, and `HandoverTest.theOptionOfALaterTextDoesNotReachBack`, which showed before the fix that the tester had read rightly.

**Cost.** Adding `leave_out_after` to a query that is already held up doesn't free the held windows. Suspending the site does.

**The tester's script** was run once after the fix, on real processes, and passed.
