# A reader with one address never got a window that took over 1.5 s to read

**Found by** an independent tester of the clients (a model), by reading.

**Cause.** Two of our own fixes met. A reader [leaves a node](reader-stays-at-stale-nodes.md) after six statuses with no window, and nodes then came to send four statuses a second, not one.
With one address, such as a proxy's, no second connection stays, so each try began the read again.

**Fix.** It leaves after 20 statuses. With one address that doubles at each try, up to 80 s, until a window comes.

**Test.** `ClientTest.aReaderWithOneAddressComesToWaitForASlowFirstWindow`, which failed before.

**Cost.** After a long stall, a reader behind a proxy may stay with a stale node for 80 s. It stays four times as long with a node of 0.3.
