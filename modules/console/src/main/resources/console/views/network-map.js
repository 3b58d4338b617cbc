import { nothing, svg } from '../libraries.js';
import { arc, sitePoints, worldMap } from './world-map.js';

/** @import { App } from '../app.js' */
/** @import { Cable, SiteDetour } from '../data/network.js' */
/** @import { Node, Site } from '../data/replies.js' */
/** @import { Point } from './world-map.js' */

/** With more sites than this, their names would cover each other. */
const MOST_LABELS = 24;

/**
 * @param {App} app
 * @param {{sites: Site[], nodes: Map<string, Node>, cables: Cable[], detours: SiteDetour[],
 *   cut: ((cable: Cable) => void) | undefined}} network
 */
export function networkMap(app, { sites, nodes, cables, detours, cut }) {
  const points = sitePoints(sites);
  const pointOf = (/** @type {string | undefined} */ site) => points.get(site ?? '') ?? { x: 0, y: 0 };
  const detourPath = (/** @type {SiteDetour} */ detour) =>
    detour.sites.slice(1).map((site, leg) => arc(pointOf(detour.sites[leg]), pointOf(site)).path);
  const marker = (/** @type {Site} */ site) => {
    const condition = conditionOf(site.nodes.map(({ name }) => nodes.get(name)?.health));
    const labelled = sites.length <= MOST_LABELS || condition.troubled || site.name === app.place.site;
    return siteMarker(app, site.name, pointOf(site.name), condition, labelled);
  };
  return worldMap('Sites, links and detours', [
    detours.map((detour) => svg`<path class="detour" d=${detourPath(detour).join('')}/>`),
    cables.map((cable) => cableLine(cable, arc(pointOf(cable.ends[0]), pointOf(cable.ends[1])), cut)),
    sites.map(marker),
  ]);
}

/** @param {Cable} cable @param {{path: string, middle: Point}} line @param {((cable: Cable) => void) | undefined} cut */
function cableLine(cable, { path, middle }, cut) {
  const broken = cable.cut || cable.state === 'down';
  return svg`
    <g class="cable ${broken ? 'broken' : cable.state} ${cut && !cable.cut ? 'cuttable' : ''}" @click=${() => cable.cut || cut?.(cable)}>
      <title>${cable.ends.join(' – ')}: ${cable.state === 'up' ? `${Math.round(cable.roundTripMs)} ms` : cable.state}</title>
      <path class="grip" d=${path}/><path d=${path}/>
      ${broken ? svg`<text x=${middle.x} y=${middle.y}>✕</text>` : nothing}
    </g>`;
}

/** A node of which nothing is known is neither up nor down. @param {(string | undefined)[]} healths of a site's nodes */
function conditionOf(healths) {
  const up = healths.filter((health) => health === 'up').length;
  const unknown = healths.filter((health) => health === 'unknown').length;
  if (up === healths.length) return { style: 'calm', words: '', troubled: false };
  if (up + unknown === healths.length) return { style: 'unknown', words: up ? `${up} seen up` : '?', troubled: false };
  return { style: up ? 'warning' : 'critical', words: `${up}/${healths.length} up`, troubled: true };
}

/**
 * @param {App} app @param {string} name @param {Point} point @param {{style: string, words: string}} condition
 * @param {boolean} labelled
 */
function siteMarker(app, name, { x, y }, { style, words }, labelled) {
  return svg`
    <a class="site ${style}" href=${app.link({ site: name === app.place.site ? '' : name })}>
      <title>${name} ${words}</title>
      <circle cx=${x} cy=${y} r=${labelled ? 2.2 : 1.3}/>
      ${labelled ? svg`<text x=${x} y=${y + 6}>${name} ${words}</text>` : nothing}
    </a>`;
}
