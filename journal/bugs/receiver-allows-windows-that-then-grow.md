# A receiver that had to wait took in up to 64 windows of any size

**Found by** looking for [the lagging console node's mistake](lagging-console-node-fills-heaps.md) at the other end of a stream.

**Cause.** A stage that lacks one input allows the others up to 64 windows, within 4 MiB at the size that frames have had so far. If they then grow, as in a burst during an outage, the limit stays, and the frames pile up outside every budget.
A console node that can't render for a while did the same.

**Fix.** A receiver that holds far more than it meant to subscribes afresh from where it has got to, with a low limit. A stage does so at one and a half times its share of 48 MiB, and a console node at 16 MiB.

**Not taken.** Lowering the limit of the same subscription. Its sender would count as answered what the receiver had dropped, and never send it again. Senders of 0.3 would do that whatever we changed.

**Tests.** `GrowingFramesTest`: a stage took in all 90 MiB of a burst of 30 s before, and now under 48. `LargeResultsTest` has the console node, which took all 14 frames of 2 MiB before.

**Cost.** Frames that were under way at that moment are sent again, and a second sender's digest that had not come yet is not compared.
