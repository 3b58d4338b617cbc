# A sink gave a window up while the node that had it was down

**Found by** an independent tester (a model), by reading.

**Cause.** `WindowReader` took any refusal for final once half of the nodes had given it for 10 s. "No longer kept" speaks only for the node that says it. The sink then advised leaving a gap.

**Fix.** That refusal is final only from every node.

**Cost.** With a dead address in `--nodes`, a sink whose window is really gone keeps trying, and logs the last failure. A tenant's ended query has the same words, and is treated alike.

**Test.** `DeliveryTest.aWindowThatOneNodeLacksIsAwaitedFromTheOtherWhichIsDown`.
