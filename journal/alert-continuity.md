# Alerts through restarts

A node must alert on every row that is under 45 s old, and hold firing alerts while results are stale, whatever has restarted or changed.

| Option | Verdict |
| --- | --- |
| Store each route's place and leases on disk | Not built. A replaced disk has none, and it costs a write for each post. |
| Read the last minute again, and hold all of its rows if results are stale | Not built. A node that returns cut off would fire alerts that had resolved. |
| Read the last minute again, and ask Alertmanager about rows too old to start an alert | Chosen. Posts are idempotent, and Alertmanager has the leases. |

Reading again has a trap. A lease lasted 60 s from its post, so a restart would prolong an alert to 105 s after its last row. It now ends within 75 s of the row, which still leaves the 30 s of Alertmanager's default `group_wait`.

Long labels could have been cut short, in place of a bound on bytes. But routes and silences match on their text.

Stale results used to hold an alert for ten minutes even after it was muted. They no longer do (`FiringAlertsTest.staleResultsDoNotHoldAnAlertThatWasMuted`).

[alerts-against-a-model.py](../checks/campaigns/alerts-against-a-model.py) checks latency rules at a real Alertmanager. Its first model held muted alerts too, and so called seven missed.
It now demands that those resolve, and has passed once, on seed 1.
