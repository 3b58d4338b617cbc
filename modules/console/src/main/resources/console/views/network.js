import { FAULT_SECONDS } from '../data/lab.js';
import { cablesOf, detoursOf, STATES } from '../data/network.js';
import { html, nothing, repeat } from '../libraries.js';
import { count, entered, percent, plural, sentence } from './format.js';
import { incidentList } from './incidents.js';
import { networkMap } from './network-map.js';
import { timeline } from './timeline.js';

/** @import { App } from '../app.js' */
/** @import { Cable, SiteDetour } from '../data/network.js' */
/** @import { Network, Node, Problem, Replica } from '../data/replies.js' */

const MOST_LINES = 100;

/** Braid's own sites, links, detours and replicas. @param {App} app */
export function networkView(app) {
  const { site } = app.place;
  const page = app.page(site ? `network?site=${encodeURIComponent(site)}` : 'network', 2);
  /** @type {Network | undefined} */
  const network = page.value;
  const names = app.queries?.map(({ name }) => name) ?? [];
  const query = [app.place.query, 'anomalies', ...names].find((name) => names.includes(name));
  const strip = query ? timeline(app, app.feed(query), { emptyIsGood: true, hasPast: false }) : nothing;
  if (!network) return html`${strip}<p class="placeholder">${sentence(page.error) || 'Loading…'}</p>`;

  const faults = labFaults(app);
  const down = faults?.value?.down ?? [];
  const cables = cablesOf(network, faults?.value?.cuts ?? []);
  const detours = detoursOf(network);
  /** @type {Map<string, Node>} */
  const nodes = new Map();
  for (const { name, health } of network.sites.flatMap((each) => each.nodes))
    nodes.set(name, { name, health: down.includes(name) ? 'killed' : health });
  const complete = !page.error && !network.blind_because && !network.links_unknown;
  const cut = app.lab && ((/** @type {Cable} */ cable) => cutCable(app, cable));
  return html`
    ${strip}
    <div class="columns network">
      <div class="stack">
        <section class="card">
          <header>
            <h2>Links and detours${site ? ` from ${site}` : ''}</h2>
            ${site ? html`<a href=${app.link({ site: '' })}>All sites</a>` : nothing}
            <p class="legend">
              <span class="key cable"><span>link</span></span><span class="key dashed bad"><span>down</span></span>
              <span class="key detour"><span>detour</span></span>
            </p>
          </header>
          ${app.place.at === undefined ? nothing : html`<p class="hint foot">This view always shows the present. The results stay paused.</p>`}
          ${page.error ? html`<p class="failure foot">This picture is out of date: ${page.error}.</p>` : nothing}
          ${network.blind_because ? html`<p class="failure foot blind">${sentence(network.blind_because)}</p>` : nothing}
          ${networkMap(app, { sites: network.sites, nodes, cables, detours, cut })}
          ${cut ? html`<p class="hint foot">Click a cable to cut it, or kill a node, and watch the delays above. Each fault ends after ${FAULT_SECONDS} s.</p>` : nothing}
        </section>
        ${replicaTable(app, network.replicas, nodes, names, query)}
      </div>
      <div class="stack">
        ${siteTable(app, network, nodes)}${linkTable(cables, cut, complete)}${detourTable(detours, complete)}${problemList(app)}${incidentList(app)}
      </div>
    </div>`;
}

/** @param {App} app */
function labFaults(app) {
  const { lab } = app;
  return lab && app.poll('faults', 2, lab.faults);
}

/** @param {App} app @param {Cable} cable */
function cutCable(app, { ends }) {
  app.attempt(async () => {
    await app.lab?.cut(ends);
    await labFaults(app)?.update();
    return `Cut the cable between ${ends.join(' and ')} for ${FAULT_SECONDS} s`;
  });
}

/** @param {App} app @param {string} node */
function killNode(app, node) {
  app.attempt(async () => {
    await app.lab?.kill(node);
    await labFaults(app)?.update();
    return `Killed ${node}. It restarts in ${FAULT_SECONDS} s`;
  });
}

/** @param {Node | undefined} node @param {unknown} [extra] */
function nodeChip(node, extra) {
  if (!node) return nothing;
  const { name, health } = node;
  return html`<span class="chip node ${health}">${name}${health === 'up' ? '' : html` <small>${health}</small>`}${extra}</span>`;
}

/** @param {App} app @param {Network} network @param {Map<string, Node>} nodes */
function siteTable(app, network, nodes) {
  const killer = (/** @type {string} */ name) =>
    app.lab && nodes.get(name)?.health !== 'killed'
      ? html`<button class="small" aria-label="Kill ${name}" @click=${() => killNode(app, name)}>Kill</button>`
      : nothing;
  return html`
    <section class="card scroll tall">
      <table class="sites">
        <thead><tr><th>Site</th><th>Nodes</th></tr></thead>
        <tbody>
          ${network.sites.map(
            (site) => html`
              <tr class=${site.name === app.place.site ? 'chosen' : ''}>
                <td><a href=${app.link({ site: site.name })} title=${site.region}>${site.name}</a>
                  ${site.suspended ? html`<small>suspended</small>` : nothing}</td>
                <td><p class="chips">${site.nodes.map(({ name }) => nodeChip(nodes.get(name), killer(name)))}</p></td>
              </tr>`,
          )}
        </tbody>
      </table>
    </section>`;
}

