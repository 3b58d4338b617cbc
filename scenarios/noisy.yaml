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
  - {at: 140, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 200, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 260, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 320, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 380, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 440, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 500, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 560, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 620, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 680, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 740, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 800, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 860, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 920, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 980, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 1040, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 1100, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 1160, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 1220, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 1280, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 1340, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 1400, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 1460, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 1520, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 1580, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 1640, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 1700, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 1760, do: impair, lasting: 10, paths: {between: [ams, "*"], delay_ms: 60}}
  - {at: 1820, do: impair, lasting: 10, paths: {between: [lon, "*"], delay_ms: 60}}
  - {at: 1880, do: impair, lasting: 10, paths: {between: [fra, "*"], delay_ms: 60}}
  - {at: 1920, do: braid, run: status, prints: 'version ${settled},', within: 5}
