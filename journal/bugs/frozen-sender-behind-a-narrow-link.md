# One frozen node behind a narrow link made windows 3.6 s late

**Found by** a model, which ran the first form of `scenarios/network/flood.yaml`. The step that shows it had been taken out after it failed.

**Cause.** Two far senders each owe half of a large frame. When one froze, the other was asked for the rest only as a hedge. On a narrow link a hedge waits 3 s, or never comes if the frame had begun, and then travels as catch-up.
So the frame waited until the frozen node counted as unreachable.

**Fix.** A far sender whose digest is 250 ms behind its twin's is relieved of its half for three windows, and the twin owes the whole. That adds no bytes, so it needn't yield. Digests never queue at a sender, so the next window's also shows a sender that stopped in the middle of a frame.

| Worst of 12 moments in virtual time, ms | Link at 1.3 times the traffic | At twice |
| --- | --- | --- |
| Before | 4,350 | 3,051 |
| Watch only the awaited window's digest | 4,350 | 3,051 |
| **Watch the newest window's** | 1,737 | 1,117 |

**Test.** `FrozenSenderTest`. `flood.yaml` has its second freeze again, and [still fails there](../deadlines.md#flood), with 2.6 s.

**Cost.** A replica that is always 250 ms behind its twin sends little of their frames across an ocean, and the twin sends the rest.
