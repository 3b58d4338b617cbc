# One node's fast clock doubled the life of every alert

**Found by** an independent tester of the connectors (a model). With one console node 40 s fast, an alert resolved 143 s after its row was last seen, not 72.

**Cause.** [Our earlier fix](slow-clock-resolves-alerts.md) corrected only a slow clock. A fast node gave longer leases, and held alerts since it found every window stale.

**Fix.** Windows can't show that a clock is fast: that looks just like windows that come late. But leases are judged by Alertmanager's clock, which its `Date` header tells. A node reads it once a minute, and never goes by a later time.

**Test.** `FiringAlertsTest.norDoesItLengthenTheLease`, which failed before.

**Cost.** A request a minute from each console node to each Alertmanager.

**Rerun.** In the script the alert resolved after 72 s.
