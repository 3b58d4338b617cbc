// The tables and queries of examples/customers.sql.

import { RETRY_MS, sleep } from './events.js';
import { parseKeepingDigits, withDigitsOf } from './json.js';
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
const SWAP = 'tables/rules/swap';
const MOST_TRIES = 4;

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

/** Why a rule can never fire, if so. The table takes any row. @param {Rule} rule @param {string[] | undefined} holdings
 * @param {number} [regions] how many have probes */
export function flawOf(rule, holdings, regions = Infinity) {
  const kind = KINDS.get(rule.kind);
  if (!kind) return `there is no kind of rule called ${rule.kind}`;
  if (kind.limit && rule[kind.limit.column] === null) return `it has no ${kind.limit.column}`;
  if (rule.kind === 'loss' && Number(rule.threshold) >= 100) return 'loss is never over 100%';
  if (Number(rule.seconds) > LAST_SECONDS) return `only the last ${LAST_SECONDS} seconds count`;
  if (kind.place === 'region' && Number(rule.places) > regions)
    return `it asks for ${rule.places} regions of ${regions}`;
  if (!parsePrefix(rule.prefix)) return `${rule.prefix} is not a prefix, such as 192.0.2.0/24`;
  if (holdings && !holdings.some((held) => contains(held, rule.prefix)))
    return `${rule.prefix} is not within your prefixes`;
  if (kind.place === 'region' && isTooLong(rule.prefix))
    return 'measurements are counted by /24 and /48, so name no longer prefix';
  if (rule.kind === 'origin' && isTooShort(rule.prefix))
    return 'routes are looked up by /8 and /19, so name no shorter prefix';
  return undefined;
}

/** @param {string} text */
function isTooShort(text) {
  const prefix = parsePrefix(text);
  return !!prefix && prefix.length < (prefix.width === 32 ? 8 : 19);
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

/** @param {Cluster} cluster @param {Rule} rule @param {number | null} until */
export function muteRule(cluster, { name }, until) {
  return changeRule(cluster, name, (current) => ({ ...existing(current, name), muted_until: until }));
}

/** It keeps the rule's muting, and undoes nobody's edit. @param {Cluster} cluster @param {Rule} rule
 * @param {Rule | undefined} before the rule as its form first showed it, unless it is new */
export function saveRule(cluster, rule, before) {
  return changeRule(cluster, rule.name, (current) => {
    // An earlier try may have got no answer.
    if (current && haveSameTerms(current, rule)) return current;
    if (current && !before) throw new Error(`you already have a rule named ${rule.name}`);
    if (before && !haveSameTerms(existing(current, rule.name), before))
      throw new Error(`${rule.name} has been changed elsewhere. Cancel, and edit it again`);
    return { ...rule, muted_until: current?.muted_until ?? null };
  });
}

/** @param {Cluster} cluster @param {Rule} rule */
export function deleteRule(cluster, rule) {
  return changeRule(cluster, rule.name, (current) => {
    if (!haveSameTerms(existing(current, rule.name), rule))
      throw new Error(`${rule.name} has been changed elsewhere, and was not deleted`);
    return undefined;
  });
}

/** The write holds only if the rule is still as it was read. Otherwise the change is decided again.
 * @param {Cluster} cluster @param {string} name @param {(current: Rule | undefined) => Rule | undefined} decide */
async function changeRule(cluster, name, decide) {
  for (let tries = 1; ; tries++) {
    const { rows } = await cluster.read(RULES, parseKeepingDigits);
    const current = rows.find((/** @type {Rule} */ rule) => rule.name === name);
    const next = decide(current);
    if (next === current) return;
    try {
      await cluster.changeRows(SWAP, `[${withDigitsOf(current, current)},${withDigitsOf(current, next)}]`);
      return;
    } catch (error) {
      const { status } = /** @type {{status?: number}} */ (error);
      if (tries === MOST_TRIES || (status !== 409 && status !== 412)) throw error;
      await sleep(Math.random() * RETRY_MS);
    }
  }
}

/** @param {Rule | undefined} rule @param {string} name */
function existing(rule, name) {
  if (!rule) throw new Error(`${name} has been deleted elsewhere`);
  return rule;
}

/** @param {Rule} a @param {Rule} b */
function haveSameTerms(a, b) {
  const columns = /** @type {(keyof Rule)[]} */ (Object.keys(a));
  return columns.every((column) => column === 'muted_until' || a[column] === b[column]);
}
