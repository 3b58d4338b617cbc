extends: flaky.yaml
about: The history of flaky.yaml under a fixed placement, for two of the catalog's three members are killed first.
steps:
  - {at: 0, do: braid, run: status, prints: 'agreed by lon-3, nyc-3, ams-3'}
  - {at: 0, do: kill, nodes: "lon-3,ams-3"}
  - {at: 5.3, do: kill, nodes: nyc-1, lasting: 25}
  - {at: 20.6, do: kill, nodes: chi-1, lasting: 20}
  - {at: 52.1, do: kill, nodes: chi-1, lasting: 20}
  - {at: 61.8, do: kill, nodes: nyc-1, lasting: 12}
expect: {on_time_pct: 0, seen: [stale, late_window]}
