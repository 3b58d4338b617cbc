import { rank } from '../data/anomalies.js';
import { rowFilter } from '../data/filters.js';
import { freshness } from '../data/freshness.js';
import { range } from '../data/windows.js';
import { html, nothing } from '../libraries.js';
import { exportRows } from './export.js';
import { clock, plural } from './format.js';
import { CHART_SECONDS } from './prefix.js';
import { ranking } from './ranking.js';

/** @import { App } from '../app.js' */
/** @import { Query, RegionalFeed, Result } from '../data/replies.js' */

/**
 * @typedef {object} Regional
 * @property {number | undefined} newest that every region on time has
 * @property {number} window the one shown
 * @property {(RegionalFeed & {result: Result | undefined})[]} regions each one's feed, and its result for that window
 * @property {Result[]} history the rows of all regions together, oldest window first
 */

const TREND_SECONDS = 30;

/**
 * What is known while the global ranking is stale: the results of the regions whose own feeds are on time.
 * @param {App} app @param {Query} query @param {number} staleAfter the global ranking's newest window
 * @returns {Regional | undefined}
 */
export function regionalResults(app, query, staleAfter) {
  /** @type {RegionalFeed[]} */
  const declared = app.page(`queries/${encodeURIComponent(query.name)}`, 1).value?.regional_feeds ?? [];
  if (!declared.length) return undefined;
  const regions = declared.map((each) => {
    const feed = each.running ? app.feed(each.query) : undefined;
    const onTime = feed && ['live', 'late'].includes(freshness(feed, app.cluster.now(), true).state);
    return { ...each, feed: onTime ? feed : undefined };
  });
  const newests = regions.flatMap(({ feed }) => feed?.windows.newest ?? []);
  const newest = newests.length ? Math.min(...newests) : undefined;
  const window = Math.min(app.place.at ?? Infinity, newest ?? staleAfter);
  const first = Math.min(window - TREND_SECONDS, Math.max(staleAfter, window - CHART_SECONDS));
  for (const { feed } of regions) feed?.want(first, window);
  const resultsOf = (/** @type {number} */ second) => regions.flatMap(({ feed }) => feed?.windows.get(second) ?? []);
  return {
    newest,
    window,
    regions: regions.map(({ feed, ...each }) => ({ ...each, result: feed?.windows.get(window) })),
    history: range(first, window).flatMap((second) => together(resultsOf(second)) ?? []),
  };
}

/** @param {Result[]} results of one window @returns {Result | undefined} */
function together(results) {
  const rows = results.flatMap((result) => result.rows).sort((a, b) => Number(b.score) - Number(a.score));
  return results[0] && { ...results[0], partial: results.some((result) => result.partial), rows };
}

/** @param {App} app @param {Query} query @param {Regional} regional */
export function regionalRanking(app, query, { window, regions, history }) {
  const shown = regions.filter(({ result }) => result);
  const missing = regions.filter(({ result }) => !result);
  const gaps = shown.flatMap(({ region, result }) => gapsOf(result).map((gap) => `${region} ${gap}`));
  const exact = shown.filter(({ result, lacks }) => !lacks.length && !gapsOf(result).length);
  const lacking = shown.filter(({ lacks }) => lacks.length);
  const streams = [...new Set(lacking.flatMap(({ lacks }) => lacks.map(({ stream }) => stream)))];
  const passes = rowFilter(app.place, query.columns);
  const all = rank(history, window);
  const anomalies = all.filter((anomaly) => passes(anomaly.worst));
  const onScreen = history.filter((result) => result.window === window);
  const names = (/** @type {typeof regions} */ some) => some.map(({ region }) => region).join(', ');
  let emptiness = 'No anomalies in these regions.';
  if (!shown.length) emptiness = "No region's own results have arrived for this second.";
  else if (all.length) emptiness = 'No listed anomaly passes the filters.';
  else if (gaps.length) emptiness = 'No anomalies in what was counted.';
  return html`
    <section class="card regional">
      <header>
        <h2>Regions that still report ${shown.length ? html`<small>${clock(window)} UTC</small>` : nothing}</h2>
        ${exact.length ? html`<span class="whole">Exact for ${names(exact)}.</span>` : nothing}
        ${gaps.length ? html`<strong class="failure">Incomplete: ${gaps.join('; ')}.</strong>` : nothing}
        ${missing.length ? html`<strong class="failure">Missing: ${names(missing)}.</strong>` : nothing}
        ${exportRows(app, 'Export CSV', { ...query, name: `${query.name}-regional` }, onScreen)}
      </header>
      ${
        lacking.length
          ? html`<p class="remark">Not final for ${names(lacking)}: each lacks the ${streams.join(' and ')} of other regions.
              A score may double in the final ranking, and other paths may be listed there.</p>`
          : nothing
      }
      ${anomalies.length ? ranking(app, anomalies, window, 1) : html`<p class="hint foot">${emptiness}</p>`}
    </section>`;
}

/** What a window lacks of its own region's input. @param {Result | undefined} result */
function gapsOf(result) {
  return [
    result?.left_out_sites?.length && `leaves out ${result.left_out_sites.join(', ')}`,
    result?.missing_sources && `lacks ${plural(result.missing_sources, 'silent source')}`,
    result?.more_rows && `had ${plural(result.more_rows, 'more row')} than a result can hold`,
    result?.partial && 'lacks some of the past that it looks back on',
  ].filter(Boolean);
}
