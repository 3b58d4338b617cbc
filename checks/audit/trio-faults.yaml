about: A site with two trios has a member replaced. The new member is killed in mid-copy, and comes back empty.
duration: 70
cluster: {cities: [ams], probes_per_trio: 50, spare_nodes: [ams-7]}
probes: {count: 90, rows_per_second: 9000, site_skew: 1}
consoles: {sites: 1}
steps:
  - {at: 2, do: braid, run: nodes add ams-7 --cluster grown.yaml}
  - {at: 3, do: start, nodes: ams-7}
  - {at: 10, do: braid, run: nodes replace ams-2 --with ams-7, within: 30}
  - {at: 10, do: kill, nodes: ams-7, lasting: 3, disk: empty}
  - {at: 30, do: braid, run: nodes remove ams-2, within: 30}
  - {at: 40, do: kill, nodes: ams-2}
  - {at: 50, do: kill, nodes: "ams-1,ams-4", lasting: 4, disk: empty}
expect: {timed: false, seen: [resume]}
