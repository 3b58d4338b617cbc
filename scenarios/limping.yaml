about: >
  A machine with a replica of Europe's stage runs only a third of the time. It is emptied within a minute, and status
  names it. Its twin covers for it meanwhile.
duration: 70
cluster: {cities: [ams, nyc, lon, fra]}
consoles: {sites: 2}
probes: {naive_pct: 0}
steps:
  - {at: 2, do: braid, run: query explain anomalies, prints: 'europe +1/1 +(?<limper>(lon|fra)-\d)'}
  - {at: 4, do: stutter, nodes: "${limper}", lasting: 64, stopped_ms: 600, running_ms: 300}
  - {at: 36, do: braid, run: nodes list, prints: '${limper} +\w+ +up +\S+ +\S+ \S+ +0 ', within: 28}
  - {at: 36, do: braid, run: status, status: 1, prints: '${limper} is slower'}
