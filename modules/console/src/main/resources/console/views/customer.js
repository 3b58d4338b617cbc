import { timestamp } from '../data/clock.js';
import { freshness } from '../data/freshness.js';
import { overlap, parsePrefix } from '../data/prefixes.js';
import { ALERTS, deleteRule, flawOf, HOLDINGS, KINDS, LAST_SECONDS, muteRule, RULES } from '../data/rules.js';
import { html, nothing, repeat } from '../libraries.js';
import { count, duration, entered, plural, sentence } from './format.js';
import { editRule, newestFirst, ruleForm } from './rule-form.js';
import { timeline } from './timeline.js';

/** @import { App } from '../app.js' */
/** @import { Alert, Rule } from '../data/rules.js' */

const MOST_SHOWN = 100;
const POLL_SECONDS = 60;
const MUTE_MS = 3_600_000;

/** Checking a rule against thousands of prefixes is too slow for every drawing.
 * @type {WeakMap<Rule, string | undefined>} */
let flaws = new WeakMap();

/** A tenant's alerts, prefixes and rules. @param {App} app */
export function customerView(app) {
  const holdings = app.poll(HOLDINGS, POLL_SECONDS, () => readHoldings(app)).value;
  const page = rulesPage(app);
  /** @type {Rule[] | undefined} */
  const rules = page.value?.rows;
  return html`
    ${timeline(app, app.feed(ALERTS), { emptyIsGood: true, hasPast: false })}
    <input type="search" aria-label="Search" placeholder="Search names and prefixes" .value=${app.place.search}
      @input=${(/** @type {Event} */ event) => app.adjust({ search: entered(event) })}>
    <div class="columns network">${alertsCard(app, rules ?? [])} ${prefixesCard(app, holdings)}</div>
    <section class="card rules">
      <header>
        <h2>Rules <small>${rules ? count(rules.length) : nothing}</small></h2>
        ${app.cluster.mayChangeRows && rules ? html`<button class="primary" @click=${() => editRule(app)}>New rule</button>` : nothing}
      </header>
      ${page.error ? html`<p class="failure foot">${sentence(page.error)}</p>` : nothing}
      ${ruleForm(app, holdings, () => page.update())}
      ${rules ? rulesTable(app, rules, holdings) : html`<p class="placeholder">Loading…</p>`}
    </section>`;
}

/** @param {App} app @returns {Promise<string[]>} */
async function readHoldings(app) {
  const { rows } = await app.cluster.read(HOLDINGS);
  flaws = new WeakMap();
  return rows.map((/** @type {{prefix: string}} */ row) => row.prefix);
}

/** The page's own changes show at once. @param {App} app */
function rulesPage(app) {
  return app.page(RULES, POLL_SECONDS);
}

/** @param {App} app */
function newestAlerts(app) {
  const feed = app.feed(ALERTS);
  const window = feed.windows.newest ?? 0;
  feed.want(window, window);
  return feed.windows.get(window);
}

/** @template {{name?: string, prefix: string}} T @param {App} app @param {T[]} items */
function searched(app, items) {
  const wanted = app.place.search.trim().toLowerCase();
  const address = parsePrefix(wanted);
  const isNear = (/** @type {string} */ text) => {
    const prefix = address && parsePrefix(text);
    return prefix && overlap(prefix, address);
  };
  const found = items.filter(
    ({ name = '', prefix }) => `${name} ${prefix}`.toLowerCase().includes(wanted) || isNear(prefix),
  );
  const shown = found.slice(0, MOST_SHOWN);
  const note = html`<p class="hint foot">Showing ${count(shown.length)} of ${count(items.length)}. Search to find others.</p>`;
  return { shown, note: shown.length < items.length ? note : nothing };
}

/** @param {App} app @param {Rule[]} rules */
function alertsCard(app, rules) {
  const result = newestAlerts(app);
  const open = /** @type {Alert[]} */ (result?.rows ?? []).filter((alert) => !alert.closed);
  const { shown, note } = searched(app, open);
  const isKnown = ['live', 'late'].includes(freshness(app.feed(ALERTS), app.cluster.now(), true).state);
  const byName = new Map(rules.map((rule) => [rule.name, rule]));
  const table = html`
    <div class="scroll tall">
      <table>
        <thead><tr><th>Rule</th><th>Prefix</th><th>Seen</th><th>Last met</th><th></th></tr></thead>
        <tbody>${repeat(
          shown,
          (alert) => `${alert.kind} ${alert.prefix} ${alert.name}`,
          (alert) => alertRow(app, alert, byName.get(alert.name), result?.window ?? 0, isKnown),
        )}</tbody>
      </table>
    </div>`;
  return html`
    <section class="card alerts">
      <header><h2>Open alerts <small>${result && isKnown ? count(open.length) : nothing}</small></h2></header>
      ${open.length ? table : html`<p class="placeholder">${isKnown ? 'No alert is open.' : 'Waiting for results.'}</p>`} ${note}
    </section>`;
}

