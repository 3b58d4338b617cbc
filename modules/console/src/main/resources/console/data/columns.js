import { timestamp } from './clock.js';

/** @import { Column, Query, Result, Row } from './replies.js' */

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

/** Whether a window has these columns, as a replaced query's may not. @param {Query} query @param {Result} result @param {string[]} names */
export function hasColumns(query, result, names) {
  const columns = columnsOf(query, [result]);
  return names.every((name) => columns.some((column) => column.name === name));
}

/** Rows as they are shown, searched and exported: with times as text. @param {Row[]} rows @param {Column[]} columns */
export function readable(rows, columns) {
  const times = columns.filter(({ type }) => type === 'TIMESTAMP');
  if (!times.length) return rows;
  return rows.map((row) => {
    const copy = { ...row };
    for (const { name } of times) if (typeof row[name] === 'number') copy[name] = timestamp(row[name]);
    return copy;
  });
}
