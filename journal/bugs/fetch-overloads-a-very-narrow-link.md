# A fetch overloads a very narrow link

**Found by** CI. `TenantNeighboursTest` made a table beside a slow read on a link of 0.2 Mbit/s, and the read ended first.

**Cause.** We first blamed the read's turn at its node. But the script takes 5 to 7 s on that link with no read, 15 s beside one, and gets 503 beside a longer one. The link carries 25 kB/s, and the simulator shows the fetch offering it 27 to 82. `FetchRate` begins at 48 kB/s, and each step adds 8 kB/s for every second of round trip. The queue holds two packets, so the drops pass for random loss, and they hit small messages too. This is probably also why [small reads stalled beside a fetch](slow-read-shuts-out-other-tables.md).

**Fix.** None was tried. The request is refused, and nothing is lost or wrong. A change to the rate touches every snapshot and table fetch.

**Test.** `TenantNeighboursTest.norAScriptThatAsksThePlacer`, which is expected to fail.