/** @param {App} app @param {Alert} alert @param {Rule | undefined} rule @param {number} window
 * @param {boolean} isKnown whether that window is the present one */
function alertRow(app, alert, rule, window, isKnown) {
  const quietSeconds = (isKnown ? window : Math.max(window + 1, app.cluster.now() / 1000)) - alert.last_met / 1000;
  const grade = alert.braid_muted || !isKnown ? 'minor' : quietSeconds ? 'warning' : 'critical';
  return html`
    <tr>
      <td class="name"><span class="score ${grade}">${alert.name}</span> ${alert.braid_muted ? html`<span class="chip">muted</span>` : nothing}
        ${isKnown ? nothing : html`<span class="chip">stale</span>`}</td>
      <td class="address">${alert.prefix}</td>
      <td>${sentence(alert.kind)} ${KINDS.get(alert.kind)?.amount(alert.seen)}</td>
      <td>${quietSeconds ? `${duration(quietSeconds)} ago` : 'now'}</td>
      <td class="number">${rule && app.cluster.mayChangeRows ? muteButton(app, rule) : nothing}</td>
    </tr>`;
}

/** @param {App} app @param {string[] | undefined} holdings */
function prefixesCard(app, holdings) {
  const { shown, note } = searched(
    app,
    (holdings ?? []).map((prefix) => ({ prefix })),
  );
  return html`
    <section class="card holdings">
      <header><h2>Your prefixes <small>${holdings ? count(holdings.length) : nothing}</small></h2></header>
      ${
        holdings?.length
          ? html`<div class="chips foot scroll tall">${shown.map(({ prefix }) => html`<span class="chip address">${prefix}</span>`)}</div>`
          : html`<p class="placeholder">${holdings ? 'You have been given no prefix yet.' : 'Loading…'}</p>`
      }
      ${note}
    </section>`;
}

/** @param {App} app @param {Rule[]} rules @param {string[] | undefined} holdings */
function rulesTable(app, rules, holdings) {
  if (!rules.length) return html`<p class="placeholder">You have no rule yet.</p>`;
  const { shown, note } = searched(app, newestFirst(app, rules));
  for (const rule of shown)
    if (holdings && !flaws.has(rule)) flaws.set(rule, flawOf(rule, holdings, app.cluster.session.regions));
  return html`
    <div class="scroll">
      <table>
        <thead><tr><th>Name</th><th>Prefix</th><th>Condition</th><th>From at least</th><th>For</th><th></th><th></th></tr></thead>
        <tbody>${repeat(
          shown,
          (rule) => rule.name,
          (rule) => ruleRow(app, rule),
        )}</tbody>
      </table>
    </div>
    ${note}`;
}

/** @param {App} app @param {Rule} rule */
function ruleRow(app, rule) {
  const kind = KINDS.get(rule.kind);
  const remove = () =>
    confirm(`Delete ${rule.name}?`) && change(app, deleteRule(app.cluster, rule), `Deleted ${rule.name}`);
  const actions = html`${muteButton(app, rule)} <button @click=${() => editRule(app, rule)}>Edit</button> <button @click=${remove}>Delete</button>`;
  return html`
    <tr>
      <td class="name">${rule.name}</td>
      <td class="address">${rule.prefix}</td>
      <td>${kind?.title ?? rule.kind} ${kind?.limit && rule[kind.limit.column] !== null ? kind.amount(rule[kind.limit.column]) : nothing}</td>
      <td>${plural(rule.places ?? 1, kind?.place ?? 'place')}</td>
      <td>${rule.seconds ?? 1} s of ${LAST_SECONDS}</td>
      <td class="prose">${remark(app, rule)}</td>
      <td class="number">${app.cluster.mayChangeRows ? actions : nothing}</td>
    </tr>`;
}

/** @param {App} app @param {Rule} rule */
function remark(app, rule) {
  if (flaws.get(rule)) return html`<span class="failure">Never fires: ${flaws.get(rule)}</span>`;
  if (!isMuted(app, rule)) return nothing;
  return html`<span class="quiet">Muted until ${timestamp(Number(rule.muted_until)).slice(0, 16).replace('T', ' ')} UTC</span>`;
}

/** @param {App} app @param {Rule} rule */
function isMuted(app, rule) {
  return Number(rule.muted_until) > app.cluster.now();
}

/** @param {App} app @param {Rule} rule */
function muteButton(app, rule) {
  /** @param {number | null} until @param {string} done */
  const mute = (until, done) => change(app, muteRule(app.cluster, rule, until), `${done} ${rule.name}`);
  return isMuted(app, rule)
    ? html`<button @click=${() => mute(null, 'Unmuted')}>Unmute</button>`
    : html`<button @click=${() => mute(Math.round(app.cluster.now() + MUTE_MS), 'Muted')}>Mute 1 h</button>`;
}

/** @param {App} app @param {Promise<unknown>} request @param {string} done */
function change(app, request, done) {
  app.attempt(async () => {
    await request.finally(() => rulesPage(app).update());
    return done;
  });
}
