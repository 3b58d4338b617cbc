// What a tab remembers belongs to the user who was signed in then.

/** @import { Session } from './replies.js' */

const OWNER = 'braid.viewer';
const LOGIN_MARK = 'braid_login_mark=';
/** It outlasts the login, so that an expiry doesn't look like a change of user. */
const MARK_SECONDS = 30 * 86_400;

/** The mark while the browser still holds the cookie of a login that its user has ended. */
export const SIGNING_OUT = 'signing-out';

/** @param {Session} session */
export function viewerOf({ tenant, name, role }) {
  return JSON.stringify([tenant ?? null, name, role]);
}

/** Forgets the drafts and all else that another user left in this tab. @param {string} viewer */
export function claimStorage(viewer) {
  if (sessionStorage.getItem(OWNER) !== viewer) sessionStorage.clear();
  sessionStorage.setItem(OWNER, viewer);
}

/** The same for the address, which the Back button can bring. A link is nobody's yet. @param {string} viewer */
export function claimAddress(viewer) {
  const owner = history.state?.viewer;
  if (owner !== viewer) history.replaceState({ viewer }, '', owner ? '#' : location.href);
}

export function forgetViewer() {
  sessionStorage.clear();
  history.replaceState(null, '', '#');
}

/**
 * Says whose this browser's login is. A tab shows a user's data only while this names that user, so signing out needs no
 * node's answer. Only a cookie reaches all the tabs that share the login, whatever their port.
 * @param {string} mark a viewer, SIGNING_OUT, or nothing
 */
export function markLogin(mark) {
  // biome-ignore lint/suspicious/noDocumentCookie: pages without TLS have no Cookie Store
  document.cookie = `${LOGIN_MARK}${encodeURIComponent(mark)}; Max-Age=${mark ? MARK_SECONDS : 0}; SameSite=Strict`;
}

export function loginMark() {
  const cookie = document.cookie.split('; ').find((each) => each.startsWith(LOGIN_MARK));
  return decodeURIComponent(cookie?.slice(LOGIN_MARK.length) ?? '');
}
