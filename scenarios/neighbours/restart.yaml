about: >
  A busy trio with analysts' queries loses power, and starts cold on full cores. Those queries must come back with the main one.
  Give the nodes two cores between them.
extends: base.yaml
duration: 150
probes: {rows_per_second: 200000}
queries:
  scripts:
    analysts: |
      CREATE QUERY top0 AS SELECT prefix, MOD(rtt_us, 2) / 1 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top1 AS SELECT prefix, MOD(rtt_us, 3) / 2 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top2 AS SELECT prefix, MOD(rtt_us, 4) / 3 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top3 AS SELECT prefix, MOD(rtt_us, 5) / 4 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top4 AS SELECT prefix, MOD(rtt_us, 6) / 5 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top5 AS SELECT prefix, MOD(rtt_us, 7) / 6 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top6 AS SELECT prefix, MOD(rtt_us, 8) / 7 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top7 AS SELECT prefix, MOD(rtt_us, 9) / 8 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top8 AS SELECT prefix, MOD(rtt_us, 10) / 9 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top9 AS SELECT prefix, MOD(rtt_us, 11) / 10 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top10 AS SELECT prefix, MOD(rtt_us, 12) / 11 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
      CREATE QUERY top11 AS SELECT prefix, MOD(rtt_us, 13) / 12 AS odd, SUM(rtt_us) AS total FROM pings GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
  # The newest query is the first to be paused, and the last to return.
  run_time: [{name: newest, versions: [q3], at: 20, from: 20, until: 145}]
steps:
  - {at: 0, do: braid, run: query create analysts.sql, within: 10}
  - {at: 10, do: braid, run: query create newest-1.sql, within: 8}
  - {at: 50, do: kill, nodes: ams, lasting: 2}
  - {at: 110, do: braid, run: query list, never: paused}
expect: {on_time_except: [[0, 110]]}
