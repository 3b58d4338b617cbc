import { rank } from '../data/anomalies.js';
import { rowFilter } from '../data/filters.js';
import { freshness } from '../data/freshness.js';
import { html, nothing } from '../libraries.js';
import { clock, plural } from './format.js';
import { ranking } from './ranking.js';

/** @import { App } from '../app.js' */
/** @import { Query, RegionalFeed, Result } from '../data/replies.js' */

const TREND_SECONDS = 30;

/**
 * What is known while the global ranking is stale: the anomalies of the regions whose own feeds are on time.
 * @param {App} app @param {Query} query
 */
export function regionalRanking(app, query) {
  /** @type {RegionalFeed[]} */
  const declared = app.page(`queries/${encodeURIComponent(query.name)}`, 1).value?.regional_feeds ?? [];
  if (!declared.length) return nothing;
  const regions = declared.map(({ region, query: name, running }) => {
    const feed = running ? app.feed(name) : undefined;
    const onTime = feed && ['live', 'late'].includes(freshness(feed, app.cluster.now(), true).state);
    return { region, windows: onTime ? feed.windows : undefined };
  });
  const newest = Math.min(...regions.flatMap(({ windows }) => windows?.newest ?? []));
  const window = Math.min(app.place.at ?? newest, newest);
  for (const { windows } of regions) windows?.want(window - TREND_SECONDS, window);
  const shown = regions.filter(({ windows }) => windows?.get(window));
  const missing = regions.filter((region) => !shown.includes(region));
  const gaps = shown.flatMap(({ region, windows }) => gapsOf(windows?.get(window)).map((gap) => `${region} ${gap}`));
  const exact = shown.filter(({ windows }) => !gapsOf(windows?.get(window)).length);
  const passes = rowFilter(app.place, query.columns);
  const history = shown.flatMap(({ windows }) => windows?.between(window - TREND_SECONDS, window) ?? []);
  const all = rank(history, window);
  const anomalies = all.filter((anomaly) => passes(anomaly.worst));
  const names = (/** @type {typeof regions} */ some) => some.map(({ region }) => region).join(', ');
  let emptiness = 'No anomalies in these regions.';
  if (!shown.length) emptiness = "No region's own results have arrived yet.";
  else if (all.length) emptiness = 'No listed anomaly passes the filters.';
  else if (gaps.length) emptiness = 'No anomalies in what was counted.';
  return html`
    <section class="card regional">
      <header>
        <h2>Regions that still report ${shown.length ? html`<small>${clock(window)} UTC</small>` : nothing}</h2>
        ${exact.length ? html`<span class="whole">Exact for ${names(exact)}.</span>` : nothing}
        ${gaps.length ? html`<strong class="failure">Incomplete: ${gaps.join('; ')}.</strong>` : nothing}
        ${missing.length ? html`<strong class="failure">Missing: ${names(missing)}.</strong>` : nothing}
      </header>
      ${anomalies.length ? ranking(app, anomalies, window, 1) : html`<p class="hint foot">${emptiness}</p>`}
    </section>`;
}

/** What keeps a window from being exact. @param {Result | undefined} result */
function gapsOf(result) {
  return [
    result?.left_out_sites?.length && `leaves out ${result.left_out_sites.join(', ')}`,
    result?.missing_sources && `lacks ${plural(result.missing_sources, 'silent source')}`,
    result?.more_rows && `had ${plural(result.more_rows, 'more row')} than a result can hold`,
  ].filter(Boolean);
}
