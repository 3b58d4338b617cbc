import { rank } from '../data/anomalies.js';
import { rowFilter } from '../data/filters.js';
import { freshness } from '../data/freshness.js';
import { html, nothing } from '../libraries.js';
import { clock } from './format.js';
import { ranking } from './ranking.js';

/** @import { App } from '../app.js' */
/** @import { Query, RegionalFeed } from '../data/replies.js' */

const TREND_SECONDS = 30;

/**
 * What is exact while the global ranking is stale: the anomalies of the regions that are still whole.
 * @param {App} app @param {Query} query
 */
export function regionalRanking(app, query) {
  /** @type {RegionalFeed[]} */
  const declared = app.page(`queries/${encodeURIComponent(query.name)}`, 1).value?.regional_feeds ?? [];
  if (!declared.length) return nothing;
  const regions = declared.map(({ region, query: name, running }) => {
    const feed = running ? app.feed(name) : undefined;
    const whole = feed && ['live', 'late'].includes(freshness(feed, app.cluster.now(), true).state);
    return { region, windows: whole ? feed.windows : undefined };
  });
  const newest = Math.min(...regions.flatMap(({ windows }) => windows?.newest ?? []));
  const window = Math.min(app.place.at ?? newest, newest);
  for (const { windows } of regions) windows?.want(window - TREND_SECONDS, window);
  const shown = regions.filter(({ windows }) => windows?.get(window));
  const missing = regions.filter((region) => !shown.includes(region));
  const passes = rowFilter(app.place, query.columns);
  const history = shown.flatMap(({ windows }) => windows?.between(window - TREND_SECONDS, window) ?? []);
  const anomalies = rank(history, window).filter((anomaly) => passes(anomaly.worst));
  const names = (/** @type {typeof regions} */ some) => some.map(({ region }) => region).join(', ');
  const emptiness = shown.length ? 'No anomalies in these regions.' : "No region's own results have arrived yet.";
  return html`
    <section class="card regional">
      <header>
        <h2>Regions that are still whole ${shown.length ? html`<small>${clock(window)} UTC</small>` : nothing}</h2>
        ${shown.length ? html`<span class="whole">Exact for ${names(shown)}.</span>` : nothing}
        ${missing.length ? html`<strong class="failure">Missing: ${names(missing)}.</strong>` : nothing}
      </header>
      ${anomalies.length ? ranking(app, anomalies, window, 1) : html`<p class="hint foot">${emptiness}</p>`}
    </section>`;
}
