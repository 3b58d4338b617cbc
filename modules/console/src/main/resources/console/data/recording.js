import { parsePrefix } from './prefixes.js';

// `anomalies` lists a path only while it is among the worst. A recording is a query of one prefix: each
// second, it gives a row for each region that measured it, and one for each change to a route that covers it.

export const RECORDING_LOOK_BACK_SECONDS = 120;

/** The name follows from the prefix, so that all users share one recording. @param {string} prefix */
export function recordingName(prefix) {
  return `prefix_${prefix.toLowerCase().replace(/[^\da-f]/g, '_')}`;
}

/** @param {string} prefix */
export function recordingSql(prefix) {
  if (!parsePrefix(prefix)) throw new Error(`${prefix} is not a prefix`);
  return `CREATE QUERY ${recordingName(prefix)} AS
SELECT region, COUNT(*) AS sent, COUNT(*) - COUNT(rtt_us) AS lost, SUM(rtt_us) / COUNT(rtt_us) AS rtt_us,
       CAST(NULL AS CIDR) AS route, CAST(NULL AS VARCHAR) AS kind, CAST(NULL AS BIGINT) AS origin_as
FROM pings
WHERE prefix = CAST('${prefix}' AS CIDR)
GROUP BY region
UNION ALL
SELECT CAST(NULL AS VARCHAR), CAST(NULL AS BIGINT), CAST(NULL AS BIGINT), CAST(NULL AS BIGINT),
       prefix, kind, origin_as
FROM route_changes
WHERE prefix CONTAINS CAST('${prefix}' AS CIDR);`;
}
