about: >
  Each pair of one site's machines is cut in turn, so that one cut hits the pair that seals. Then one pair that carries
  Oceania's anomalies to Europe is cut, and then all four, so that no twin hides it.
extends: base.yaml
duration: 55
steps:
  - at: 0
    do: braid
    run: query explain anomalies
    prints: '(?s)oceania +1/1 +(?<a>\S+).*oceania +1/1 +(?<b>\S+).*final.*?all +1/1 +(?<x>\S+).*?all +1/1 +(?<y>\S+)'
  - {at: 3.3, do: impair, lasting: 6, paths: {between: [akl-1, akl-2], cut: true}}
  - {at: 6, do: braid, run: routes --node akl-1, prints: 'akl-2 +via akl-3 .*the direct path is silent'}
  - {at: 11.9, do: impair, lasting: 6, paths: {between: [akl-2, akl-3], cut: true}}
  - {at: 20.05, do: impair, lasting: 6, paths: {between: [akl-3, akl-1], cut: true}}
  - {at: 28.3, do: impair, lasting: 17, paths: {between: ["${a}", "${x}"], cut: true}}
  - {at: 32, do: braid, run: "routes --node ${a}", prints: '${x} +via .*the direct path is silent'}
  - {at: 36.9, do: impair, lasting: 8, paths: {between: ["${a},${b}", "${x},${y}"], cut: true}}
  - {at: 41, do: braid, run: "routes --node ${b}", prints: '${y} +via .*the direct path is silent'}
phases:
  in_a_site: {from: 3, until: 28, at_most: {p99_ms: 500, max_ms: 1000}}
  overseas: {from: 28, until: 55, at_most: {p99_ms: 500, max_ms: 1000}}
