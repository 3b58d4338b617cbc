# A far node with a fast clock refused changes to tables

**Found by** an independent tester (a model), on real processes.

**How it showed.** A load got 503 after 20 s. [Intents](../order-of-changes.md#intents) had brought this.

**Cause.** Its intent lay over 10 s ahead of the trio. That refusal came as an ordinary failure, with no time in it, so the date was never corrected.

**Fix.** After any failed intent the node reads the trio's clock. It aims no further ahead than that allows.

**Test.** The script.

**Cost.** None.
