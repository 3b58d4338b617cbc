import { gradeOf } from '../data/anomalies.js';
import { range } from '../data/windows.js';
import { html, nothing, svg } from '../libraries.js';
import { clock, count, millis, percent } from './format.js';
import { middleOf, sitePoints, worldMap } from './world-map.js';

/** @import { App } from '../app.js' */
/** @import { Anomaly } from '../data/anomalies.js' */
/** @import { Result, Site } from '../data/replies.js' */

/**
 * @typedef {object} Regions
 * @property {string[]} names
 * @property {Site[]} sites
 * @property {Result | undefined} health
 * @property {Result[]} history of the anomalies
 * @property {Result[]} results those that the anomalies are ranked from
 * @property {Anomaly[]} anomalies
 * @property {number} window
 * @property {boolean} known whether the anomalies of the time shown have arrived
 */

const MATRIX_SECONDS = 60;

/** @param {App} app @param {Regions} regions */
export function regionMap(app, regions) {
  const points = sitePoints(regions.sites);
  const dots = [...points].map(
    ([name, { x, y }]) => svg`<circle class="dot" cx=${x} cy=${y} r="0.8"><title>${name}</title></circle>`,
  );
  const bubbles = regions.names.map((name) => {
    const own = regions.sites.flatMap((site) => (site.region === name && points.get(site.name)) || []);
    return own.length ? bubble(app, regions, name, middleOf(own)) : nothing;
  });
  return html`
    <section class="card">
      <header>
        <h2>Anomalies by region</h2>
        <p class="legend">
          <span class="quiet">Worst score</span><span class="score minor">under 1,000</span><span class="score warning">from 1,000</span>
          <span class="score critical">from 3,000</span>
        </p>
      </header>
      ${worldMap('Anomalies by region', [dots, bubbles])}
    </section>`;
}

/** @param {App} app @param {Regions} regions @param {string} name @param {{x: number, y: number}} point */
function bubble(app, regions, name, { x, y }) {
  const scores = regions.anomalies.flatMap(({ region, worst }) => (region === name ? Number(worst.score) : []));
  const { style, sign, words } = scores.length ? listed(scores) : unlisted(regions, name);
  const radius = 5.5 + Math.min(6, 1.3 * Math.sqrt(scores.length));
  return svg`
    <a class="bubble ${style} ${name === app.place.region ? 'chosen' : ''}"
      href=${toggle(app, name)}>
      <title>${name}: ${words}</title>
      <circle cx=${x} cy=${y} r=${radius}/>
      <text class="figure" x=${x} y=${y}>${sign}</text>
      <text x=${x} y=${y + radius + 5}>${name}</text>
    </a>`;
}

/** @param {number[]} scores */
function listed(scores) {
  return { style: gradeOf(Math.max(...scores)), sign: scores.length, words: `${scores.length} listed` };
}

/**
 * A tick takes evidence: the region measured something, the ranking read all its sites, and none of it is listed.
 * @param {Regions} regions @param {string} name
 */
function unlisted(regions, name) {
  const evidence = [regions.health, ...regions.results];
  if (!regions.known || !evidence.every((result) => covers(regions, result, name)))
    return { style: 'silent', sign: '?', words: 'not known' };
  if (!healthOf(regions, name)) return { style: 'silent', sign: '∅', words: 'no data' };
  return { style: 'calm', sign: '✓', words: 'none listed' };
}

/** Each region's measurements now, and its worst score second by second. @param {App} app @param {Regions} regions */
export function regionMatrix(app, regions) {
  const recent = new Map(regions.history.map((result) => [result.window, result]));
  const seconds = range(regions.window - MATRIX_SECONDS + 1, regions.window);
  return html`
    <section class="card scroll">
      <table class="matrix">
        <thead>
          <tr>
            <th>Region</th><th class="number">Probes</th><th class="number">Pings</th><th class="number">Loss</th>
            <th class="number">Mean</th><th class="number">p99</th><th>Worst score, last minute</th>
          </tr>
        </thead>
        <tbody>
          ${regions.names.map(
            (name) => html`
              <tr class=${name === app.place.region ? 'chosen' : ''}>
                <td><a href=${toggle(app, name)}>${name}</a></td>
                ${healthCells(regions, name)}
                <td><div class="cells">${seconds.map((second) => cell(app, regions, name, second, recent.get(second)))}</div></td>
              </tr>`,
          )}
        </tbody>
      </table>
    </section>`;
}

/** @param {Regions} regions @param {string} name */
function healthCells(regions, name) {
  const row = healthOf(regions, name);
  const absence = covers(regions, regions.health, name) ? 'no data' : 'not known';
  if (!row) return html`<td colspan="5" class="quiet middle">${absence}</td>`;
  const [sent, lost] = [Number(row.sent), Number(row.lost)];
  return html`
    <td class="number">${count(row.probes)}</td>
    <td class="number">${count(sent)}</td>
    <td class="number ${lost / sent >= 0.02 ? 'bad' : ''}">${percent(lost / sent)}</td>
    <td class="number">${millis(sent > lost ? Number(row.rtt_sum_us) / (sent - lost) : null)}</td>
    <td class="number">${millis(sent > lost ? Number(row.rtt_p99_ms) * 1000 : null)}</td>`;
}

/** @param {App} app @param {Regions} regions @param {string} region @param {number} at @param {Result} [result] */
function cell(app, regions, region, at, result) {
  const score = Number(result?.rows.find((row) => row.region === region)?.score ?? 0);
  const calm = covers(regions, result, region) ? 'calm' : '';
  return html`
    <a class=${score ? gradeOf(score) : calm} tabindex="-1" aria-hidden="true" href=${app.link({ at, region })}
      title="${clock(at)} UTC: ${score || calm ? count(score) : 'not known'}"></a>`;
}

/**
 * Whether a window would have all of a region's rows. A site that the page hasn't heard of may be in any region.
 * @param {Regions} regions @param {Result | undefined} result @param {string} region
 */
function covers({ sites }, result, region) {
  if (!result || result.more_rows) return false;
  const isElsewhere = (/** @type {string} */ name) =>
    sites.some((site) => site.name === name && site.region !== region);
  return (result.left_out_sites ?? []).every(isElsewhere);
}

/** @param {Regions} regions @param {string} name */
function healthOf({ health }, name) {
  return health?.rows.find((row) => row.region === name);
}

/** @param {App} app @param {string} region */
function toggle(app, region) {
  return app.link({ region: region === app.place.region ? '' : region });
}
