import { SILENCE_MS } from './events.js';
import { DEADLINE_MS } from './windows.js';

/** @import { Windows } from './windows.js' */

/**
 * @typedef {'connecting' | 'live' | 'late' | 'stale' | 'empty'} State
 * @typedef {{windows: Windows, refusal: string, startedAt: number,
 *   heard: {waitingFor: string[], pausedBecause?: string, stale?: boolean}[]}} Listener
 */

/**
 * Goes by the page's clock, so that it needs no word from a gateway to turn stale, but it doesn't overrule them all.
 * @param {Listener} feed @param {number} now
 * @param {boolean} [emptyIsGood] an empty list of troubles isn't a lack of data
 * @returns {{state: State, cause: string}}
 */
export function freshness(feed, now, emptyIsGood = false) {
  const { newest, arrivals } = feed.windows;
  if (feed.refusal) return { state: 'stale', cause: `The results have ended: ${feed.refusal}` };
  if (newest === undefined || now > feed.windows.dueAt(newest + 1) + DEADLINE_MS) return overdue(feed, now);
  if (feed.heard.length && feed.heard.every((line) => line.stale)) return overdue(feed, now);
  const arrival = arrivals.get(newest);
  if (arrival?.late) return { state: 'late', cause: 'The newest window missed its deadline' };
  if (!emptyIsGood && feed.windows.get(newest)?.rows.length === 0)
    return { state: 'empty', cause: 'On time, but the window has no rows' };
  const waits = feed.windows.latenessMs ? `, each after ${feed.windows.latenessMs / 1000} s of allowed lateness` : '';
  return { state: 'live', cause: `Results are on time${waits}` };
}

/** @param {Listener} feed @param {number} now @returns {{state: State, cause: string}} */
function overdue(feed, now) {
  const paused = feed.heard.find((line) => line.pausedBecause)?.pausedBecause;
  if (paused) return { state: 'stale', cause: `The query has given way to more important work: ${paused}` };
  const sites = [...new Set(feed.heard.flatMap((line) => line.waitingFor))].sort();
  if (sites.length) return { state: 'stale', cause: `Waiting for ${sites.join(', ')}` };
  if (now - feed.startedAt < SILENCE_MS) return { state: 'connecting', cause: 'Waiting for the first window' };
  return { state: 'stale', cause: feed.heard.length ? 'The cluster is behind' : 'No gateway answers' };
}
