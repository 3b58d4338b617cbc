about: >
  The cable between Oceania and Europe is capped at 1.3 times its traffic, and there is no way round. Oceania's stage has its twin
  in Europe. That is frozen for 30 s, and must then catch up over the cable that every window of `anomalies` waits for. At the
  end Oceania's own replica is frozen, and the twin must serve alone. Timing is excused while the cap is new.
warm_up: 35
duration: 250
cluster: {cities: [ams, lon, fra, syd]}
# Steady probes, since the wait for a dead one would hide the delays that are measured here.
probes: {count: 100, rows_per_second: 100000, site_skew: 0, naive_pct: 0, binary: true, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
data: {prefixes: 50000}
consoles: {count: 4, sites: 2}
routes: {burst_every: 0}
steps:
  - {at: 5, do: braid, run: query explain anomalies, prints: 'oceania +1/1 +(?<twin>(ams|lon|fra)-\d)[^\n]*\n +oceania +1/1 +(?<own>syd-\d)'}
  - {at: 10, do: impair, lasting: 240, paths: {between: [oceania, europe], times_usual: 1.3, mbit: 0.2, queue_ms: 250}}
  - {at: 70.4, do: pause, nodes: "${twin}", lasting: 30}
  - {at: 110, do: braid, run: query explain anomalies, prints: 'oceania +1/1 +${twin} \(behind'}
  - {at: 235, do: braid, run: query explain anomalies, prints: 'oceania +1/1 +${twin} +\d', never: 'behind|catching up'}
  - {at: 243.4, do: pause, nodes: "${own}", lasting: 6}
phases:
  capped: {from: 30, until: 69}
  frozen: {from: 72, until: 99}
  catching_up: {from: 99, until: 200, against: capped, at_most: {p99_rise_ms: 25}}
  until_level: {from: 99, until: 242, against: capped, at_most: {p99_rise_ms: 25}}
  alone: {from: 242, until: 249, at_most: {max_ms: 1500}}
expect: {on_time_except: [[9, 17]], checked_windows: 150}
