import { coveringPrefixes } from './prefixes.js';

// The questions behind the charts of the past. Each gives a row for every step of time that has data.

const MOST_STEPS = 240;
const STEP_SECONDS = [1, 5, 15, 60, 300, 900, 3600, 3 * 3600, 12 * 3600, 86_400];
export const MOST_CHANGES = 100;

/** @typedef {{from: number, to: number, step: number}} Period in windows, without `to` */

/** @param {number} from @param {number} to @returns {Period} */
export function periodOf(from, to) {
  return { from, to, step: STEP_SECONDS.find((step) => (to - from) / step <= MOST_STEPS) ?? 7 * 86_400 };
}

/** The first window of each step. @param {Period} period */
export function stepsOf({ from, to, step }) {
  const first = Math.floor(from / step);
  return Array.from({ length: Math.ceil(to / step) - first }, (_, index) => (first + index) * step);
}

/** A question that could read windows which still wait for late rows would be refused.
 * @param {{name: string, allowed_lateness_ms: number}} query */
export function newestRowsSql({ name, allowed_lateness_ms: latenessMs }) {
  const given = latenessMs ? `\nWHERE window_time < now() - INTERVAL '${latenessMs / 1000} seconds'` : '';
  return `SELECT * FROM ${name}${given}\nORDER BY window_time DESC\nLIMIT 100`;
}

/** @param {string} query @param {number} to */
export function firstWindowSql(query, to) {
  return `SELECT epoch(min(window_time))::BIGINT AS first FROM ${query} WHERE window_time < to_timestamp(${to})`;
}

/** A prefix in the seconds in which it was listed, or else a whole region.
 * @param {{prefix: string, region: string}} subject @param {Period} period */
export function measuredSql({ prefix, region }, period) {
  const rttSum = prefix ? 'rtt_us * (sent - lost)' : 'rtt_sum_us';
  return `SELECT ${stepOf('window_time', period)}, region, 100 * sum(lost)::DOUBLE / sum(sent) AS loss,
      sum(${rttSum})::DOUBLE / sum(sent - lost) / 1000 AS latency
    FROM ${prefix ? 'anomalies' : 'region_health'} WHERE ${during('window_time', period)}
      ${prefix && `AND prefix = ${quoted(prefix)}`} ${region && `AND region = ${quoted(region)}`}
    GROUP BY ALL`;
}

/** @param {string} prefix or nothing for all routes @param {Period} period */
export function changeCountsSql(prefix, period) {
  return `SELECT ${stepOf('ts', period)}, count(*) AS changes ${changes(prefix, period)} GROUP BY ALL`;
}

/** @param {string} prefix @param {Period} period */
export function newestChangesSql(prefix, period) {
  return `SELECT ts, prefix AS route, kind, origin_as ${changes(prefix, period)} ORDER BY ts DESC LIMIT ${MOST_CHANGES}`;
}

/** @param {string} prefix @param {Period} period */
function changes(prefix, period) {
  // Comparing text with each covering prefix is far quicker than parsing every route.
  const covering = [prefix, ...coveringPrefixes(prefix)].map(quoted);
  return `FROM route_changes WHERE as_path IS DISTINCT FROM 'unknown' AND ${during('ts', period)} ${prefix && `AND prefix IN (${covering.join(', ')})`}`;
}

/** @param {string} column @param {Period} period */
function stepOf(column, { step }) {
  return `epoch_ms(${column}) / ${1000 * step} * ${step} AS step`;
}

/** @param {string} column @param {Period} period */
function during(column, { from, to }) {
  return `${column} >= to_timestamp(${from}) AND ${column} < to_timestamp(${to})`;
}

/** @param {string} text */
function quoted(text) {
  return `'${text.replaceAll("'", "''")}'`;
}
