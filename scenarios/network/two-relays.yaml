about: Oceania reaches only Asia, and Europe only North America.
extends: base.yaml
duration: 40
steps:
  - {at: 3.3, do: impair, lasting: 27, paths: {between: [oceania, "europe,north_america"], cut: true}}
  - {at: 3.3, do: impair, lasting: 27, paths: {between: [europe, asia], cut: true}}
  - {at: 12, do: braid, run: routes, prints: '(syd|akl)-\d +(ams|lon)-\d +via sin-\d, nyc-\d', within: 8}
phases:
  cut: {from: 3, until: 40, at_most: {route_changes: 4}}
