import { gradeOf, secondsListed } from '../data/anomalies.js';
import { range } from '../data/windows.js';
import { html, nothing } from '../libraries.js';
import { count, duration, millis, percent } from './format.js';

/** @import { App } from '../app.js' */
/** @import { Anomaly } from '../data/anomalies.js' */

const MOST_ROWS = 50;
const LEAST_TREND_SECONDS = 30;
const TREND_WIDTH = 60;

/** @param {App} app @param {Anomaly[]} anomalies @param {number} window @param {number} span */
export function ranking(app, anomalies, window, span) {
  const trendSeconds = Math.max(LEAST_TREND_SECONDS, span);
  // Rows change every second, so the page holds still for someone who goes through them with the keyboard.
  const hold = (/** @type {FocusEvent} */ event) => {
    const byKeyboard = event.target instanceof Element && event.target.matches(':focus-visible');
    if (byKeyboard && app.place.at === undefined) app.adjust({ at: window });
  };
  const notes = [
    span > 1 && "Scores are summed. The other figures are from each path's worst second.",
    anomalies.length > MOST_ROWS &&
      `These are the first ${MOST_ROWS} of ${count(anomalies.length)} paths. The export has all.`,
  ].filter(Boolean);
  return html`
    <div class="scroll">
      <table class="ranking" data-window=${window} @focusin=${hold}>
        <thead>
          <tr>
            <th class="number">Score</th>
            <th>Prefix</th>
            <th>Seen from</th>
            <th class="number">Latency</th>
            <th class="number" title="The mean of the 30 seconds before">Baseline</th>
            <th class="number">Loss</th>
            <th class="number" title="Changes to covering routes in the minute before">Routing</th>
            <th title="Its scores, and for how long on end it has been listed">Last ${duration(trendSeconds)}</th>
          </tr>
        </thead>
        <tbody>${anomalies.slice(0, MOST_ROWS).map((anomaly) => line(app, anomaly, window, trendSeconds))}</tbody>
      </table>
    </div>
    ${notes.length ? html`<p class="hint foot">${notes.join(' ')}</p>` : nothing}`;
}

/** @param {App} app @param {Anomaly} anomaly @param {number} window @param {number} trendSeconds */
function line(app, anomaly, window, trendSeconds) {
  const { prefix, region, score, worst } = anomaly;
  const grade = gradeOf(Number(worst.score));
  const slower = worst.rtt_us === null || Number(worst.rtt_us) >= 1.5 * Number(worst.base_rtt_us);
  const changes = Number(worst.route_changes);
  const seconds = secondsListed(anomaly, window);
  // The ranking can change between press and release, so a mouse chooses on the press.
  const press = (/** @type {PointerEvent} */ event) => {
    if (event.pointerType === 'mouse' && event.button === 0 && !event.ctrlKey && !event.metaKey) app.go({ prefix });
  };
  const release = (/** @type {PointerEvent} */ event) => {
    if (event.pointerType === 'mouse' && !event.ctrlKey && !event.metaKey) event.preventDefault();
  };
  return html`
    <tr class=${prefix === app.place.prefix ? 'chosen' : ''} @pointerdown=${press}>
      <td class="number"><span class="score ${grade}" title=${grade}>${count(score)}</span></td>
      <td><a class="address" href=${app.link({ prefix })} @click=${release}>${prefix}</a></td>
      <td>${region}</td>
      <td class="number ${slower ? 'bad' : ''}">${worst.rtt_us === null ? 'no reply' : millis(worst.rtt_us)}</td>
      <td class="number quiet">${millis(worst.base_rtt_us)}</td>
      <td class="number">
        <span class=${worst.lost ? 'bad' : 'quiet'}>${percent(Number(worst.lost) / Number(worst.sent))}</span>
        <small class="of">of ${count(worst.sent)}</small>
      </td>
      <td class="number">${changes ? html`<span class="chip routing">⇄ ${count(changes)}</span>` : html`<span class="quiet">–</span>`}</td>
      <td>${trend(anomaly, range(window - trendSeconds + 1, window), grade)} <small>${seconds ? duration(seconds) : 'over'}</small></td>
    </tr>`;
}

/** @param {Anomaly} anomaly @param {number[]} windows @param {string} grade */
function trend({ scores }, windows, grade) {
  const recent = windows.map((window) => scores.get(window) ?? 0);
  const highest = Math.max(1, ...recent);
  const step = TREND_WIDTH / windows.length;
  const bars = recent.map((score, x) => (score ? `M${step * (x + 0.5)} 14v${-2 - (12 * score) / highest}` : ''));
  return html`
    <svg class="trend ${grade}" width=${TREND_WIDTH} height="15" aria-hidden="true">
      <path class="floor" d="M0 14.5h${TREND_WIDTH}"/><path stroke-width=${Math.max(1, step)} d=${bars.join('')}/>
    </svg>`;
}
