about: The ocean loses a fifth of its packets, in bursts of 200 ms. Then every path between sites loses 5% in bursts of 100 ms.
extends: base.yaml
duration: 65
steps:
  - {at: 3, do: impair, lasting: 30, paths: {between: [europe, oceania], loss_pct: 20, burst_ms: 200}}
  - {at: 15, do: braid, run: routes, prints: '(syd|akl) +(ams|lon) +\w+ +\S+ ms +[1-9]\d*%', within: 15}
  - {at: 35, do: impair, lasting: 25, paths: {between: ["*", "*"], loss_pct: 5, burst_ms: 100}}
phases:
  ocean: {from: 3, until: 35}
  everywhere: {from: 35, until: 65}
  whole: {from: 3, until: 65, at_most: {route_changes: 4}}
