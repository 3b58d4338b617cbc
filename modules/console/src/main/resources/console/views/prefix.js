import { RECORDING_LOOK_BACK_SECONDS, recordingName, recordingSql } from '../data/recording.js';
import { range } from '../data/windows.js';
import { html, nothing } from '../libraries.js';
import { timeChart } from './chart.js';
import { clock, plural } from './format.js';

/** @import { App } from '../app.js' */
/** @import { Result, Row } from '../data/replies.js' */

export const CHART_SECONDS = 180;
const COLOURS = ['#3d9bff', '#f2913b', '#2fbf8f', '#d873c4', '#bfae2a', '#3fc1d8', '#9b8cff', '#ee6a6a'];

/**
 * One prefix's latency and loss over time, from each region.
 * @param {App} app @param {Result[]} final the anomalies' windows
 * @param {Result[]} regional later ones, from the regions that still report @param {string[]} regions @param {number} last
 */
export function prefixPanel(app, final, regional, regions, last) {
  const history = [...final, ...regional];
  const { prefix } = app.place;
  const windows = range(Math.max(last - CHART_SECONDS + 1, history[0]?.window ?? 0), last);
  const listed = history.map((result) => ({ ...result, rows: result.rows.filter((row) => row.prefix === prefix) }));
  const recorded = recording(app, last);
  // A recording may begin within the chart, or be catching up.
  const measured = [...listed, ...(recorded ?? [])];
  const seen = regions.filter((region) => measured.some(({ rows }) => rows.some((row) => row.region === region)));
  const shown = app.place.region ? seen.filter((region) => region === app.place.region) : seen;

  /** @param {Result[]} results @param {(row: Row) => number | null} read */
  function series(results, read) {
    const rows = new Map(results.map((result) => [result.window, result.rows]));
    return shown.map((name) => ({
      name,
      colour: colourOf(name, regions),
      values: windows.map((window) => {
        const row = rows.get(window)?.find((candidate) => candidate.region === name);
        return row ? read(row) : null;
      }),
    }));
  }

  const latency = series(measured, (row) => (row.rtt_us === null ? null : Number(row.rtt_us) / 1000));
  const baseline = series(listed, (row) => Number(row.base_rtt_us) / 1000).map((line) => ({
    ...line,
    name: `${line.name} baseline`,
    dashed: true,
  }));
  const loss = series(measured, (row) => (100 * Number(row.lost)) / Number(row.sent));
  const changes = (recorded ?? []).flatMap(({ window, rows }) =>
    rows.filter((row) => row.route).map((row) => ({ window, row })),
  );
  return html`
    <section class="card prefix">
      <header>
        <h2 class="address">${prefix}</h2>
        ${recordButton(app, recorded !== undefined, history)}
        <button aria-label="Close" @click=${() => app.go({ prefix: '' })}>✕</button>
      </header>
      <p class="legend">
        ${shown.map((region) => html`<span class="key" style="color: ${colourOf(region, regions)}"><span>${region}</span></span>`)}
        <span class="key dashed"><span>baseline</span></span>
      </p>
      ${timeChart('Latency', { unit: ' ms', height: 130, leastTop: 1, windows, series: [...latency, ...baseline] })}
      ${timeChart('Loss', { unit: '%', height: 80, leastTop: 10, windows, series: loss })}
      <p class="hint foot">
        ${recorded ? coverage(recordingName(prefix), recorded, windows) : 'Only seconds in which it was listed.'}
        ${regional[0] ? `From ${clock(regional[0].window)}, by the regions that still report.` : nothing}
        ${changes.length ? `${plural(changes.length, 'routing change')} recorded, newest first:` : routing(listed.slice(0, final.length))}
      </p>
      ${changes.length ? html`<ul class="changes" tabindex="0" aria-label="Routing changes">${changes.toReversed().map(({ window, row }) => routeChange(clock(window), row))}</ul>` : nothing}
    </section>`;
}

/** @param {App} app @param {number} last */
function recording(app, last) {
  const name = recordingName(app.place.prefix);
  if (!app.queries?.some((query) => query.name === name)) return undefined;
  const feed = app.feed(name);
  feed.want(last - CHART_SECONDS + 1, last);
  return feed.windows.between(last - CHART_SECONDS + 1, last);
}

/** Which of the charts' seconds a recording gives. @param {string} name @param {Result[]} recorded @param {number[]} windows */
function coverage(name, recorded, windows) {
  const last = recorded.at(-1)?.window;
  if (last === undefined) return `The query ${name} has none of this time. Only seconds in which it was listed.`;
  const first = recorded.find(({ window }, index) => last - window === recorded.length - 1 - index)?.window ?? last;
  const from = Math.max(first, windows[0] ?? first);
  // Two queries' newest windows don't arrive together.
  const isWhole = from === windows[0] && last >= (windows.at(-1) ?? last) - 2;
  const rest = isWhole ? '' : ' Otherwise only seconds in which it was listed.';
  return `Recorded by the query ${name} from ${clock(from)} to ${clock(last)}.${rest}`;
}

/** @param {string} region @param {string[]} regions */
export function colourOf(region, regions) {
  return COLOURS.at(regions.indexOf(region) % COLOURS.length) ?? '';
}

/** @param {string} time @param {Row} row */
export function routeChange(time, row) {
  return html`
    <li><span class="chip routing">⇄ ${time}</span> ${row.kind} <span class="address">${row.route}</span>
      ${row.origin_as === null ? '' : `from AS${row.origin_as}`}</li>`;
}

/** @param {Result[]} listed */
function routing(listed) {
  const latest = listed.findLast(({ rows }) => rows.length);
  if (!latest) return '';
  const changes = Number(latest.rows[0]?.route_changes);
  return `${changes ? plural(changes, 'routing change') : 'No routing change'} in the minute before ${clock(latest.window)}.`;
}

/** @param {App} app @param {boolean} isRecorded @param {Result[]} history */
function recordButton(app, isRecorded, history) {
  if (!app.cluster.mayWriteQueries) return nothing;
  const { prefix } = app.place;
  const start = async () => {
    // A young cluster refuses a start before its first window.
    const from = Math.max(Math.floor(app.cluster.now() / 1000) - RECORDING_LOOK_BACK_SECONDS, history[0]?.window ?? 0);
    await app.changeQueries('POST', `queries?from=${from}`, recordingSql(prefix));
    return `Recording ${prefix} from ${clock(from)} UTC until someone stops it`;
  };
  const stop = async () => {
    await app.changeQueries('DELETE', `queries/${recordingName(prefix)}`);
    return `Stopped recording ${prefix}`;
  };
  return html`<button @click=${() => app.attempt(isRecorded ? stop : start)}>${isRecorded ? 'Stop recording' : 'Record every second'}</button>`;
}
