about: Probes join, leave, die and fall silent, with batches that straddle windows.
probes:
  spread_ms: 250
  naive_pct: 0
  groups:
    - {within: "*", pct: 10, does: join, at: 4}
    - {within: "*", pct: 10, does: leave, at: 8}
    - {within: "*", pct: 10, does: die, at: 12}
    - {within: "*", pct: 10, does: fall_silent, at: 16, lasting: 5}
expect: {seen: [late_rows, missing_sources]}
