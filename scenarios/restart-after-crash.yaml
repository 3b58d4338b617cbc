about: A trio's member crashes for good, and another restarts 3 s later on an empty disk. The site must go on as soon as that one is back.
duration: 50
cluster: {cities: [ams, nyc]}
probes: {naive_pct: 0}
consoles: {sites: 2}
steps:
  - {at: 5, do: kill, nodes: ams-3}
  - {at: 8, do: kill, nodes: ams-2, disk: empty, lasting: 1}
expect: {on_time_except: [[6, 28]]}
