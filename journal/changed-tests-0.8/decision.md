# Tests changed with the quicker decision

| Test | Change | Why |
| --- | --- | --- |
| `HandoverTest.aFeedGoesWithItsQueryThoughTheNameIsUsedAgainAtOnce` | A feed's table must be its query's own, and begin at the query's first window or in the second of the request. It had to begin at the first window. | A new table begins at the present if its query begins later. A drop now ends within its own second, so the new query can begin one window on. The dropped query's table began at least 5 s earlier, and would still fail. |
| `scenarios/come-and-go.yaml` | It also loses the placer's site. The limits are 3.5 and 6 s, and were 4.3 and 7.3. | The new targets. |
