about: The scenario queries, on four sites, with a kill right after a creation, a backfill and a replacement, and a cut across the drop.
duration: 70
cluster: {cities: [ams, nyc, sin, syd]}
queries:
  run_time:
    - {name: fresh, versions: [q1, q5], at: 12, from: 11, until: 50}
    - {name: past, versions: [q2], at: 30, from: -4, until: 70}
  scripts:
    broken: CREATE QUERY broken AS SELECT nonsense FROM pings;
    sly: CREATE QUERY sly AS SELECT MAX(a.rtt_us - b.rtt_us) AS gap FROM pings a JOIN pings b ON a.rtt_us / 200000 = b.rtt_us / 200000;
    costly: CREATE QUERY costly AS SELECT COUNT(*) AS pairs FROM pings a JOIN pings b ON a.region = b.region;
steps:
  - {at: 1, do: braid, run: status, prints: 'the placer is (?<placer>\S+)'}
  - {at: 3, do: braid, run: query create fresh-1.sql}
  - {at: 3, do: kill, nodes: sin-1, lasting: 5}
  - {at: 14, do: braid, run: query create past-1.sql --from -22}
  - {at: 14, do: kill, nodes: syd-2, lasting: 5, disk: empty}
  - {at: 32, do: braid, run: query replace fresh-2.sql}
  - {at: 32, do: kill, nodes: "${placer}", lasting: 8}
  - {at: 42, do: braid, run: query create broken.sql, status: 2, prints: nonsense, within: 5}
  - {at: 44, do: braid, run: query create costly.sql, status: 2, prints: pairs nearly every row}
  - {at: 46, do: braid, run: query create sly.sql}
  - {at: 48, do: braid, run: query list, prints: 'sly +stopped', within: 10}
  - {at: 52, do: impair, lasting: 10, paths: {between: [ams, nyc], cut: true}}
  - {at: 54, do: braid, run: query drop fresh}
  - {at: 58, do: braid, run: query list, prints: 'past +running', never: 'fresh +running'}
