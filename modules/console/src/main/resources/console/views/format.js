import { timestamp } from '../data/clock.js';

/** @import { Value } from '../data/replies.js' */

const WHOLE = new Intl.NumberFormat('en');

/** @param {Value | undefined} value */
export function count(value) {
  return Number.isFinite(Number(value)) ? WHOLE.format(Number(value)) : '–';
}

/** @param {Value | undefined} micros */
export function millis(micros) {
  if (micros === null || !Number.isFinite(Number(micros))) return '–';
  const value = Number(micros) / 1000;
  return `${value < 10 ? value.toFixed(1) : count(Math.round(value))} ms`;
}

/** @param {number} share from 0 to 1 */
export function percent(share) {
  if (!Number.isFinite(share)) return '–';
  return `${(100 * share).toFixed(share === 0 || share >= 0.1 ? 0 : share >= 0.01 ? 1 : 2)}%`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/** The time of day in UTC. @param {number} window */
export function clock(window) {
  return timestamp(window * 1000).slice(11, 19);
}

/** @param {number} number @param {string} noun */
export function plural(number, noun) {
  return `${count(number)} ${noun}${number === 1 ? '' : 's'}`;
}

/** @param {string} text */
export function sentence(text) {
  return text.charAt(0).toUpperCase() + text.slice(1);
}

/** What the user typed or chose. @param {Event} event */
export function entered(event) {
  return /** @type {HTMLInputElement} */ (event.target).value;
}
