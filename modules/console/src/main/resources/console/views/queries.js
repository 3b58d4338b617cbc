import { columnsOf, readable } from '../data/columns.js';
import { rowFilter } from '../data/filters.js';
import { html, nothing } from '../libraries.js';
import { edit } from './editor.js';
import { exportRows } from './export.js';
import { filterBar } from './filter-bar.js';
import { plural } from './format.js';
import { highlight } from './sql-text.js';
import { table } from './table.js';
import { absence, timeline } from './timeline.js';

/** @import { App } from '../app.js' */
/** @import { Query, Site } from '../data/replies.js' */

/** Any query's results, as a table. @param {App} app */
export function queriesView(app) {
  const { queries } = app;
  if (!queries) return html`<p class="placeholder">Loading…</p>`;
  const name = app.place.query || queries[0]?.name;
  if (!name && app.cluster.isTenant) return html`<p class="placeholder">No query is shared with you yet.</p>`;
  if (!name) return html`<p class="placeholder">There is no query yet. <a href="#view=sql">Write one.</a></p>`;
  const query = queries.find((candidate) => candidate.name === name);
  return html`
    ${query ? timeline(app, app.feed(name)) : nothing}
    <div class="with-side">
      <nav class="card list" aria-label="Queries">
        ${queries.map(
          (other) => html`
            <a href=${app.link({ query: other.name, search: other === query ? app.place.search : '' })}
              aria-current=${other === query ? 'page' : nothing}>${other.name}
              ${other.state === 'running' ? nothing : html`<small>${other.state}</small>`}</a>`,
        )}
      </nav>
      ${query ? results(app, query) : html`<p class="card placeholder">There is no query named ${name}.</p>`}
    </div>`;
}

/** @param {App} app @param {Query} query */
function results(app, query) {
  const feed = app.feed(query.name);
  const window = app.place.at ?? feed.windows.newest;
  feed.want(window ?? 0, window ?? 0);
  const result = feed.windows.get(window);
  const columns = columnsOf(query, result ? [result] : []);
  const rows = readable(result?.rows ?? [], columns).filter(rowFilter(app.place, columns));
  /** @type {Site[]} */
  const sites = app.cluster.isTenant ? [] : (app.page('network', 60).value?.sites ?? []);
  const regions = sites.map((site) => site.region);
  const emptiness = result?.rows.length ? 'No row passes the filters.' : 'This window has no rows.';
  return html`
    <section class="card results">
      <header>
        <h2>${query.name} <small>${plural(rows.length, 'row')}</small></h2>
        ${app.cluster.mayWriteQueries ? actions(app, query) : nothing}
      </header>
      ${query.stopped_because ? html`<p class="failure foot">Stopped: ${query.stopped_because}</p>` : nothing}
      ${filterBar(app, columns, regions, exportRows(app, 'Export CSV', query, result ? [result] : []))}
      ${rows.length ? table(columns, rows, window) : html`<p class="placeholder">${result ? emptiness : absence(feed, window)}</p>`}
      ${query.sql ? html`<details class="foot"><summary>SQL</summary><pre>${highlight(query.sql)}</pre></details>` : nothing}
    </section>`;
}

/** @param {App} app @param {Query} query */
function actions(app, query) {
  const drop = async () => {
    await app.changeQueries('DELETE', `queries/${encodeURIComponent(query.name)}`);
    app.go({ query: '', search: '' });
    return `Dropped ${query.name}`;
  };
  return html`
    <button @click=${() => edit(app, query)}>Edit</button>
    <button @click=${() => confirm(`Drop ${query.name} for everyone?`) && app.attempt(drop)}>Drop</button>`;
}
