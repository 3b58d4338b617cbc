// The SQL editor's text, which lasts as long as the tab.

const CURRENT = 'braid.draft';
/** The text as it was last opened or run, which the cluster has. */
const SAVED = 'braid.draft.saved';
const SET_ASIDE = 'braid.draft.aside';

const EXAMPLE = `-- A query runs once a second, on the rows of that second.
CREATE QUERY loss_by_site AS
SELECT site, COUNT(*) AS sent, COUNT(*) - COUNT(rtt_us) AS lost
FROM measurements
GROUP BY site
ORDER BY lost DESC, site;
`;

export function draft() {
  return sessionStorage.getItem(CURRENT) ?? EXAMPLE;
}

/** @param {string} sql */
export function setDraft(sql) {
  sessionStorage.setItem(CURRENT, sql);
}

/** @param {string} sql */
export function markSaved(sql) {
  sessionStorage.setItem(SAVED, sql);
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
