# An abandoned restore undid a later drop

**Found by** an independent tester (a model), on real processes.

**How it showed.** A query came back when a cut healed.

**Cause.** The node passed on a copy of the request that no longer told whether its client was there.

**Fix.** The copy keeps that, so [the placer asks](short-cut-drops-new-stream.md).

**Test.** The script.

**Cost.** None.
