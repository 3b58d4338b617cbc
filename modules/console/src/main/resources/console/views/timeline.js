import { timestamp } from '../data/clock.js';
import { freshness } from '../data/freshness.js';
import { endOf } from '../data/windows.js';
import { html, nothing } from '../libraries.js';
import { delayStrip, lateBy, placeAt } from './delay-strip.js';
import { clock, count, duration, entered, plural } from './format.js';

/** @import { App } from '../app.js' */
/** @import { Feed } from '../data/feed.js' */
/** @import { Problem } from '../data/replies.js' */

const NAMES = {
  paused: 'Paused',
  connecting: 'Connecting',
  live: 'Live',
  late: 'Late',
  stale: 'Stale',
  empty: 'No data',
};
const MOST_PROBLEMS = 3;

/**
 * How fresh a query's results are, and the controls that move through time.
 * @param {App} app @param {Feed} feed
 * @param {object} [options]
 * @param {boolean} [options.emptyIsGood]
 * @param {boolean} [options.hasPast] whether the view can show an earlier time
 * @param {number} [options.present] the newest window that the view has, if that isn't the feed's
 */
export function timeline(app, feed, { emptyIsGood = false, hasPast = true, present = feed.windows.newest } = {}) {
  const at = hasPast ? app.place.at : undefined;
  const now = app.cluster.now();
  const { state, cause } = freshness(feed, now, emptyIsGood);
  const badge = at === undefined || state === 'stale' ? state : 'paused';
  const { newest } = feed.windows;
  const age = state === 'stale' && newest !== undefined ? `${duration((now - endOf(newest)) / 1000)} old` : '';
  const outdated = at === undefined && (state === 'stale' || state === 'connecting');
  if (state === 'stale') document.title = `Stale · ${document.title}`;
  return html`
    <section class="card timeline ${outdated ? 'outdated' : ''}" data-state=${state}>
      <div class="freshness">
        <div role="status"><strong class="badge ${badge}">${NAMES[badge]}</strong></div>
        <div>
          <p class="cause">${cause}</p>
          <p class="hint" title=${feed.heard.map((line) => line.gateway?.base.host).join(', ')}>
            ${age || feed.query} · <span class="gateways">${plural(feed.heard.length, 'gateway')}</span>
          </p>
        </div>
      </div>
      ${delayStrip(app, feed, at, hasPast ? {} : { view: 'queries', query: feed.query })}
      ${hasPast ? timeControls(app, feed, present) : nothing}
      ${state === 'stale' && feed.heard.length && !app.cluster.isTenant ? diagnosis(app, feed) : nothing}
      ${caveats(app, feed, at)}
    </section>`;
}

/** Why there is nothing to show for a window. @param {Feed} feed @param {number | undefined} window */
export function absence(feed, window) {
  const { newest, oldest } = feed.windows;
  if (window === undefined || newest === undefined) return 'No window has arrived yet.';
  if (window < oldest) return `That window isn't kept. The oldest is ${timestamp(oldest * 1000)}.`;
  return window > newest ? "That window hasn't arrived yet." : 'Loading…';
}

/** @param {App} app @param {Feed} feed @param {number | undefined} present */
function timeControls(app, feed, present) {
  const { at } = app.place;
  const shown = at ?? present;
  if (shown === undefined) return html`<div class="controls"></div>`;
  const isLive = at === undefined;
  const step = (/** @type {number} */ seconds) => () => app.adjust(placeAt(app, feed, shown + seconds));
  return html`
    <div class="controls">
      <button aria-label="Previous second" @click=${step(-1)}>‹</button>
      <span class="moment">${
        at === undefined
          ? html`<time datetime=${timestamp(shown * 1000)}>${clock(shown)} <small>UTC</small></time>`
          : html`<input type="datetime-local" step="1" aria-label="Time in UTC" .value=${timestamp(at * 1000).slice(0, 19)}
              @change=${(/** @type {Event} */ event) => jump(app, entered(event))}><small>UTC</small>`
      }</span>
      <button aria-label="Next second" ?disabled=${shown >= (present ?? 0)} @click=${step(1)}>›</button>
      <button class="pause ${isLive ? '' : 'primary'}" @click=${() => app.go(isLive ? placeAt(app, feed, shown) : { at: undefined })}>${isLive ? 'Pause' : 'Go live'}</button>
      <button @click=${() => share(app, feed, shown)}>Share</button>
    </div>`;
}

/** @param {App} app @param {string} time */
function jump(app, time) {
  const at = Date.parse(`${time}Z`) / 1000;
  if (at > 0) app.adjust({ at });
}

/** @param {App} app @param {Feed} feed @param {number} at */
function share(app, feed, at) {
  const place = placeAt(app, feed, at);
  const link = new URL(app.link(place), location.href).href;
  app.attempt(async () => {
    try {
      await navigator.clipboard.writeText(link);
      return `Copied a link to ${clock(at)} UTC`;
    } catch {
      // Pages without TLS have no clipboard.
      app.go(place);
      return `The address bar now holds a link to ${clock(at)} UTC`;
    }
  });
}

/** @param {App} app @param {Feed} feed */
function diagnosis(app, feed) {
  /** @type {Problem[]} */
  const problems = app.page(`why-stale?query=${encodeURIComponent(feed.query)}`, 5).value?.problems ?? [];
  return problems.slice(0, MOST_PROBLEMS).map(({ problem }) => html`<p class="remark">${problem}</p>`);
}

/** @param {App} app @param {Feed} feed @param {number | undefined} at */
function caveats(app, feed, at) {
  const result = feed.windows.get(at ?? feed.windows.newest);
  const delayMs = at === undefined ? undefined : lateBy(app, feed, at);
  const age = app.cluster.now() / 1000 - (at ?? 0);
  const remarks = [
    at !== undefined && `Below is ${clock(at)} UTC, ${duration(Math.abs(age))} ${age < 0 ? 'from now' : 'ago'}.`,
    delayMs !== undefined && `▲ This window came late, after ${count(delayMs)} ms.`,
    result?.partial && 'This window is partial: it looks back on input that the query never had.',
    result?.more_rows && `It had ${plural(result.more_rows, 'more row')} than a result can hold.`,
    result?.missing_sources && `This window lacks ${plural(result.missing_sources, 'silent source')}.`,
    result?.left_out_sites && `It leaves out the sites ${result.left_out_sites.join(', ')}.`,
  ].filter(Boolean);
  return remarks.length ? html`<p class="remark">${remarks.join(' ')}</p>` : nothing;
}
