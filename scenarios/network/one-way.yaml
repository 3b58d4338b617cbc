about: The ocean is cut in the direction of the data. Later it is cut in the direction of the answers, and the data goes direct.
extends: base.yaml
duration: 68
steps:
  - {at: 3.3, do: impair, lasting: 12, paths: {between: [oceania, europe], cut: true, one_way: true}}
  - {at: 9, do: braid, run: routes, prints: '(syd|akl)-\d +(ams|lon)-\d +via .*the direct path is silent', within: 4}
  - {at: 30.9, do: impair, lasting: 28, paths: {between: [europe, oceania], cut: true, one_way: true}}
  - {at: 36, do: braid, run: query explain anomalies, prints: 'oceania +1/1 +(?<sender>(syd|akl)-\d)'}
  - {at: 38, do: braid, run: "routes --node ${sender}", prints: '(ams|lon)-\d +direct .*with answers on a detour', within: 19}
phases:
  data: {from: 3, until: 26, at_most: {p99_ms: 500, max_ms: 1000}}
  answers: {from: 30, until: 68, at_most: {p99_ms: 500, max_ms: 1000}}
