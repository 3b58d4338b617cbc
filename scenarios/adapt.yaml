about: The paths to a site with a replica get slower for good, and the replica moves away.
duration: 130
cluster: {cities: [ams, nyc, sin, lon, fra]}
consoles: {sites: 2}
steps:
  - {at: 3, do: braid, run: query explain anomalies, prints: 'europe +1/1 +(?<slow>lon|fra)-\d'}
  - {at: 5, do: impair, paths: {between: ["${slow}", "*"], delay_ms: 120}}
  - {at: 6, do: braid, run: query explain anomalies, never: 'europe +1/1 +${slow}-|catching up', within: 120}
