# A node's time is carried by monotonic clocks

A trio went by the middle one of its three clocks, which is no help when they share a time server. An independent tester (a model) set one site two days ahead for 8 s, and no
acknowledged batch could be exported afterwards. With 20 minutes, the site sealed that far ahead and its rows were late for as long, while `status` showed nothing.
About 90 places read the wall clock. Results, history files, ended versions, former logs and tokens expire by it or by the seals that follow it.

| Where the guard is | Why, or why not |
| --- | --- |
| In `Retention` and `Closer` | It mends the two scripts, and leaves the other readers. |
| A second method beside `wallMillis` | The next expiry would call the wrong one. |
| **In `wallMillis` itself** | Chosen. Protocol code can't read the system's clock any more. |

The options below were weighed on paper. Only the chosen ones were built.

| A leap is followed | Why, or why not |
| --- | --- |
| If other sites' clocks leap too | Sites often share a time server. |
| Slowly, by slewing | Eight seconds of a wrong clock would still make rows late, and two days would take days. |
| Once it has lasted as long as it is large | It bounds the harm by the fault's length, but a wall clock alone would still seal. |
| **If other nodes had that time before, or an operator says so** | Chosen. A cluster that was wrong as a whole needs one `touch` at each node. That is a file and no API call, since it must work with no placer and with tokens that the wrong time refuses. |

| After a reboot | Why, or why not |
| --- | --- |
| Take the time of the nodes that are up | The first design. A site that boots first on a wrong clock would infect the others. |
| **Borrow their monotonic clocks** | Chosen. Every 10 s a node notes its own time against the boot id and uptime of its machine and five witnesses. Any one of them that stays up gives the node its own time back, and nobody's opinion spreads. A restart is the same case, with its own machine as the witness. |

The note was first replaced by a rename, on the loop. That would have stalled a node within 10 s of its disk, and made a file vanish under a backup. It is now written in place, by the thread that syncs.

If no such machine is left, a wrong clock and a long power cut are the same history, and the second must recover by itself. So the node takes the system's time, and notes the span as *skipped*.
`NodeClock.keptFrom` steps over skips, so data is kept longer by the length of a power cut, once. That time is provisional for ten minutes, since machines often reach their time server only after the node has started.
Without that, a cluster whose hardware clocks had stood still would have needed an operator after every power cut.
At first no note was written while the time was provisional. An independent tester (a model) rebooted one site again within those ten minutes, on a wrong clock, and it had no anchor for the
other site's new boots. Such a note is now written, says that it is provisional, and keeps the older anchors too.

A site that sealed ahead in that way is not named in `left_out_sites`. Its seals look like those of a real power cut, whose windows are whole once the probes have sent their backlogs.

With the guard taken out, 4 of 16 seeds fail. Without the rule on gaps of [high-water marks](high-water-marks.md), 9 of 16 did.

Spools have no expiry of their own. A sender drops a batch only on a node's 422, which goes by this time.
