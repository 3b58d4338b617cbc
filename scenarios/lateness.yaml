about: >
  One trio takes all of Lanternet's rows, and a query waits 15 minutes for late ones. A tenth of the probes are cut off for a
  minute. Live heaps are measured while the query's input piles up, and after it has begun to read that. Until then the same
  query runs with no lateness, so that every heap holds one such query at work. The logs take 15 GB.
warm_up: 30
duration: 1080
cluster: {cities: [ams], java_options: -Xmx512m -XX:ActiveProcessorCount=2}
network: {emulated: false}
probes:
  count: 400
  rows_per_second: 400000
  binary: true
  naive_pct: 0
  export_rows: 0
  export_at: [10]
  groups: [{within: "*", pct: 10, does: fall_silent, at: 20, lasting: 60}]
data: {prefixes: 120000}
consoles: {count: 3, sites: 1, queries_each: 1}
queries:
  lanternet: [region_health]
  scripts:
    patient: >
      CREATE QUERY patient WITH (allowed_lateness = '15 min') AS
      SELECT prefix, COUNT(*) AS sent FROM pings GROUP BY prefix ORDER BY sent DESC, prefix LIMIT 20;
      CREATE QUERY prompt AS
      SELECT prefix, COUNT(*) AS sent FROM pings GROUP BY prefix ORDER BY sent DESC, prefix LIMIT 20;
steps:
  - {at: 0, do: braid, run: query create patient.sql}
  - {at: 150, do: measure_heap}
  - {at: 800, do: measure_heap}
  - {at: 880, do: braid, run: query drop prompt}
  - {at: 950, do: braid, run: why-stale patient, prints: 'patient +live'}
  - {at: 960, do: measure_heap}
  - {at: 1060, do: braid, run: why-stale patient, prints: 'patient +live'}
  - {at: 1070, do: measure_heap}
expect: {checked_windows: 3, seen: [late_rows]}
