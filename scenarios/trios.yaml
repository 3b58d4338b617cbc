about: >
  Under load, a site gains a second trio, and then retires its first. A member of each trio is killed
  just as the buckets move, and one comes back on a disk from before the move was planned. No row may be late, lost or counted twice.
duration: 140
cluster: {cities: [ams, nyc], spare_nodes: [ams-4, ams-5, ams-6]}
probes: {count: 400, rows_per_second: 100000, spread_ms: 250, resend_pct: 5}
consoles: {sites: 2, queries_each: 2}
queries: {lanternet: [region_health, worst_prefixes]}
steps:
  - {at: 0, do: braid, run: nodes add ams-4 --cluster grown.yaml}
  - {at: 0, do: braid, run: nodes add ams-5 --cluster grown.yaml}
  - {at: 0, do: braid, run: nodes add ams-6 --cluster grown.yaml}
  - {at: 0, do: copy_disk, nodes: ams-2}
  - {at: 3, do: start, nodes: "ams-4,ams-5,ams-6"}
  - {at: 10, do: braid, run: site add ams --cluster grown.yaml, prints: 'ams\+2 is a new trio'}
  - {at: 25, do: braid, run: site trios, prints: 'ams\+2 +0 +60 in [1-4] s', within: 40}
  - {at: 25, do: kill, nodes: ams-2, disk: old, lasting: 5}
  - {at: 25, do: kill, nodes: ams-5, lasting: 5}
  - {at: 55, do: braid, run: site trios, prints: 'ams\+2 +60 ', within: 10}
  - {at: 65, do: braid, run: site add ams --cluster moved.yaml, prints: ams is retired}
  - {at: 75, do: braid, run: site trios, prints: 'ams\+2 +60 +120 in [1-4] s', within: 30}
  - {at: 75, do: kill, nodes: ams-6, disk: empty, lasting: 5}
  - {at: 100, do: braid, run: site trios, prints: 'ams\+2 +120 ', never: 'ams-[123]', within: 30}
