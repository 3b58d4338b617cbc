about: The ocean is cut in the direction of the answers, and the data soon goes direct again. Later it is cut in the direction of the data.
extends: base.yaml
duration: 68
steps:
  - {at: 0, do: braid, run: query explain anomalies, prints: 'oceania +1/1 +(?<sender>(syd|akl)-\d)'}
  - {at: 3.9, do: impair, lasting: 24, paths: {between: [europe, oceania], cut: true, one_way: true}}
  - {at: 12, do: braid, run: "routes --node ${sender}", prints: '(ams|lon)-\d +direct .*with answers on a detour', within: 14}
  - {at: 45.3, do: impair, lasting: 12, paths: {between: [oceania, europe], cut: true, one_way: true}}
  - {at: 51, do: braid, run: routes, prints: '(syd|akl)-\d +(ams|lon)-\d +via .*the direct path is silent', within: 4}
phases:
  answers: {from: 3, until: 38, at_most: {p99_ms: 500, max_ms: 1000}}
  data: {from: 45, until: 68, at_most: {p99_ms: 500, max_ms: 1000}}
