// What the page shows is all in the address's fragment, so that any view can be shared.

/**
 * @typedef {object} Place
 * @property {string} view
 * @property {string} query
 * @property {string} region
 * @property {string} family '4', '6' or ''
 * @property {string} search
 * @property {string} span how many seconds the ranking covers
 * @property {string} prefix the one whose charts are open
 * @property {string} past how many seconds the charts of the past cover, or 'all'
 * @property {string} site the one whose links are shown
 * @property {string} late the query and window that came late to the page that made this link, and after how many ms
 * @property {number | undefined} at the window at which the page is paused
 */

/** @returns {Place} */
export function readPlace() {
  const fields = new URLSearchParams(location.hash.slice(1));
  const text = (/** @type {string} */ name) => fields.get(name) ?? '';
  return {
    view: text('view'),
    query: text('query'),
    region: text('region'),
    family: text('family'),
    search: text('search'),
    span: text('span'),
    prefix: text('prefix'),
    past: text('past'),
    site: text('site'),
    late: text('late'),
    at: /^\d{1,11}$/.test(text('at')) ? Number(text('at')) : undefined,
  };
}

/** @param {Partial<Place>} place */
export function addressOf(place) {
  const given = Object.entries(place).filter(([, value]) => value !== undefined && value !== '');
  return `#${new URLSearchParams(given.map(([name, value]) => [name, String(value)]))}`;
}

/** Takes the demo link's secrets out of the address, before anyone can copy or bookmark it. */
export function takeSecrets() {
  const fields = new URLSearchParams(location.hash.slice(1));
  const [token, lab, labToken] = ['token', 'lab', 'lab_token'].map((name) => fields.get(name) ?? undefined);
  if (token || lab || labToken) history.replaceState(null, '', addressOf(readPlace()));
  return { token, lab, labToken };
}
