about: A site is cut off for 30 s. Every window that is due from 3 s after the heal is on time, which is those that end from 1 s after it.
extends: base.yaml
duration: 50
steps:
  - {at: 3, do: impair, lasting: 30, paths: {between: [akl, "*"], cut: true}}
phases:
  healed: {from: 33, until: 50}
expect: {on_time_except: [[2, 33]], seen: [stale, late_window]}
