about: >
  Europe's nodes are drained, which sends its stages to Oceania and doubles the delay. Once they are let back, the placer
  must come within 10% of the best placement. A search of all pairs of sites gives 163 ms of network for anomalies.
duration: 130
cluster: {cities: [ams, syd, lon, akl, per]}
consoles: {sites: 2}
steps:
  - {at: 8, do: braid, run: nodes drain lon-1}
  - {at: 8, do: braid, run: nodes drain lon-2}
  - {at: 8, do: braid, run: nodes drain lon-3}
  - {at: 8, do: braid, run: nodes drain ams-1}
  - {at: 8, do: braid, run: nodes drain ams-2}
  - {at: 8, do: braid, run: nodes drain ams-3}
  - {at: 8, do: braid, run: query explain anomalies, prints: 'about [23]\d\d ms'}
  - {at: 58, do: braid, run: nodes undrain lon-1}
  - {at: 58, do: braid, run: nodes undrain lon-2}
  - {at: 58, do: braid, run: nodes undrain lon-3}
  - {at: 58, do: braid, run: nodes undrain ams-1}
  - {at: 58, do: braid, run: nodes undrain ams-2}
  - {at: 58, do: braid, run: nodes undrain ams-3}
  - {at: 75, do: braid, run: query explain anomalies, prints: 'about 1[4-7]\d ms', never: catching up, within: 45}
