import { App } from './app.js';
import { takeSecrets } from './data/address.js';
import { Cluster, messageOf, Refusal } from './data/cluster.js';
import { rememberLab } from './data/lab.js';
import { claimStorage, forgetViewer, loginMark } from './data/viewer.js';
import { nothing, render } from './libraries.js';
import { forgetVerdict } from './views/editor.js';
import { shell } from './views/shell.js';
import { signIn } from './views/sign-in.js';
import { loadLand } from './views/world-map.js';

const landLoaded = loadLand();

/** @type {App | undefined} */
let app;

const LOGIN_CHECK_MILLIS = 500;
let loginCheck = 0;

/** Without a token, the browser's cookie may do. @param {{token?: string, lab?: string, labToken?: string}} secrets */
async function enter({ token, lab, labToken }) {
  try {
    const cluster = await Cluster.open(token);
    await landLoaded;
    close();
    claimStorage(cluster.viewer);
    if (lab && labToken) rememberLab(lab, labToken);
    const opened = new App(cluster, (shown) => render(shell(shown), document.body), leave);
    app = opened;
    cluster.onOtherViewer = () => {
      if (app !== opened) return;
      forgetViewer();
      leave('');
      if (loginMark()) enter({});
    };
  } catch (error) {
    const neverSignedIn = !token && error instanceof Refusal && error.status === 401;
    const reason = neverSignedIn ? '' : messageOf(error);
    leave(reason, token ? await Cluster.open().catch(() => undefined) : undefined);
  }
}

function close() {
  clearInterval(loginCheck);
  app?.close();
  app = undefined;
  forgetVerdict();
  document.title = 'Braid';
  render(nothing, document.body);
}

/** @param {string} reason @param {Cluster} [kept] a login that the browser still has */
function leave(reason, kept) {
  if (app) close();
  clearInterval(loginCheck);
  // Another tab may end that login, or begin someone else's.
  const isKept = () => loginMark() === kept?.viewer;
  if (kept) loginCheck = window.setInterval(() => isKept() || leave(reason), LOGIN_CHECK_MILLIS);
  const login = kept && {
    name: kept.userName,
    resume: () => enter({}),
    end: () => {
      forgetViewer();
      if (isKept()) kept.signOut();
      leave('');
    },
  };
  render(
    signIn(reason, (token) => enter({ token }), login),
    document.body,
  );
}

addEventListener('hashchange', () => {
  forgetVerdict();
  const secrets = takeSecrets();
  if (secrets.token) {
    close();
    enter(secrets);
  } else app?.refresh();
});
document.addEventListener('visibilitychange', () => app?.refresh());
addEventListener('pagehide', () => app?.suspend());
enter(takeSecrets());
