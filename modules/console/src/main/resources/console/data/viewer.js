// What a tab remembers belongs to the user who was signed in then.

/** @import { Session } from './replies.js' */

const OWNER = 'braid.viewer';
const LOGIN_MARK = 'braid_login_mark';
const LOGIN_SECONDS = 7 * 86_400;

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

/** Tells the other tabs that the login has changed. Only a cookie reaches all that share it, whatever their port.
 * @param {boolean} isSignedIn */
export function markLogin(isSignedIn) {
  // biome-ignore lint/suspicious/noDocumentCookie: pages without TLS have no Cookie Store
  document.cookie = `${LOGIN_MARK}=${Math.random()}; Max-Age=${isSignedIn ? LOGIN_SECONDS : 0}; SameSite=Strict`;
}

export function loginMark() {
  return document.cookie.split('; ').find((cookie) => cookie.startsWith(LOGIN_MARK));
}
