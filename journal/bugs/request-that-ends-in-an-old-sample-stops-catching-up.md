# A request that ended in an old sample could stop the agent's catching up

**Found by** an independent tester (a model), by reading. It has not been shown on real processes.

**Cause.** After a stall, a parcel takes no row from over a second beyond the end of any request, and a request's end was its last sample. Requests are then sorted, but one that was begun before the stall keeps its order.
If its last sample was old, no fresh row was taken. After 8 s the agent gave up catching up, and the held windows came without their samples.

**Fix.** A request's end is its newest sample.

**Test.** `RequestTest`.
