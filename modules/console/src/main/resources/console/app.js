import { addressOf, readPlace } from './data/address.js';
import { messageOf } from './data/cluster.js';
import { Connections } from './data/connections.js';
import { Feed } from './data/feed.js';
import { recallLab } from './data/lab.js';
import { Poll } from './data/poll.js';
import { Question } from './data/questions.js';
import { claimAddress, loginMark } from './data/viewer.js';

/** @import { Place } from './data/address.js' */
/** @import { Cluster } from './data/cluster.js' */
/** @import { Query } from './data/replies.js' */

/** Staleness must show even if nothing arrives. */
const TICK_MS = 500;
const GATHER_MS = 30;
const NOTICE_MS = 8000;
const SLOW_MS = 1000;

/**
 * What the views draw from. A view asks for the feeds and pages that it needs each time it is drawn, and those that
 * nobody asked for are stopped. So the page holds connections only for what it shows, and none while it is hidden.
 */
export class App {
  place = readPlace();
  /** @type {{text: string, failed: boolean, until: number} | undefined} */
  notice;

  /** @type {Map<string, Feed | Poll<any> | Question>} */
  #sources = new Map();
  #asked = new Set();
  #connections;
  #draw;
  #ticker = setInterval(() => this.refresh(), TICK_MS);
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pending;
  #closed = false;
  /** A prefix far down the ranking would open its charts out of sight. */
  #drawnPrefix = '';

  /**
   * @param {Cluster} cluster
   * @param {(app: App) => void} draw
   * @param {(reason: string) => void} leave
   */
  constructor(cluster, draw, leave) {
    this.cluster = cluster;
    this.leave = leave;
    this.#connections = new Connections(cluster);
    this.#draw = draw;
    cluster.onSignedOut = (reason) => this.#closed || leave(reason);
    this.refresh();
  }

  get lab() {
    return recallLab();
  }

  /** @returns {Query[] | undefined} */
  get queries() {
    return this.page('queries', 10).value?.queries;
  }

  /** @param {string} query */
  feed(query) {
    const feed = this.#source(`feed ${query}`, () => new Feed(this.cluster, query, () => this.refresh()));
    feed.noteVersion(this.queries?.find(({ name }) => name === query)?.id);
    return feed;
  }

  /** A user's question is asked again only in another turn, and the page's own until it can be answered.
   * @param {string} sql @param {number} [turn] */
  question(sql, turn) {
    const create = () => new Question(this.cluster, sql, () => this.refresh(), turn === undefined);
    return this.#source(`question ${turn} ${sql}`, create);
  }

  /** A page under /v1, kept fresh. @param {string} path @param {number} seconds */
  page(path, seconds) {
    return this.poll(path, seconds, () => this.cluster.read(path));
  }

  /** @template T @param {string} name @param {number} seconds @param {() => Promise<T>} read @returns {Poll<T>} */
  poll(name, seconds, read) {
    return this.#source(`poll ${seconds} ${name}`, () => new Poll(read, seconds * 1000, () => this.refresh()));
  }

  /** @param {Partial<Place>} changes */
  link(changes) {
    return addressOf({ ...this.place, ...('at' in changes && { late: '' }), ...changes });
  }

  /** @param {Partial<Place>} changes */
  go(changes) {
    location.hash = this.link(changes);
  }

  /** As `go`, but with no step for the Back button. @param {Partial<Place>} changes */
  adjust(changes) {
    history.replaceState(history.state, '', this.link(changes));
    this.place = readPlace();
    this.refresh();
  }

  /** Does what the user asked for, and tells how it went. @param {() => Promise<string>} action */
  async attempt(action) {
    this.notice = undefined;
    const slow = setTimeout(() => {
      this.notice = { text: 'waiting for the cluster…', failed: false, until: Infinity };
      this.refresh();
    }, SLOW_MS);
    const outcome = await action().then(
      (text) => ({ text, failed: false }),
      (error) => ({ text: messageOf(error), failed: true }),
    );
    clearTimeout(slow);
    this.notice = { ...outcome, until: performance.now() + NOTICE_MS };
    this.refresh();
  }

  /** A request that alters the list of queries. @param {string} method @param {string} path @param {string} [body] */
  async changeQueries(method, path, body) {
    const changesRows = body && /\b(INSERT\s+INTO|DELETE\s+FROM)\b/i.test(body);
    const reply = await (changesRows ? this.cluster.changeRows(path, body) : this.cluster.change(method, path, body));
    await this.page('queries', 10).update();
    return reply;
  }

  refresh() {
    if (!this.#closed) this.#pending ??= setTimeout(() => this.redraw(), GATHER_MS);
  }

  close() {
    this.#closed = true;
    clearInterval(this.#ticker);
    clearTimeout(this.#pending);
    for (const source of this.#sources.values()) source.stop();
    this.suspend();
  }

  /** Stops all requests until the next drawing. Questions go on, since they end by themselves. */
  suspend() {
    for (const source of this.#sources.values()) if (!(source instanceof Question)) source.stop();
    this.#connections.follow([]);
  }

  /** At once, as typing needs. Otherwise `refresh` gathers several changes into one drawing. */
  redraw() {
    clearTimeout(this.#pending);
    this.#pending = undefined;
    if (this.#closed) return;
    if (loginMark() !== this.cluster.viewer) return this.cluster.onOtherViewer();
    claimAddress(this.cluster.viewer);
    this.place = readPlace();
    if (document.hidden) return this.suspend();
    this.#asked.clear();
    this.poll('session', this.cluster.clock.hasStepped ? 1 : 30, () => this.cluster.checkSession());
    this.#draw(this);
    if (this.place.prefix !== this.#drawnPrefix)
      document.querySelector('.card.prefix')?.scrollIntoView({ block: 'nearest' });
    this.#drawnPrefix = this.place.prefix;
    for (const [key, source] of this.#sources) {
      if (this.#asked.has(key)) continue;
      source.stop();
      this.#sources.delete(key);
    }
    if (!this.#closed) this.#connections.follow([...this.#sources.values()].filter((source) => source instanceof Feed));
  }

  /** @template {Feed | Poll<any> | Question} S @param {string} key @param {() => S} create @returns {S} */
  #source(key, create) {
    const source = /** @type {S} */ (this.#sources.get(key) ?? create());
    this.#sources.set(key, source);
    this.#asked.add(key);
    if (!this.#closed) source.start();
    return source;
  }
}
