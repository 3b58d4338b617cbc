about: A node with a replica is drained and killed in mid-move; then another is drained while its twin is frozen.
duration: 75
cluster: {cities: [ams, lon, nyc, sin]}
steps:
  - at: 2
    do: braid
    run: query explain anomalies
    prints: 'europe +1/1 +(?<first>\w+-\d)[\s\S]*?europe +1/1 +(?<second>\w+-\d)'
  - {at: 5, do: braid, run: 'nodes drain ${first}'}
  - {at: 5, do: kill, nodes: "${first}", lasting: 10, disk: empty}
  - {at: 8, do: braid, run: query explain anomalies, never: 'europe +1/1 +${first}|catching up', within: 20}
  - at: 35
    do: braid
    run: query explain anomalies
    prints: 'europe +1/1 +(?<a>\w+-\d)[\s\S]*?europe +1/1 +(?<b>\w+-\d)'
  - {at: 37, do: braid, run: 'nodes drain ${a}'}
  - {at: 37, do: pause, nodes: "${b}", lasting: 10}
  - {at: 40, do: braid, run: query explain anomalies, never: 'europe +1/1 +${a}|catching up', within: 25}
