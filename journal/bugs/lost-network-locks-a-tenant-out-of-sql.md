# Sessions of a vanished client locked its tenant out

**Found by** an independent tester (a model). Three minutes after a client with five idle sessions had lost its network and restarted, its tenant still got none.

**Cause.** The PostgreSQL port used the system's keep-alive times, whose first probe comes after two hours.

**Fix.** It probes after 30 s, and gives up a minute later. Event streams write every second, and idle HTTP connections already have a limit.

**Test.** The script, which CI runs. It needs a packet filter.

**Cost.** An idle session ends in a cut of over 90 s.
