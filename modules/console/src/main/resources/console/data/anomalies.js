/** @import { Result, Row } from './replies.js' */

/**
 * One region's path to one prefix.
 * @typedef {object} Anomaly
 * @property {string} region
 * @property {string} prefix
 * @property {number} score summed over the span
 * @property {Row} worst its row in the span's worst second
 * @property {number} worstAt that second
 * @property {Map<number, number>} scores by window, over all the history given
 */

/**
 * Ranks the paths by their scores since a window. For a single window, that is the query's own order.
 * @param {Result[]} history oldest first @param {number} from
 * @returns {Anomaly[]}
 */
export function rank(history, from) {
  /** @type {Map<string, Anomaly>} */
  const paths = new Map();
  const keyOf = (/** @type {Row} */ row) => `${row.prefix} ${row.region}`;
  for (const { window, rows } of history.filter((result) => result.window >= from))
    for (const row of rows) {
      const path = paths.get(keyOf(row)) ?? {
        region: String(row.region),
        prefix: String(row.prefix),
        score: 0,
        worst: row,
        worstAt: window,
        scores: new Map(),
      };
      path.score += Number(row.score);
      if (Number(row.score) > Number(path.worst.score)) Object.assign(path, { worst: row, worstAt: window });
      paths.set(keyOf(row), path);
    }
  for (const { window, rows } of history)
    for (const row of rows) paths.get(keyOf(row))?.scores.set(window, Number(row.score));
  return [...paths.values()].sort((a, b) => b.score - a.score);
}

/** For how many seconds on end the path has been listed. @param {Anomaly} anomaly @param {number} window */
export function secondsListed(anomaly, window) {
  let seconds = 0;
  while (anomaly.scores.has(window - seconds)) seconds++;
  return seconds;
}

/** A score of 1,000 is twice the usual latency, or 10 points more loss. @param {number} score for one second */
export function gradeOf(score) {
  if (score >= 3000) return 'critical';
  return score >= 1000 ? 'warning' : 'minor';
}
