about: >
  Two of the catalog's three members die for good. Results flow, changes are refused, and status says why. An operator
  names new members, and then replicas are replaced and a query can be created.
duration: 55
cluster: {cities: [ams, nyc, lon, chi]}
consoles: {sites: 2}
queries:
  run_time: [{name: fresh, versions: [q1], at: 50, from: 49, until: 55}]
steps:
  - {at: 1, do: braid, run: status, prints: 'agreed by (?<a>\w+-3), (?<b>\w+-3), \w+-3;'}
  - {at: 2, do: braid, run: catalog recover ams-1 nyc-1 lon-1 --force, status: 2, prints: needs no recovery}
  - {at: 5.3, do: kill, nodes: "${a},${b}"}
  - {at: 11, do: braid, run: status, status: 1, prints: placer}
  - {at: 16, do: braid, run: catalog recover ams-1 nyc-1 lon-1 --force}
  - {at: 16, do: braid, run: status, status: 1, prints: 'agreed by ams-1, nyc-1, lon-1;[\s\S]*${a} is down', within: 10}
  - {at: 16, do: braid, run: query explain anomalies, never: '${a}|${b}|catching up', within: 15}
  - {at: 45, do: braid, run: query create fresh-1.sql}
