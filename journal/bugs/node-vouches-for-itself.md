# A node on another cluster's disk vouched for itself

**Found by** `IdentityTest`, in the first full run after [the quicker election](../quick-decisions.md). It was never released.

**Cause.** Members now ask the placer's whole site whether it is there, with the question that a starting node uses to check its catalog. A member at that site asked itself too, and took its own reply for a peer's word. So it answered requests from the other cluster's catalog, and an empty mate joined it.

**Fix.** `StartupCheck` takes no word from the node itself, whoever asked.

**Tests.** Three cases of `IdentityTest` failed without it.
