about: The ocean's link bounces for 80 s, at shifting moments of the second. Some silences are too short to give up on it.
extends: base.yaml
duration: 95
steps:
  - {at: 3.1, every: 9.3, until: 83, do: impair, lasting: 3, paths: {between: [europe, oceania], cut: true}}
  - {at: 8.7, every: 9.3, until: 83, do: impair, lasting: 1.2, paths: {between: [europe, oceania], cut: true}}
  - {at: 41, do: braid, run: routes, prints: 'via (nyc|sin)-\d.*the direct path is silent', within: 10}
phases:
  flapping: {from: 3, until: 95, at_most: {route_changes: 4, p99_ms: 500, max_ms: 1000}, at_least: {route_changes: 1}}
