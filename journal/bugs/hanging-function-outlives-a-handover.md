# A function's JVM in a hanging call outlived its node's first handover

**Found by.** An independent tester (a model).

**How it showed.** It was still there 75 s after the switch and the drop of its query.

**Cause.** It ends when its parent's id changes, and the keeper goes on under that id.

**Fix.** The node ends its other children just before it hands over. A node of 0.7 does not, so its upgrade can still leave one until the next restart.

**Test.** The script. It builds later releases, which takes too long for CI.

**Cost.** None.
