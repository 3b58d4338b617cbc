about: >
  A trio's member dies at a site with no spare, and its seat is lent to a node of the next site. Then a second member dies, and the site must
  go on. Both return, and the first gets its seat back.
extends: second-death.yaml
duration: 170
cluster: {cities: [ams, lon, nyc], nodes_per_site: 3}
steps:
  - {at: 5, do: kill, nodes: ams-3, lasting: 100}
  - {at: 65, do: braid, run: site trios, prints: 'ams-2.*lon-', within: 20}
  - {at: 88, do: kill, nodes: ams-2, lasting: 8}
  - {at: 125, do: braid, run: site trios, never: 'ams-2.*lon-', within: 35}
