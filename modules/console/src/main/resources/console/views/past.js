import { timestamp } from '../data/clock.js';
import {
  changeCountsSql,
  firstWindowSql,
  MOST_CHANGES,
  measuredSql,
  newestChangesSql,
  periodOf,
  stepsOf,
} from '../data/past.js';
import { html, nothing } from '../libraries.js';
import { awaited } from './answer.js';
import { timeChart } from './chart.js';
import { choice } from './filter-bar.js';
import { duration } from './format.js';
import { colourOf, routeChange } from './prefix.js';

/** @import { App } from '../app.js' */
/** @import { Period } from '../data/past.js' */
/** @import { Row } from '../data/replies.js' */

/** @type {[string, string][]} */
const PERIODS = [
  ['', 'Choose a time'],
  ['3600', 'An hour'],
  ['86400', 'A day'],
  ['604800', 'A week'],
  ['2592000', '30 days'],
  ['all', 'All that is kept'],
];

/** The charts stay as they were drawn, or each new window would ask again.
 * @type {WeakMap<App, {address: string, last: number}>} */
const panels = new WeakMap();

/** The chosen prefix or region over a long time, up to a window. @param {App} app @param {string[]} regions @param {number} last */
export function pastPanel(app, regions, last) {
  const { prefix, region, past, at } = app.place;
  const address = JSON.stringify([prefix, region, past, at, last === at]);
  let opened = panels.get(app);
  if (opened?.address !== address || !opened.last) opened = { address, last };
  panels.set(app, opened);
  if (!(prefix || region) || !last) return nothing;
  return html`
    <section class="card past">
      <header><h2>The past of ${prefix || region}</h2>${choice(app, 'past', 'Time to chart', PERIODS)}</header>
      ${past && PERIODS.some(([value]) => value === past) ? body(app, regions, opened.last + 1) : nothing}
    </section>`;
}

/** @param {App} app @param {string[]} regions @param {number} to */
function body(app, regions, to) {
  const { prefix, past } = app.place;
  const charts = (/** @type {number} */ from) => [
    measured(app, regions, periodOf(from, to)),
    routing(app, periodOf(from, to)),
  ];
  if (past !== 'all') return charts(to - Number(past));
  const first = app.question(firstWindowSql(prefix ? 'anomalies' : 'region_health', to));
  return awaited(first, ({ rows }) => charts(Number(rows[0]?.first ?? to - 1)));
}

/** @param {App} app @param {string[]} regions @param {Period} period */
function measured(app, regions, period) {
  const windows = stepsOf(period);
  return awaited(app.question(measuredSql(app.place, period)), ({ rows }) => {
    const shown = [...new Set(rows.map((row) => String(row.region)))].sort();
    const series = (/** @type {string} */ column) =>
      shown.map((name) => ({
        name,
        colour: colourOf(name, regions),
        values: valuesOf(
          rows.filter((row) => row.region === name),
          column,
          windows,
        ),
      }));
    return html`
      <p class="legend">${shown.map((name) => html`<span class="key" style="color: ${colourOf(name, regions)}"><span>${name}</span></span>`)}</p>
      ${timeChart('Mean latency', { unit: ' ms', height: 130, leastTop: 1, windows, series: series('latency') })}
      ${timeChart('Mean loss', { unit: '%', height: 80, leastTop: 10, windows, series: series('loss') })}
      <p class="hint foot">In steps of ${duration(period.step)}, up to ${timestamp(period.to * 1000).slice(0, 19)}.
        ${app.place.prefix ? 'It counts the seconds in which the prefix was listed.' : nothing}</p>`;
  });
}

/** @param {App} app @param {Period} period */
function routing(app, period) {
  const { prefix } = app.place;
  const windows = stepsOf(period);
  const chart = awaited(app.question(changeCountsSql(prefix, period)), ({ rows }) => {
    const series = [{ name: 'changes', colour: '#9b8cff', values: valuesOf(rows, 'changes', windows) }];
    return html`
      ${timeChart(prefix ? 'Changes to covering routes' : 'Changes to all routes', { unit: '', height: 80, leastTop: 4, windows, series })}
      <p class="hint foot">As far back as the stream route_changes is kept. ${prefix && rows.length ? `Up to ${MOST_CHANGES}, newest first:` : nothing}</p>`;
  });
  if (!prefix) return chart;
  const newest = app.question(newestChangesSql(prefix, period));
  const list = awaited(
    newest,
    ({ rows }) =>
      html`<ul class="changes" tabindex="0" aria-label="Past routing changes">${rows.map((row) => routeChange(timestamp(Number(row.ts)).slice(0, 19), row))}</ul>`,
  );
  return [chart, list];
}

/** @param {Row[]} rows @param {string} column @param {number[]} windows */
function valuesOf(rows, column, windows) {
  const values = new Map(rows.map((row) => [row.step, row[column] === null ? null : Number(row[column])]));
  return windows.map((window) => values.get(window) ?? null);
}
