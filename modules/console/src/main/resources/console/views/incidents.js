import { timestamp } from '../data/clock.js';
import { html, nothing } from '../libraries.js';
import { duration, sentence } from './format.js';

/** @import { App } from '../app.js' */
/** @import { Incident } from '../data/replies.js' */

const MOST_LINES = 100;

/** The past week's spells of late windows. @param {App} app */
export function incidentList(app) {
  /** @type {{node?: string, incidents?: Incident[]}} */
  const { node, incidents = [] } = app.page('incidents', 5).value ?? {};
  if (!incidents.length) return nothing;
  return html`
    <section class="card scroll tall incidents">
      <header><h2>Late spells in the past week</h2></header>
      <p class="hint foot" role="note">As ${node} saw them. It knows nothing of any time in which it was down, so a spell may have been longer, or be missing.</p>
      ${incidents.slice(0, MOST_LINES).map(
        ({ from_ms, until_ms, cause, queries, worst }) => html`
          <details class="foot">
            <summary>${timestamp(from_ms).slice(0, 19).replace('T', ' ')} UTC, for ${duration(Math.ceil((until_ms - from_ms) / 1000))}. ${sentence(cause)}</summary>
            <p>The worst window took ${seconds(worst.delay_ms)}: ${seconds(worst.seal_ms)} for a site's seal,
              ${seconds(worst.stages_ms)} in stages and ${seconds(worst.network_ms)} in the network.</p>
            <p>Late: ${queries.join(', ')}</p>
          </details>`,
      )}
    </section>`;
}

/** @param {number} millis */
function seconds(millis) {
  return `${(millis / 1000).toFixed(1)} s`;
}
