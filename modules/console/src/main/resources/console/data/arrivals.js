// Only this browser knows when a window reached it, so a tab keeps that through a reload.

/** @import { Arrival } from './windows.js' */

const KEY = 'braid.arrivals';
/** An hour of one query takes about 100 kB, of the 5 MB that a tab may store. */
const MOST_QUERIES = 16;

/** @typedef {[window: number, delayMs: number, late: number, empty: number]} Stored */

/** @returns {[string, Stored[]][]} the last one kept comes last */
function stored() {
  return JSON.parse(sessionStorage.getItem(KEY) ?? '[]');
}

/** @param {string} query @returns {Map<number, Arrival>} */
export function recallArrivals(query) {
  const own = new Map(stored()).get(query) ?? [];
  return new Map(own.map(([window, delayMs, late, empty]) => [window, { delayMs, late: late > 0, empty: empty > 0 }]));
}

/** @param {string} query @param {Map<number, Arrival>} arrivals */
export function keepArrivals(query, arrivals) {
  const own = [...arrivals].map(([window, { delayMs, late, empty }]) => [window, Math.round(delayMs), +late, +empty]);
  const all = [...stored().filter(([name]) => name !== query), [query, own]];
  sessionStorage.setItem(KEY, JSON.stringify(all.slice(-MOST_QUERIES)));
}
