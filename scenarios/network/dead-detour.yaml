about: >
  The ocean is cut, and the detour through Asia dies 1.5 s later, when flows have just chosen it. Then North America's
  relays die as Asia's come back, while the reports still say the opposite.
extends: base.yaml
duration: 45
steps:
  - {at: 3.3, do: impair, lasting: 32, paths: {between: [europe, oceania], cut: true}}
  - {at: 4.8, do: impair, lasting: 15, paths: {between: [oceania, asia], cut: true}}
  - {at: 10, do: braid, run: routes, prints: '(syd|akl)-\d +(ams|lon)-\d +via nyc-\d', within: 5}
  - {at: 19.9, do: impair, lasting: 15, paths: {between: [oceania, north_america], cut: true}}
  - {at: 26, do: braid, run: routes, prints: '(syd|akl)-\d +(ams|lon)-\d +via sin-\d .*the last detour failed', within: 6}
phases:
  just_chosen: {from: 3, until: 19, at_most: {next_worst_ms: 500, max_ms: 1000}}
  old_reports: {from: 19, until: 45, at_most: {next_worst_ms: 500, max_ms: 1000}}
