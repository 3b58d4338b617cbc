import { html, nothing } from '../libraries.js';
import { anomaliesView } from './anomalies.js';
import { editorView } from './editor.js';
import { sentence } from './format.js';
import { networkView } from './network.js';
import { queriesView } from './queries.js';

/** @import { App } from '../app.js' */

const HOME = { name: '', title: 'Anomalies', draw: anomaliesView };
const VIEWS = [
  HOME,
  { name: 'queries', title: 'Queries', draw: queriesView },
  { name: 'network', title: 'Network', draw: networkView },
  { name: 'sql', title: 'SQL', draw: editorView },
];

/** @param {App} app */
export function shell(app) {
  const shown = VIEWS.find((view) => view.name === app.place.view) ?? HOME;
  const { name, role } = app.cluster.session;
  document.title = `${shown.title} · Braid`;
  return html`
    <header class="top">
      <h1 class="brand">Braid</h1>
      <nav>
        ${VIEWS.map(
          (view) => html`
            <a href=${app.link({ view: view.name })} aria-current=${view === shown ? 'page' : nothing}>${view.title}</a>`,
        )}
      </nav>
      <span class="hint">${name === role ? role : `${name} · ${role}`}</span>
      <button @click=${() => signOut(app)}>Sign out</button>
    </header>
    <main>${shown.draw(app)}</main>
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
  sessionStorage.clear();
  app.cluster.signOut();
}
