about: >
  A site is cut off from all others. Consoles go stale, and then get every window, marked late. A query that doesn't
  need the site stays live.
duration: 36
queries:
  scripts: {local: "CREATE QUERY european AS SELECT COUNT(*) AS sent FROM pings WHERE region = 'europe';"}
steps:
  - {at: 0, do: braid, run: query create local.sql}
  - {at: 5.3, do: impair, lasting: 16, paths: {between: [syd, "*"], cut: true}}
  - {at: 10, do: braid, run: why-stale anomalies, status: 1, prints: syd}
  - {at: 14, do: braid, run: why-stale european, prints: 'european +live'}
expect: {on_time_except: [[4, 25]], seen: [stale, late_window]}
