about: A site is cut off and suspended. The placer dies just as the suspension is asked for, and a console node loses its disk as the site resumes.
duration: 90
cluster: {cities: [ams, nyc, sin, syd]}
steps:
  - {at: 2, do: braid, run: status, prints: 'the placer is (?<placer>\S+)'}
  - {at: 5.3, do: impair, lasting: 40, paths: {between: [syd, "*"], cut: true}}
  - {at: 10, do: braid, run: why-stale, status: 1, prints: syd, within: 5}
  - {at: 13, do: kill, nodes: "${placer}", lasting: 15}
  - {at: 13, do: braid, run: site suspend syd, within: 25}
  - {at: 50, do: braid, run: site resume syd, within: 10}
  - {at: 50, do: kill, nodes: nyc-2, lasting: 5, disk: empty}
  - {at: 65, do: braid, run: status, within: 25}
expect: {on_time_except: [[4, 35]], may_leave_out: [syd], seen: [stale, late_window, left_out]}
