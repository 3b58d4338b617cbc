/** @import { Column, Query, Result } from './replies.js' */

/**
 * The columns of these windows. Those from before a query was replaced have the earlier version's, which only their
 * rows tell.
 * @param {Query} query @param {Result[]} results
 * @returns {Column[]}
 */
export function columnsOf(query, results) {
  const names = new Set(results.flatMap(({ rows }) => Object.keys(rows[0] ?? {})));
  const present = query.columns.filter((column) => names.has(column.name));
  if (!names.size) return query.columns;
  if (present.length === names.size) return present;
  return [...names].map((name) => present.find((column) => column.name === name) ?? { name, type: '' });
}
