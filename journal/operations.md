# Changing a running cluster: what real processes have shown

Each promise about migration and operations, its scenario in `scenarios/`, and its last run. The runs had 9 to 18 nodes on a
shared 32-core machine with a load average of 75 to 130, up to three at once. In every one, all answers equalled DuckDB's, and
nothing was missing, repeated or lost. Times for a step include a command's start, about 1.5 s. Delays are those of `anomalies`.

| Promise | Scenario | Commit | Result |
| --- | --- | --- | --- |
| A dead replica is replaced within 15 s, and a second crash a minute later is harmless | `repair` | A | Held: 10.4 and 8.8 s; worst window 356 ms |
| A hot stage is split | `split` | b2a9fab | Held: two regions, 20 s apart, 5 and 6 s each; worst window 230 ms |
| A limping machine is emptied | `limping` | 5230aa5 | Held: empty after 54 s; worst window 186 ms |
| A bad placement comes within 10% of the best in 2 minutes | `bad-placement` | b2a9fab | Held: from 293 ms of network to 173, against the best's 163, 26 s after the last node was let back. The worst window fell from 357 to 242 ms, and was 265 before the harm. |
| It adapts to a lasting change | `adapt` | b2a9fab | Held: moved after 73 s |
| No move in 30 noisy minutes | `noisy` | dea3dab | Held: the catalog stayed at version 1. Nine nodes, not timed, with small gains made to last but without the later rule about jitter. |
| Fewer slow windows than a fixed placement | `flaky`, `flaky-fixed` | 0062da4 | 100% on time and at worst 145 ms, against 72% and 14 s |
| Results flow with no placer or no quorum | `no-quorum` | A | Held: worst window 290 ms |
| The catalog is recovered after most members are gone | `recover` | 5230aa5 | Held: worst window 140 ms |
| The catalog is backed up and restored | `backup` | A | Held |
| Create within 5 s, start in the past, replace, drop, list; broken and costly queries | `queries` | A | Held: worst window 423 ms. `explain` is a step of most scenarios. |
| Add, replace, remove and drain nodes | `machines` | A | Held: worst window 362 ms |
| Add a site | `new-site` | 5230aa5 | Held: worst window 301 ms |
| Suspend and resume; windows name the site; its data is exported | `suspend` | A | Held |
| A query that doesn't need an isolated site doesn't wait | `isolation` | A | Held, by `why-stale`: no console followed that query |
| Release a site | `release` | A | Held |
| `ok-to-stop`, and a rolling restart with no late window | `rolling-restart` | A | Held: 15 nodes, worst window 1,010 ms |
| Reordering the file is harmless | The same run | A | Its sites and nodes were reversed by hand during the third restart |
| Bind and advertised addresses differ | Every scenario | | The emulated network needs it |
| `status` and `why-stale` name the cause | `limping`, `recover`, `no-quorum`, `isolation`, `suspend`, `release` | | Held |
| The commands work over TLS | `AdminOverTlsTest` | aa90898 | Passed, with three real nodes. An untrusted certificate was reported as "the outcome is open", until this test was written. |

A is a working tree a few commits before a45ea20, with that commit's rules for splitting.

`flaky` is a history made to hurt: its two machines are the twins of the first placement. Not shown on real processes: a restart
from one release to the next, and the merging of a stage that has cooled.

## Runs that failed

| Scenario | What happened |
| --- | --- |
| `split`, twice | Our load was too small: the state stayed just under a quarter of the heap, and rightly nothing was split. The heap is now smaller. |
| `bad-placement` | It reached 169 ms, and we had asked for 163: 10% over a best of 149, worked out before finals stopped reading their own site. That placement is no longer open to anyone, and the best is 163. The placer's 169 was 14% over the old best. |
| `noisy`, three times | Other work froze or starved the whole run, for up to three minutes. One of them [found two faults](pacing.md#what-went-wrong-on-the-way). |

## In the simulator

Its storms run these operations amid faults. A sweep of 4,971 small clusters at 928d377 had 24,246 operations, 345 splits and 259
limping machines, with the placer the victim 6,506 times and a catalog member 28,944 times. Three seeds failed in control's
part: two rolling restarts of two-site clusters had a late window, and [one limping machine](pacing.md#still-wrong) was left alone. It does
not run `catalog recover`, or judge how good a placement is: [the trials](placement.md) do that, without storms.
