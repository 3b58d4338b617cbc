import { App } from './app.js';
import { takeSecrets } from './data/address.js';
import { Cluster, messageOf, onSignOutElsewhere, Refusal } from './data/cluster.js';
import { rememberLab } from './data/lab.js';
import { render } from './libraries.js';
import { forgetVerdict } from './views/editor.js';
import { shell } from './views/shell.js';
import { signIn } from './views/sign-in.js';
import { loadLand } from './views/world-map.js';

const landLoaded = loadLand();

/** @type {App | undefined} */
let app;

/** @param {string} [token] without one, the browser's cookie may do */
async function enter(token) {
  try {
    const cluster = await Cluster.open(token);
    await landLoaded;
    app?.close();
    app = new App(cluster, (shown) => render(shell(shown), document.body), leave);
  } catch (error) {
    const neverSignedIn = !token && error instanceof Refusal && error.status === 401;
    leave(neverSignedIn ? '' : messageOf(error));
  }
}

/** @param {string} reason */
function leave(reason) {
  app?.close();
  app = undefined;
  forgetVerdict();
  document.title = 'Braid';
  render(signIn(reason, enter), document.body);
}

function tokenFromLink() {
  const { token, lab, labToken } = takeSecrets();
  if (lab && labToken) rememberLab(lab, labToken);
  return token;
}

addEventListener('hashchange', () => {
  forgetVerdict();
  const token = tokenFromLink();
  if (token) enter(token);
  else app?.refresh();
});
document.addEventListener('visibilitychange', () => app?.refresh());
addEventListener('pagehide', () => app?.suspend());
onSignOutElsewhere(() => {
  leave('');
  sessionStorage.clear();
});
enter(tokenFromLink());
