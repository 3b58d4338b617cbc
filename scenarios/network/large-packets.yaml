about: The ocean drops packets of over 600 bytes. Probes pass, and the frames of worst_prefixes don't.
extends: base.yaml
duration: 45
steps:
  - {at: 3.3, do: impair, lasting: 32, paths: {between: [europe, oceania], largest_packet: 600}}
  - {at: 10, do: braid, run: routes, prints: '(syd|akl)-\d +(ams|lon)-\d +via .*the direct path', within: 5}
phases:
  narrow: {from: 3, until: 45, at_most: {route_changes: 4, p99_ms: 500, max_ms: 1000}}
