about: The ocean is cut. Every path is as long as every other, and those of both relay regions have 80 ms of jitter.
extends: base.yaml
duration: 80
network: {least_delay_ms: 40, most_delay_ms: 40}
steps:
  - {at: 2, do: impair, lasting: 78, paths: {between: ["europe,oceania", "asia,north_america"], jitter_ms: 80}}
  - {at: 4.3, do: impair, lasting: 76, paths: {between: [europe, oceania], cut: true}}
  - {at: 40, do: braid, run: routes, prints: 'via (nyc-\d \+ via sin|sin-\d \+ via nyc)-\d'}
phases:
  jitter: {from: 4, until: 80, at_most: {route_changes: 4, max_ms: 1000}, at_least: {route_changes: 1}}
