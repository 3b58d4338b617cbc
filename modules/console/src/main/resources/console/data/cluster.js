import { Clock } from './clock.js';
import { RETRY_MS, sleep } from './events.js';
import { loginMark, markLogin, SIGNING_OUT, viewerOf } from './viewer.js';

/** @import { Session } from './replies.js' */

const READ_TIMEOUT_MS = 6000;
const CHANGE_TIMEOUT_MS = 45_000;
/** Counted no further, so that a gateway that was down for long gets its turn again. */
const MOST_FAILURES = 3;
const OPERATORS_ADVICE = /[.;,] see `braid status`(, and try again)?/i;

/** A request to remove the cookie must not overtake the next login. @type {Promise<unknown>} */
let signingOut = Promise.resolve();

/** A node's answer that says no. */
export class Refusal extends Error {
  /** @param {number} status @param {{error?: string, oldest_window?: number, line?: number, column?: number}} body */
  constructor(status, body) {
    super(body.error ?? `the server answered ${status}`);
    this.status = status;
    this.body = body;
  }

  /** Whether any other gateway would say the same. */
  get isFinal() {
    return this.status < 500 && this.status !== 429;
  }
}

/** @param {unknown} error */
export function messageOf(error) {
  if (error instanceof TypeError || error instanceof DOMException) return 'the server did not answer';
  return error instanceof Error ? error.message : String(error);
}

/** As fetch, but a refusal throws. @param {string | URL} url @param {RequestInit} options */
export async function request(url, options) {
  const response = await fetch(url, { cache: 'no-store', ...options });
  if (!response.ok) throw new Refusal(response.status, await response.json().catch(() => ({})));
  return response;
}

/** @param {URL} url */
export function isLoopback(url) {
  return /^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname);
}

export class Gateway {
  failures = 0;
  failedAt = 0;

  /** @param {URL} base */
  constructor(base) {
    this.base = base;
  }

  answered() {
    this.failures = 0;
  }

  failed() {
    this.failures = Math.min(MOST_FAILURES, this.failures + 1);
    this.failedAt = performance.now();
  }
}

/** The gateways of the user's site, the login and the cluster's clock. */
export class Cluster {
  /** @type {(reason: string) => void} */
  onSignedOut = () => {};
  /** The browser's login is now another user's, or nobody's. This object never takes that on. */
  onOtherViewer = () => {};
  viewer = '';
  #own = new Gateway(new URL('.', location.href));
  #gateways = [this.#own];
  clock = new Clock();

  /** @type {Session} */
  session = { name: '', role: '', tenant: null, read_token: '', node: '', other_gateways: [], server_time: 0 };

  /** A wrong token leaves the browser's login as it was. @param {string} [token] */
  static async open(token) {
    const cluster = new Cluster();
    await (token ? cluster.#signIn(token) : cluster.#resume());
    markLogin(cluster.viewer);
    return cluster;
  }

  /** @param {string} token */
  async #signIn(token) {
    await signingOut;
    if (!/^[!-~]+$/.test(token)) throw new Refusal(401, { error: 'that is not a token' });
    await this.#askForSession({ method: 'POST', headers: { Authorization: `Bearer ${token}` } });
  }

