// The tables and queries of examples/customers.sql.

import { overlap, parsePrefix } from './prefixes.js';

/** @import { Cluster } from './cluster.js' */

/**
 * @typedef {{customer: string, name: string, kind: string, prefix: string, threshold: number | null,
 *   origin_as: number | null, places: number | null, seconds: number | null, muted_until: number | null}} Rule
 * @typedef {{name: string, kind: string, prefix: string, seen: number | null, last_met: number, closed: boolean,
 *   braid_muted: boolean}} Alert
 * @typedef {{title: string, limit?: {column: 'threshold' | 'origin_as', label: string},
 *   amount: (value: number | null) => string, place: string}} Kind
 */

export const ALERTS = 'customer_alerts';
export const HOLDINGS = 'tables/holdings/rows';
export const RULES = 'tables/rules/rows';
export const LAST_SECONDS = 10;

/** @type {[string, Kind][]} */
const NAMED_KINDS = [
  [
    'loss',
    {
      title: 'Loss over',
      limit: { column: 'threshold', label: 'Percent lost' },
      amount: (value) => `${value}%`,
      place: 'region',
    },
  ],
  [
    'latency',
    {
      title: 'Latency over',
      limit: { column: 'threshold', label: 'Milliseconds' },
      amount: (value) => `${value} ms`,
      place: 'region',
    },
  ],
  [
    'slower',
    {
      title: 'Slower than usual by',
      limit: { column: 'threshold', label: 'Percent slower' },
      amount: (value) => `${value}%`,
      place: 'region',
    },
  ],
  ['withdrawn', { title: 'Withdrawn', amount: () => '', place: 'peer' }],
  [
    'origin',
    {
      title: 'Origin other than',
      limit: { column: 'origin_as', label: 'AS number' },
      amount: (value) => `AS${value}`,
      place: 'peer',
    },
  ],
];
export const KINDS = new Map(NAMED_KINDS);

/** Why a rule can never fire, if so. The table takes any row. @param {Rule} rule @param {string[] | undefined} holdings */
export function flawOf(rule, holdings) {
  const kind = KINDS.get(rule.kind);
  if (!kind) return `there is no kind of rule called ${rule.kind}`;
  if (kind.limit && rule[kind.limit.column] === null) return `it has no ${kind.limit.column}`;
  if (rule.kind === 'loss' && Number(rule.threshold) >= 100) return 'loss is never over 100%';
  if (Number(rule.seconds) > LAST_SECONDS) return `only the last ${LAST_SECONDS} seconds count`;
  if (!parsePrefix(rule.prefix)) return `${rule.prefix} is not a prefix, such as 192.0.2.0/24`;
  if (holdings && !holdings.some((held) => contains(held, rule.prefix)))
    return `${rule.prefix} is not within your prefixes`;
  if (kind.place === 'region' && isTooLong(rule.prefix))
    return 'measurements are counted by /24 and /48, so name no longer prefix';
  return undefined;
}

/** @param {string} outer @param {string} inner */
function contains(outer, inner) {
  const [a, b] = [outer, inner].map(parsePrefix);
  return !!a && !!b && a.length <= b.length && overlap(a, b);
}

/** @param {string} text */
function isTooLong(text) {
  const prefix = parsePrefix(text);
  return !!prefix && prefix.length > (prefix.width === 32 ? 24 : 48);
}

/** It replaces the rule of that name. @param {Cluster} cluster @param {Rule} rule */
export function saveRule(cluster, rule) {
  return cluster.change('POST', RULES, JSON.stringify([rule]));
}

/** @param {Cluster} cluster @param {Rule} rule */
export function deleteRule(cluster, { customer, name }) {
  const quoted = (/** @type {string} */ text) => `'${text.replaceAll("'", "''")}'`;
  return cluster.change(
    'POST',
    'sql',
    `DELETE FROM rules WHERE customer = ${quoted(customer)} AND name = ${quoted(name)}`,
  );
}