/** @param {Cable[]} cables @param {((cable: Cable) => void) | undefined} cut @param {boolean} complete whether all links were seen */
function linkTable(cables, cut, complete) {
  const line = (/** @type {Cable} */ cable) => html`
    <tr>
      <td>${cable.ends.join(' – ')}</td>
      <td class=${cable.state === 'down' || cable.cut ? 'bad' : 'quiet'}>${cable.state}${cable.cut ? ' · cut' : ''}</td>
      <td class="number">${cable.state === 'up' ? `${count(Math.round(cable.roundTripMs))} ms` : '–'}</td>
      <td class="number">${cable.state === 'up' ? percent(cable.loss) : '–'}</td>
      <td class="number">${cut ? html`<button class="small" aria-label="Cut ${cable.ends.join(' to ')}" ?disabled=${cable.cut} @click=${() => cut(cable)}>Cut</button>` : nothing}</td>
    </tr>`;
  if (!cables.length)
    return html`<p class="card placeholder">${complete ? 'No link is in trouble.' : 'The state of some links is not known.'}
      Choose a site to see all of its links.</p>`;
  const shown =
    cables.length > MOST_LINES
      ? cables.toSorted((a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state) || b.loss - a.loss)
      : cables;
  return html`
    <section class="card scroll tall">
      <table class="links">
        <thead><tr><th>Link</th><th>State</th><th class="number">Round trip</th><th class="number">Loss</th><th></th></tr></thead>
        <tbody>${repeat(shown.slice(0, MOST_LINES), (cable) => cable.ends.join(' '), line)}</tbody>
      </table>
      ${cables.length > MOST_LINES ? html`<p class="hint foot">These are the worst ${MOST_LINES}. Choose a site to see its own.</p>` : nothing}
    </section>`;
}

/** @param {SiteDetour[]} detours @param {boolean} complete */
function detourTable(detours, complete) {
  if (!detours.length)
    return html`<p class="card hint foot">${complete ? 'All traffic goes directly.' : 'No detour is known.'}</p>`;
  return html`
    <section class="card scroll tall">
      <table class="detours">
        <thead><tr><th>Detour</th><th>Why</th><th></th></tr></thead>
        <tbody>
          ${detours.map(
            ({ sites, reason, flows }) => html`
              <tr><td>${sites.join(' → ')}</td><td class="prose">${reason}</td><td class="number quiet">${plural(flows, 'flow')}</td></tr>`,
          )}
        </tbody>
      </table>
    </section>`;
}

/** @param {App} app */
function problemList(app) {
  /** @type {Problem[]} */
  const problems = app.page('status', 5).value?.problems ?? [];
  if (!problems.length) return nothing;
  return html`
    <section class="card scroll tall">
      <header><h2>Problems</h2></header>
      ${problems.map(
        ({ problem, affects, advice }) => html`
          <details class="foot"><summary>${problem}</summary><p>${affects}</p><p>${advice}</p></details>`,
      )}
    </section>`;
}

/**
 * @param {App} app @param {Replica[]} replicas @param {Map<string, Node>} nodes @param {string[]} queries
 * @param {string | undefined} query
 */
function replicaTable(app, replicas, nodes, queries, query) {
  const own = replicas.filter((replica) => replica.query === query);
  const partitions = Map.groupBy(own, ({ stage, zone, slice }) => `${stage} ${zone} ${slice}`);
  const progress = (/** @type {Replica} */ { serving, windows_behind: behind }) => {
    if (!serving) return html` <small>joining</small>`;
    return behind && behind > 2 ? html` <small>${behind} s behind</small>` : nothing;
  };
  return html`
    <section class="card">
      <header>
        <h2>Replicas</h2>
        <select aria-label="Query" @change=${(/** @type {Event} */ event) => app.adjust({ query: entered(event) })}>
          ${queries.map((name) => html`<option .selected=${name === query}>${name}</option>`)}
        </select>
      </header>
      <table class="replicas">
        <thead><tr><th>Stage</th><th>Covers</th><th>Runs at once on</th></tr></thead>
        <tbody>
          ${[...partitions.values()].map((copies) => {
            const { stage, scope, zone, slice, slices } = /** @type {Replica} */ (copies[0]);
            return html`
              <tr>
                <td>${stage} <small>${scope}</small></td>
                <td>${scope === 'region' ? zone : 'all regions'}${slices > 1 ? `, part ${slice + 1} of ${slices}` : ''}</td>
                <td><p class="chips">${copies.map((copy) => nodeChip(nodes.get(copy.node), progress(copy)))}</p></td>
              </tr>`;
          })}
        </tbody>
      </table>
    </section>`;
}