  async #resume() {
    // Another tab may change the login while the answer is on its way.
    for (let mark; mark !== loginMark(); ) {
      mark = loginMark();
      if (mark === SIGNING_OUT) {
        this.signOut();
        throw new Refusal(401, {});
      }
      this.viewer = '';
      await this.#askForSession({});
    }
  }

  /** What the page calls its user. */
  get userName() {
    return this.session.tenant ?? this.session.name;
  }

  get isTenant() {
    return Boolean(this.session.tenant);
  }

  get mayWriteQueries() {
    return this.mayChangeRows && !this.isTenant;
  }

  get mayChangeRows() {
    return ['analyst', 'admin'].includes(this.session.role);
  }

  /** The likeliest to answer come first. */
  get gateways() {
    return this.#gateways.toSorted((a, b) => a.failures - b.failures || (a.failures && a.failedAt - b.failedAt));
  }

  now() {
    return this.clock.now();
  }

  /** Only the page's own gateway can remove the cookie. Until it does, no page of this browser uses it. */
  async signOut() {
    markLogin(SIGNING_OUT);
    while (loginMark() === SIGNING_OUT) {
      signingOut = this.#send('DELETE', 'session').then(
        () => {
          if (loginMark() === SIGNING_OUT) markLogin('');
          return true;
        },
        () => false,
      );
      if (!(await signingOut)) await sleep(4 * RETRY_MS);
    }
  }

  async checkSession() {
    try {
      await this.#minding(this.#askForSession({}));
    } catch (error) {
      for (const gateway of this.gateways) if (gateway !== this.#own && (await this.#askForTime(gateway))) break;
      throw error;
    }
  }

  /**
   * Browsers allow six connections to a host, counted apart for requests with and without cookies. Live streams go
   * without, so that however many are open, pages, history and changes still get through.
   * @param {Gateway} gateway @param {string} path @param {AbortSignal} signal
   */
  live(gateway, path, signal) {
    return this.get(gateway, path, { signal, credentials: 'omit' });
  }

  /** From whichever gateway answers. @param {string} path @param {(text: string) => any} parse */
  async read(path, parse = JSON.parse) {
    let failure;
    for (const gateway of this.gateways) {
      try {
        const response = await this.get(gateway, path, { signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
        return parse(await response.text());
      } catch (error) {
        if (error instanceof Refusal && error.isFinal) throw error;
        failure = error;
      }
    }
    throw failure;
  }

  /** Only the page's own gateway gets the cookie, which holds the user's role. Another tab may have replaced it.
   * @param {string} method @param {string} path @param {string} [body] */
  async change(method, path, body) {
    await this.#minding(this.#askForSession({}, CHANGE_TIMEOUT_MS)).catch((error) => {
      const other = this.gateways.find((gateway) => gateway !== this.#own);
      if (error instanceof Refusal || !other) throw error;
      throw new Error(`this page's node did not answer, so nothing was changed. Try the page at ${other.base}`);
    });
    return this.#send(method, path, body);
  }

  /** With a version, so that it undoes no later change if it is held up. @param {string} path @param {string} body */
  async changeRows(path, body) {
    const { version } = await this.read('table-version');
    return this.change('POST', `${path}${path.includes('?') ? '&' : '?'}version=${version}`, body);
  }

  /** @param {string} method @param {string} path @param {string} [body] */
  async #send(method, path, body) {
    const options = {
      method,
      body,
      headers: { 'X-Braid-Console': '1' },
      signal: AbortSignal.timeout(CHANGE_TIMEOUT_MS),
    };
    const response = await this.#minding(request(new URL(`v1/${path}`, this.#own.base), options));
    return response.json();
  }

  /** @param {Gateway} gateway @param {string} path @param {RequestInit} options */
  get(gateway, path, options) {
    const headers = { Authorization: `Bearer ${this.session.read_token}` };
    const response = request(new URL(`v1/${path}`, gateway.base), { headers, ...options });
    // Another address may lead to some other cluster, whose refusal says nothing about this login.
    return gateway === this.#own ? this.#minding(response) : response;
  }

  /** @template T @param {Promise<T>} outcome */
  async #minding(outcome) {
    try {
      return await outcome;
    } catch (error) {
      if (error instanceof Refusal && error.status === 401) this.onSignedOut('The login has ended. Sign in again.');
      if (error instanceof Refusal && this.isTenant)
        error.message = error.message.replace(OPERATORS_ADVICE, '. Try again');
      throw error;
    }
  }

  /** @param {Gateway} gateway @returns {Promise<boolean>} whether it answered */
  async #askForTime(gateway) {
    const askedAt = performance.now();
    try {
      const response = await this.get(gateway, 'session', { signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
      this.clock.set((await response.json()).server_time, askedAt, performance.now());
      return true;
    } catch {
      return false;
    }
  }

  /** @param {RequestInit} options */
  async #askForSession(options, timeoutMs = READ_TIMEOUT_MS) {
    const askedAt = performance.now();
    const signal = AbortSignal.timeout(timeoutMs);
    const response = await request(new URL('v1/session', this.#own.base), { ...options, signal });
    const answeredAt = performance.now();
    const session = await response.json();
    this.viewer ||= viewerOf(session);
    if (viewerOf(session) !== this.viewer) {
      this.onOtherViewer();
      throw new Refusal(409, { error: 'another user has signed in' });
    }
    this.session = session;
    this.clock.set(this.session.server_time, askedAt, answeredAt);
    const known = new Map(this.#gateways.map((gateway) => [gateway.base.href, gateway]));
    const others = this.session.other_gateways.map((address) => new URL(address)).filter((url) => this.#mayUse(url));
    this.#gateways = [this.#own, ...others.map((url) => known.get(url.href) ?? new Gateway(url))];
  }

  /** Behind a proxy, the nodes' own addresses may be unencrypted, or mean the user's machine. @param {URL} url */
  #mayUse(url) {
    const own = this.#own.base;
    const weaker = own.protocol === 'https:' && url.protocol !== 'https:';
    return url.href !== own.href && !weaker && (isLoopback(own) || !isLoopback(url));
  }
}
