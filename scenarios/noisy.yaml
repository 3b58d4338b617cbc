about: >
  Two minutes to settle. Then, for 30 minutes, every path has 30 ms of jitter and 1% loss, and once a minute one site's
  paths are 60 ms slower for ten seconds. The catalog must not change.
duration: 1930
cluster: {cities: [ams, lon, fra]}
probes: {count: 30, rows_per_second: 3000, export_rows: 300000}
consoles: {count: 3, sites: 2}
expect: {timed: false}
steps:
  - {at: 118, do: braid, run: status, prints: 'version (?<settled>\d+),'}
  - {at: 120, do: impair, paths: {between: ["*", "*"], jitter_ms: 30, loss_pct: 1}}
  - {at: 140, every: 180, until: 1900, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 200, every: 180, until: 1900, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 260, every: 180, until: 1900, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 1920, do: braid, run: status, prints: 'version ${settled},', within: 5}
