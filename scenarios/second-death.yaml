about: >
  A trio's member dies, and its seat is lent to a spare node. Then a second member dies, and the site must go on. Both return, and the
  first gets its seat back.
duration: 130
cluster: {cities: [ams, nyc], nodes_per_site: 4}
probes: {naive_pct: 0}
consoles: {sites: 2}
steps:
  - {at: 5, do: kill, nodes: ams-3, lasting: 70}
  - {at: 35, do: braid, run: site trios, prints: ams-4, within: 20}
  - {at: 58, do: kill, nodes: ams-2, lasting: 8}
  - {at: 95, do: braid, run: site trios, never: ams-4, within: 30}
