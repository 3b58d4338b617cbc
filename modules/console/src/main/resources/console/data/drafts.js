// The SQL editor's text, which lasts as long as the tab.

const CURRENT = 'braid.draft';
/** The text as it was last opened or run, which the cluster has. */
const SAVED = 'braid.draft.saved';
const SET_ASIDE = 'braid.draft.aside';

const COMMENT = /(?:--|\/\/).*|\/\*[\s\S]*?\*\//g;

const EXAMPLE = `CREATE QUERY loss_by_site AS
-- A query runs once a second, on the rows of that second.
SELECT site, COUNT(*) AS sent, COUNT(*) - COUNT(rtt_us) AS lost
FROM measurements
GROUP BY site
ORDER BY lost DESC, site;
`;

export function draft() {
  return sessionStorage.getItem(CURRENT) ?? EXAMPLE;
}

/** In the place of the example. @param {string} sql */
export function suggestDraft(sql) {
  if (draft() === EXAMPLE) setDraft(sql);
}

/** @param {string} sql */
export function setDraft(sql) {
  sessionStorage.setItem(CURRENT, sql);
}

/**
 * The cluster keeps a statement from its first word to its last. The comments around it are only in this tab's drafts.
 * @param {string} statement
 */
export function withItsComments(statement) {
  const isOnlyStatement = (/** @type {string} */ script) =>
    script.includes(statement) && !script.replace(statement, '').replace(COMMENT, '').replaceAll(';', '').trim();
  return [draft(), ...draftsSetAside().toReversed()].find(isOnlyStatement) ?? statement;
}

/** @param {string} script that the cluster has taken @param {string[]} statements as it keeps them */
export function markSaved(script, statements) {
  const around = statements.reduce((rest, statement) => rest.replace(statement, ''), script);
  if (!around.match(COMMENT)) sessionStorage.setItem(SAVED, script);
}

/** @returns {string[]} the unsaved drafts that others have replaced */
export function draftsSetAside() {
  return JSON.parse(sessionStorage.getItem(SET_ASIDE) ?? '[]');
}

/** Puts this text in the editor. An unsaved one there is set aside. @param {string} sql */
export function openDraft(sql) {
  const unsaved = draft().trim() && ![EXAMPLE, sessionStorage.getItem(SAVED)].includes(draft());
  const aside = [...draftsSetAside(), ...(unsaved ? [draft()] : [])].filter((text) => text !== sql);
  sessionStorage.setItem(SET_ASIDE, JSON.stringify(aside));
  setDraft(sql);
}
