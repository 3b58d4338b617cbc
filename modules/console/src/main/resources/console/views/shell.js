import { ALERTS } from '../data/rules.js';
import { forgetViewer } from '../data/viewer.js';
import { html, nothing } from '../libraries.js';
import { anomaliesView } from './anomalies.js';
import { customerView } from './customer.js';
import { editorView } from './editor.js';
import { sentence } from './format.js';
import { networkView } from './network.js';
import { queriesView } from './queries.js';

/** @import { App } from '../app.js' */

const CUSTOMERS_HOME = { name: '', title: 'Alerts', draw: customerView };
const VIEWS = [
  { name: '', title: 'Anomalies', draw: anomaliesView },
  { name: 'queries', title: 'Queries', draw: queriesView, forTenants: true },
  { name: 'network', title: 'Network', draw: networkView },
  { name: 'sql', title: 'SQL', draw: editorView, forTenants: true },
];

/** The first is the home. @param {App} app */
function viewsOf(app) {
  if (!app.cluster.isTenant) return VIEWS;
  const shared = VIEWS.filter((view) => view.forTenants);
  const hasRules = app.queries?.some(({ name }) => name === ALERTS);
  return hasRules ? [CUSTOMERS_HOME, ...shared] : shared;
}

/** @param {App} app */
export function shell(app) {
  const views = viewsOf(app);
  const shown = views.find((view) => view.name === app.place.view) ?? views[0];
  const { role } = app.cluster.session;
  const name = app.cluster.userName;
  document.title = `${shown?.title} · Braid`;
  return html`
    <header class="top">
      <h1 class="brand">Braid</h1>
      <nav>
        ${views.map(
          (view) => html`
            <a href=${app.link({ view: view.name })} aria-current=${view === shown ? 'page' : nothing}>${view.title}</a>`,
        )}
      </nav>
      <span class="hint">${name === role ? role : `${name} · ${role}`}</span>
      <button @click=${() => signOut(app)}>Sign out</button>
    </header>
    <main>${shown?.draw(app)}</main>
    <div role="status">${notice(app)}</div>`;
}

/** @param {App} app */
function notice({ notice }) {
  if (!notice || notice.until < performance.now()) return nothing;
  return html`<p class="notice ${notice.failed ? 'failure' : ''}">${sentence(notice.text)}</p>`;
}

/** @param {App} app */
function signOut(app) {
  app.leave('');
  forgetViewer();
  app.cluster.signOut();
}
