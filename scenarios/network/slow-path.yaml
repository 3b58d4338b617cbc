about: The ocean loses nothing, but takes 400 ms longer. Later it takes 2 s longer, which no window could wait for.
extends: base.yaml
duration: 75
steps:
  - {at: 3.3, do: impair, lasting: 20, paths: {between: [europe, oceania], delay_ms: 400}}
  - {at: 12, do: braid, run: routes, prints: '(syd|akl)-\d +(ams|lon)-\d +via .*the direct path is slow', within: 8}
  - {at: 45.3, do: impair, lasting: 20, paths: {between: [europe, oceania], delay_ms: 2000}}
  - {at: 54, do: braid, run: routes, prints: '(syd|akl)-\d +(ams|lon)-\d +via .*the direct path is', within: 8}
phases:
  slow: {from: 3, until: 34, at_most: {max_ms: 1000}}
  very_slow: {from: 45, until: 75, at_most: {max_ms: 1000}}
