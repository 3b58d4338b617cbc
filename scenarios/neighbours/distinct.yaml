about: An analyst's query would keep every target of every probe for an hour. It must be paused, and no node may die.
extends: base.yaml
duration: 70
queries:
  scripts:
    greedy: >
      CREATE QUERY greedy AS SELECT source, COUNT(DISTINCT target) AS targets
      FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY source;
steps:
  - {at: 2, do: braid, run: query create greedy.sql}
  - {at: 40, do: braid, run: query list, prints: 'greedy +(paused|stopped)', within: 30}
