import { html, nothing } from '../libraries.js';
import { sentence } from './format.js';

/** @typedef {{name: string, resume: () => void, end: () => void}} Login */

/** @param {string} problem @param {(token: string) => void} enter @param {Login} [login] one that the browser still has */
export function signIn(problem, enter, login) {
  /** @param {SubmitEvent} event */
  function submit(event) {
    event.preventDefault();
    enter(String(new FormData(/** @type {HTMLFormElement} */ (event.target)).get('token')).trim());
  }

  return html`
    <form class="card sign-in" @submit=${submit}>
      <h1 class="brand">Braid</h1>
      <label for="token">Token</label>
      <input id="token" name="token" type="password" autocomplete="off" required autofocus>
      <p class="failure" role="alert">${sentence(problem)}</p>
      <button class="primary">Sign in</button>
      ${login ? stillSignedIn(login) : nothing}
      <p class="hint">An operator makes one with <code>braid token --role analyst</code>.</p>
    </form>`;
}

/** @param {Login} login */
function stillSignedIn({ name, resume, end }) {
  return html`
    <p>This browser is still signed in as <b>${name}</b>.</p>
    <p><button type="button" @click=${resume}>Go on</button> <button type="button" @click=${end}>Sign out</button></p>`;
}
