# A second death in a trio

## The problem

With 1% of machines down, a trio has two members down for 3 parts in 10,000 of the time. Among 250 sites that is 7% of the time, and global queries wait for every site. A [fence](fencing.md) doubles it, since the site then
waits for the second member even if the first comes back. A spare took a dead member's seat only after ten minutes.

## Options

`benchmarks/repair/SecondDeaths.java` runs the shipped ingest classes in the virtual world, and plays the placer. In each of 150 trials a second member dies while the first is down. Machines stay down for ten minutes on average, and logs are small.

| Option | Trials that stop the site | Seconds stopped, for each trial |
| --- | --- | --- |
| No spare | 149 | 598 |
| No spare, and the trio's epoch in the catalog | 148 | 357 |
| A spare after ten minutes, as it was | 88 | 401 |
| That, and the epoch | 87 | 224 |
| **A spare after 30 s** | 6 | 34 |
| That, and the epoch | 6 | 13 |

The epoch was not built. It is given its best case: the operator's override, applied the moment that the fence is stuck. It can only shorten a stop, since two dead members stop a trio under any rule. It would also make a restart beside a dead member need a quorum of the catalog,
which a site that is cut off lacks. Replacing sooner prevents the stop, so we did that.

## Why a loan

At 30 s every reboot moves a seat. If it stayed moved, the cluster file would be wrong, and probes would get 421 from a node on their lists. So the trio keeps its list: the member forwards batches when it is back, and gets its seat again by the
[same steps](moving-buckets.md) as after a changed list.

The price is a copy of the log for each outage over 30 s, and a moment at each of the two changes in which a lost disk stops the trio. The spare votes once it has the live windows, so a long copy doesn't delay the protection. A restart beside the second dead member still waits until that copy is done.

The table trio keeps its ten minutes. Its members are at three sites, so silence is more often a cut than a death.

## Results

`scenarios/second-death.yaml` kills two members of a trio 53 s apart, on real processes at 20,000 rows a second. In its one run every window was right and on time, and the worst took 1.1 s.

A forerunner of `benchmarks/growth` ran 1,000 simulated nodes at 250 sites with a spare each, and kept ten down, for five minutes each. In 390 s, none of 9,975 deliveries of `anomalies` was late. That is one seed, with three probes a site and no CPU charged, and
too short to meet a double death. By the arithmetic, deaths at that rate still put two into one trio within 30 s about once in six hours, or once a month if a machine stays down for an hour.

## Not done

- A site with no spare still stops as before.
- A [stand-in](stand-ins.md) for two dead replicas still replays the stage's whole history.
- Nodes of one machine are known only by the host of their addresses. A spare on another machine is preferred, and `check-config` names a trio that shares one needlessly. Nothing refuses it, and twins are not placed by it.
