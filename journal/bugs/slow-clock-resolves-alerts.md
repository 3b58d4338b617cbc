# One slow clock resolved alerts that were still true

**Found by** an independent tester of the clients (a model). With one console node 90 s slow, Alertmanager resolved the alert every 15 s.

**Cause.** A lease ended 60 s ahead by the node's own clock. Alertmanager lets a post that ends in the past resolve an alert.

**Fix.** A window that has arrived proves that its end has passed, so `AlertClock` is the later of the node's clock and that proof, carried on by the steady clock. Renewals and retries go by the steady clock.

A fast clock had the opposite fault, which a test showed: its node found every window overdue, and so held alerts whose rows had gone. An alert is now held only if its row was in the last 45 windows that arrived.

A node that starts with a slow clock during a stall has no proof, and can still send one short lease.

**Test.** `FiringAlertsTest`: `aSlowClockResolvesNothing` and `aFastClockDoesNotHoldAnAlertWhoseRowHasGone`.

**Cost.** None.

**Rerun.** In the tester's script the alert fired for all 170 s.
