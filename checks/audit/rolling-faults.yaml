about: The scenario rolling-restart on four sites, with one ocean link cut and another lossy while it goes on.
duration: 130
cluster: {cities: [ams, nyc, sin, syd]}
steps:
  - {at: 1, do: impair, lasting: 60, paths: {between: [ams, nyc], cut: true}}
  - {at: 1, do: impair, lasting: 120, paths: {between: [sin, syd], loss_pct: 5}}
  - {at: 2, do: restart, nodes: "*", after: "ok-to-stop ${node} --wait 30"}
expect: {on_time_pct: 100, seen: [resume]}
