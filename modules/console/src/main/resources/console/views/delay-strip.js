import { DEADLINE_MS, range } from '../data/windows.js';
import { html, repeat } from '../libraries.js';
import { clock, count } from './format.js';

/** @import { App } from '../app.js' */
/** @import { Place } from '../data/address.js' */
/** @import { Feed } from '../data/feed.js' */

const MARKS = 120;
const FULL_HEIGHT_MS = 2500;

/**
 * One mark for each window, as tall as its delay. A click pauses there.
 * @param {App} app @param {Feed} feed @param {number | undefined} at
 * @param {Partial<Place>} past where to look at a window, if not in this view
 */
export function delayStrip(app, feed, at, past) {
  const overdue = Math.floor((app.cluster.now() - feed.windows.latenessMs - DEADLINE_MS) / 1000) - 1;
  const present = Math.max(feed.windows.newest ?? 0, overdue);
  const last = at === undefined ? present : Math.min(present, at + MARKS / 2);
  const windows = range(last - MARKS + 1, last);
  const arrivals = windows.flatMap((window) => feed.windows.arrivals.get(window) ?? []);
  const delays = arrivals.map((arrival) => Math.round(arrival.delayMs)).sort((a, b) => a - b);
  const onTime = arrivals.filter((arrival) => !arrival.late).length;
  const awaited = Math.max(0, last - (feed.windows.newest ?? last));
  const summary = delays.length
    ? `${onTime} of ${delays.length + Math.min(awaited, MARKS)} on time · median ${count(delays[delays.length >> 1])} ms · worst ${count(delays.at(-1))} ms`
    : 'No delays measured here';
  return html`
    <figure class="strip">
      <div class="marks" role="img" aria-label=${summary}>
        ${repeat(windows, String, (window) => mark(app, feed, window, window === at, past))}
        <span class="deadline" style="bottom: ${(100 * DEADLINE_MS) / FULL_HEIGHT_MS}%">2 s deadline</span>
      </div>
      <figcaption class="hint"><span>${clock(last - MARKS + 1)}</span><span>${summary}</span><span>${clock(last)}</span></figcaption>
    </figure>`;
}

/** @param {App} app @param {Feed} feed @param {number} window @param {boolean} chosen @param {Partial<Place>} past */
function mark(app, feed, window, chosen, past) {
  const { kind, words, delayMs } = describe(feed, window, app.cluster.now());
  return html`
    <a class="mark ${kind} ${chosen ? 'chosen' : ''}" data-window=${window} tabindex="-1"
      href=${app.link({ ...past, ...placeAt(app, feed, window) })} title="${clock(window)} UTC: ${words}"
      style="--height: ${Math.round(100 * Math.min(1, delayMs / FULL_HEIGHT_MS))}%"></a>`;
}

/** Only a page that was open knows that a window came late, so a link takes that along.
 * @param {App} app @param {Feed} feed @param {number} at @returns {Partial<Place>} */
export function placeAt(app, feed, at) {
  const delayMs = lateBy(app, feed, at);
  return { at, late: delayMs === undefined ? '' : `${feed.query}-${at}-${delayMs}` };
}

/** Its delay if it came late, here or else to the page whose link this is. @param {App} app @param {Feed} feed @param {number} window */
export function lateBy(app, feed, window) {
  const arrival = feed.windows.arrivals.get(window);
  if (arrival) return arrival.late ? Math.round(arrival.delayMs) : undefined;
  const [, what, delayMs] = /^(.*)-(\d{1,9})$/.exec(app.place.late) ?? [];
  return what === `${feed.query}-${window}` ? Number(delayMs) : undefined;
}

/** @param {Feed} feed @param {number} window @param {number} now */
function describe(feed, window, now) {
  const arrival = feed.windows.arrivals.get(window);
  if (arrival) {
    const { delayMs, late, empty } = arrival;
    const words = `${late ? 'late' : 'on time'}, ${count(Math.round(delayMs))} ms${empty ? ', no rows' : ''}`;
    return { kind: `${late ? 'late' : 'on-time'} ${empty ? 'no-rows' : ''}`, words, delayMs };
  }
  const awaitedAfter = feed.windows.newest ?? Math.floor((feed.startedAt - feed.windows.latenessMs) / 1000);
  if (window > awaitedAfter) return { kind: 'overdue', words: 'overdue', delayMs: now - feed.windows.dueAt(window) };
  return { kind: 'unheard', words: 'the page was not listening', delayMs: 0 };
}
