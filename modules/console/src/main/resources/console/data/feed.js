import { keepArrivals, recallArrivals } from './arrivals.js';
import { Refusal } from './cluster.js';
import { RETRY_MS, readEvents, SILENCE_MS, sleep } from './events.js';
import { Windows } from './windows.js';

/** @import { Cluster, Gateway } from './cluster.js' */

/** After a longer break, the present matters more than what was missed, which history still has. */
const LONGEST_REPLAY_MS = 300_000;
const MOST_PATIENCE_MS = 60_000;

/**
 * What one gateway says of this query. A subscription that doesn't resume begins with a window that was ready before
 * the page asked, so that window is not timed.
 * @typedef {{gateway: Gateway, heardAt: number, waitingFor: string[], pausedBecause?: string,
 *   stale?: boolean, gaveWindows?: boolean, timed: boolean, after: number}} Subscription
 */

/** A query's results: the live ones that `Connections` hands it from two gateways, and the history that is wanted. */
export class Feed {
  windows = new Windows();
  /** Why the gateways refuse or ended the stream, if they do. */
  refusal = '';
  startedAt = 0;

  /** @type {Map<Gateway, Subscription>} */
  #subscriptions = new Map();
  #running = false;
  #followsOn = false;
  /** @type {AbortController | undefined} */
  #loading;
  /** @type {Set<Gateway>} */
  #gaveNoHistory = new Set();
  /** For the next window of history. It grows while no gateway has one, since that may have to be computed again. */
  #patienceMs = SILENCE_MS;
  /** @type {number | undefined} */
  #version;
  /** After an end, or a break that could hide one, the name may be another query's. */
  #mayBeAnother = false;
  #cluster;
  #onChange;

  /** @param {Cluster} cluster @param {string} query @param {() => void} onChange */
  constructor(cluster, query, onChange) {
    this.#cluster = cluster;
    this.query = query;
    this.#onChange = onChange;
    this.windows.arrivals = recallArrivals(query);
  }

  /** The subscriptions that are alive. */
  get heard() {
    return [...this.#subscriptions.values()].filter(({ heardAt }) => this.#cluster.now() - heardAt < SILENCE_MS);
  }

  start() {
    if (this.#running) return;
    this.#running = true;
    this.startedAt = this.#cluster.now();
    this.#followsOn = false;
  }

  stop() {
    if (this.#running) keepArrivals(this.query, this.windows.arrivals);
    this.#running = false;
    this.#loading?.abort();
    this.#subscriptions.clear();
  }

  /** Keeps these windows, and fetches those that aren't here. @param {number} from @param {number} to */
  want(from, to) {
    this.windows.want(from, to);
    const missing = this.windows.missing();
    if (missing && !this.#loading && this.#running) this.#load(missing.from, missing.to);
  }

  /** Only the gateways know which windows a new version shares with the last. @param {number | undefined} id */
  noteVersion(id) {
    if (id === undefined || id === this.#version) return;
    if (this.#version !== undefined) this.#forgetRows();
    this.#version = id;
  }

  /** @param {Gateway} gateway @returns {string} this query's part of the request */
  subscribe(gateway) {
    const after = this.windows.newest ?? 0;
    const resumes = this.#followsOn && this.#cluster.now() - this.windows.dueAt(after) < LONGEST_REPLAY_MS;
    const earlier = this.#subscriptions.get(gateway);
    this.#subscriptions.set(gateway, { gateway, heardAt: 0, waitingFor: [], ...earlier, timed: resumes, after });
    return resumes ? `${this.query}:${after + 1}` : this.query;
  }

  /** @param {Gateway} gateway */
  disconnected(gateway) {
    this.#subscriptions.delete(gateway);
    this.#onChange();
  }

  /** @param {Gateway} gateway @param {{type: string, data: any}} event */
  receive(gateway, { type, data }) {
    const subscription = this.#subscriptions.get(gateway);
    if (!subscription) return;
    if (!this.heard.length || (type === 'end' && subscription.gaveWindows)) this.#mayBeAnother = true;
    subscription.heardAt = this.#cluster.now();
    if (type === 'status') {
      this.windows.latenessMs = data.allowed_lateness_ms ?? 0;
      Object.assign(subscription, {
        stale: data.stale,
        waitingFor: data.waiting_for,
        pausedBecause: data.paused_because,
      });
    }
    if (type === 'end') this.#end(gateway, data.error);
    if (type !== 'window') return;
    if (data.window > subscription.after) this.refusal = '';
    // An ended query repeats its last window whenever it is asked.
    if (this.#mayBeAnother && !this.windows.has(data)) {
      this.#mayBeAnother = false;
      this.#forgetRows();
    }
    this.windows.add(data, subscription.timed ? subscription.heardAt : undefined);
    subscription.timed = subscription.gaveWindows = this.#followsOn = true;
    subscription.stale = false;
    this.#onChange();
  }

  /** @param {Gateway} gateway @param {string} reason */
  #end(gateway, reason) {
    this.disconnected(gateway);
    if (this.heard.length) return;
    this.refusal = reason;
    this.#followsOn = false;
  }

  #forgetRows() {
    this.#loading?.abort();
    this.windows.forgetRows();
  }

  /** @param {number} from @param {number} to */
  async #load(from, to) {
    const { gateways } = this.#cluster;
    if (gateways.every((each) => this.#gaveNoHistory.has(each))) {
      this.#gaveNoHistory.clear();
      this.#patienceMs = Math.min(2 * this.#patienceMs, MOST_PATIENCE_MS);
    }
    const gateway = gateways.find((each) => !this.#gaveNoHistory.has(each));
    if (!gateway) return;
    let progressAt = performance.now();
    this.#loading = new AbortController();
    const stop = this.#loading.signal;
    const path = `queries/${encodeURIComponent(this.query)}/windows?from=${from}`;
    try {
      for await (const { type, data } of readEvents((signal) => this.#cluster.get(gateway, path, { signal }), stop)) {
        stop.throwIfAborted();
        if (type === 'end') throw new Refusal(410, data);
        // A gateway that has lost its peers goes on sending statuses.
        if (type !== 'window' && performance.now() - progressAt > this.#patienceMs) {
          this.#gaveNoHistory.add(gateway);
          break;
        }
        if (type !== 'window') continue;
        progressAt = performance.now();
        this.windows.add(data);
        if (data.window < to) continue;
        this.#patienceMs = SILENCE_MS;
        break;
      }
    } catch (error) {
      const oldest = error instanceof Refusal && !stop.aborted ? error.body.oldest_window : undefined;
      if (oldest !== undefined && oldest > from) this.windows.oldest = oldest;
      else if (!stop.aborted) {
        this.#gaveNoHistory.add(gateway);
        await sleep(4 * RETRY_MS);
      }
    }
    this.#loading = undefined;
    this.#onChange();
  }
}
