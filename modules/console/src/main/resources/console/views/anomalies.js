import { rank } from '../data/anomalies.js';
import { hasColumns } from '../data/columns.js';
import { rowFilter } from '../data/filters.js';
import { freshness } from '../data/freshness.js';
import { html, nothing } from '../libraries.js';
import { exportRanking, exportRows } from './export.js';
import { choice, filterBar } from './filter-bar.js';
import { pastPanel } from './past.js';
import { prefixPanel } from './prefix.js';
import { ranking } from './ranking.js';
import { regionalRanking, regionalResults } from './regional.js';
import { regionMap, regionMatrix } from './regions.js';
import { absence, timeline } from './timeline.js';

/** @import { App } from '../app.js' */
/** @import { Query, Site } from '../data/replies.js' */

const HISTORY_SECONDS = 300;
const NEEDED_COLUMNS = ['region', 'prefix', 'score', 'sent', 'lost', 'rtt_us', 'base_rtt_us', 'route_changes'];
const HEALTH_COLUMNS = ['region', 'probes', 'sent', 'lost', 'rtt_sum_us', 'rtt_p99_ms'];

/** @type {[string, string][]} */
const SPANS = [
  ['', 'This second'],
  ['10', 'Last 10 seconds'],
  ['60', 'Last minute'],
  ['300', 'Last 5 minutes'],
];

/** The main job, as `examples/lanternet.sql` declares it. @param {App} app */
export function anomaliesView(app) {
  const { queries } = app;
  if (!queries) return html`<p class="placeholder">Loading…</p>`;
  const query = queries.find(({ name }) => name === 'anomalies');
  if (!query || !NEEDED_COLUMNS.every((name) => query.columns.some((column) => column.name === name)))
    return html`
      <p class="placeholder">This view shows the query <code>anomalies</code> of <code>examples/lanternet.sql</code>,
        which this cluster doesn't run. See its <a href="#view=queries">other queries</a>.</p>`;
  return dashboard(app, query);
}

/** @param {App} app @param {Query} query */
function dashboard(app, query) {
  const feed = app.feed(query.name);
  const window = app.place.at ?? feed.windows.newest;
  const last = window ?? 0;
  const first = last - HISTORY_SECONDS + 1;
  feed.want(first, last);
  const history = feed.windows.between(first, last).filter((result) => hasColumns(query, result, NEEDED_COLUMNS));
  const span = SPANS.some(([value]) => value === app.place.span) ? Number(app.place.span || 1) : 1;
  const all = rank(history, last - span + 1);
  const passes = rowFilter(app.place, query.columns);
  const listed = all.filter((anomaly) => passes(anomaly.worst));

  /** @type {Site[]} */
  const sites = app.page('network', 60).value?.sites ?? [];
  const health = regionHealth(app, last);
  const names = [...new Set([...sites.map((site) => site.region), ...all.map((anomaly) => anomaly.region)])].sort();
  const stale = freshness(feed, app.cluster.now()).state === 'stale';
  const outdated = stale && (app.place.at === undefined || app.place.at > (feed.windows.newest ?? 0));
  const measured = health?.rows.length !== 0;

  const incomplete = (feed.windows.missing()?.to ?? -1) > last - span;
  const results = incomplete ? [] : feed.windows.between(last - span + 1, last);
  const unlike = results.some((result) => !history.includes(result));
  const known = Boolean(feed.windows.get(window)) && !outdated && !incomplete && !unlike;
  const regions = { names, sites, health, history, results, anomalies: all, window: last, known };
  const staleAfter = feed.windows.newest ?? 0;
  const regional = outdated ? regionalResults(app, query, staleAfter) : undefined;
  const label = regional ? 'Export the stale rows' : 'Export CSV';
  const exports =
    span === 1
      ? exportRows(app, label, query, results)
      : [exportRanking(label, query, results, listed), exportRows(app, 'Export each second', query, results)];

  let emptiness = 'No anomalies.';
  if (!feed.windows.get(window)) emptiness = absence(feed, window);
  else if (unlike) emptiness = 'The query had other columns then. Queries shows them.';
  else if (all.length) emptiness = 'No listed anomaly passes the filters. Each second lists only its worst.';
  else if (!measured) emptiness = 'No data: no probe measured anything in this second.';
  else if (incomplete) emptiness = 'Loading…';
  else if (results.some((result) => result.left_out_sites || result.partial))
    emptiness = 'No anomalies in what was counted.';

  const since = regional?.history.filter((result) => result.window > staleAfter) ?? [];
  const charts = app.place.prefix ? prefixPanel(app, history, since, names, since.at(-1)?.window ?? last) : nothing;

  return html`
    ${timeline(app, feed, { emptyIsGood: measured, present: regional?.newest })}
    ${
      regional
        ? html`<div class="current ${since.length && app.place.prefix ? 'columns' : ''}">
            ${regionalRanking(app, query, regional)}${since.length ? charts : nothing}</div>`
        : nothing
    }
    <div class="columns results">
      <section class="card">
        <header>
          <h2>Anomalies ${incomplete ? html`<small>Some seconds are still loading</small>` : nothing}</h2>
          ${choice(app, 'span', 'Span', SPANS)}
        </header>
        ${filterBar(app, query.columns, names, exports)}
        ${listed.length ? ranking(app, listed, last, span) : html`<p class="placeholder">${emptiness}</p>`}
      </section>
      <div class="stack">
        ${since.length ? nothing : charts}
        ${pastPanel(app, names, Math.min(last, staleAfter))}
        ${regionMap(app, regions)}
        ${regionMatrix(app, regions)}
      </div>
    </div>`;
}

/** Two queries' windows don't arrive together, so the one before will do. @param {App} app @param {number} window */
function regionHealth(app, window) {
  const query = app.queries?.find(({ name }) => name === 'region_health');
  if (!query) return undefined;
  const feed = app.feed(query.name);
  feed.want(window - 1, window);
  const result = feed.windows.get(window) ?? feed.windows.get(window - 1);
  return result && hasColumns(query, result, HEALTH_COLUMNS) ? result : undefined;
}
