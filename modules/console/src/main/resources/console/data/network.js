/** @import { Link, Network } from './replies.js' */

/**
 * Both directions between two sites.
 * @typedef {{ends: [string, string], state: Link['state'], cut: boolean, roundTripMs: number, loss: number}} Cable
 * @typedef {{sites: string[], reason: string, flows: number}} SiteDetour
 */

/** From the worst. A cable has the worse state of its two directions. */
export const STATES = ['down', 'unknown', 'up'];

/** @param {Network} network @param {string[][]} cuts made in the demo @returns {Cable[]} */
export function cablesOf(network, cuts) {
  const keyOf = (/** @type {string[]} */ ends) => ends.toSorted().join(' ');
  const cutKeys = new Set(cuts.map(keyOf));
  /** @type {Map<string, Cable>} */
  const cables = new Map();
  for (const { from, to, state, round_trip_ms, loss } of network.links) {
    if (from === to) continue;
    const key = keyOf([from, to]);
    const back = cables.get(key);
    cables.set(key, {
      ends: from < to ? [from, to] : [to, from],
      state: back && STATES.indexOf(back.state) < STATES.indexOf(state) ? back.state : state,
      cut: cutKeys.has(key),
      roundTripMs: Math.max(round_trip_ms, back?.roundTripMs ?? 0),
      loss: Math.max(loss, back?.loss ?? 0),
    });
  }
  return [...cables.values()].sort((a, b) => keyOf(a.ends).localeCompare(keyOf(b.ends)));
}

/** The nodes' detours, gathered by the sites that they pass. @param {Network} network @returns {SiteDetour[]} */
export function detoursOf(network) {
  const siteOf = new Map(network.sites.flatMap((site) => site.nodes.map((node) => [node.name, site.name])));
  /** @type {Map<string, SiteDetour>} */
  const detours = new Map();
  for (const { from, to, paths, reason } of network.detours) {
    // The first path is the one in use. Others carry spare copies.
    const relays = paths[0];
    if (!relays?.length) continue;
    const sites = [from, ...relays, to].map((node) => siteOf.get(node) ?? node);
    const key = sites.join(' ');
    detours.set(key, { sites, reason, flows: (detours.get(key)?.flows ?? 0) + 1 });
  }
  return [...detours].sort(([a], [b]) => a.localeCompare(b)).map(([, detour]) => detour);
}
