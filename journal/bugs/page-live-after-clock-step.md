# The page said Live over old results after the browser's clock was set back

**Found by** an independent tester of the gateway and the console (a model). With the page's own node down, it said Live over a window from 21 s before.

**Cause.** The page's time was an offset from `Date.now()`, which only its own node could correct. It ignored the gateways' `stale`.

**Fix.** The page keeps the time by both the wall clock and `performance.now()`, and the later counts. The steady clock alone would not do, since it can stand still while a laptop sleeps. When the two part, the page asks for the time at once, from any gateway. It is also stale whenever every gateway that it hears says so.

**Test.** `PageEvidenceTest`, in Chromium: `aClockThatIsSetBackDoesNotKeepThePageLive`, `aClockThatJumpsAheadIsSetByAnyGateway` and `thePageIsNotLiveWhileEveryGatewaySaysStale`.

**Cost.** A step forward shows Stale until a gateway has told the time.

**Rerun.** In the tester's script the page said Stale.
