import { Refusal } from './cluster.js';
import { RETRY_MS, readEvents, sleep } from './events.js';

/** @import { Cluster, Gateway } from './cluster.js' */
/** @import { Feed } from './feed.js' */

/** @typedef {{gateway?: Gateway, stream?: AbortController}} Connection */

/** The page's two live streams, at two gateways. Each carries all of its queries. */
export class Connections {
  /** @type {Map<string, Feed>} */
  #feeds = new Map();
  /** @type {Connection[]} */
  #connections = [];
  #cluster;

  /** @param {Cluster} cluster */
  constructor(cluster) {
    this.#cluster = cluster;
  }

  /** Listens for these feeds and no others. Each resumes where it was, so a change loses nothing. @param {Feed[]} feeds */
  follow(feeds) {
    if (feeds.length === this.#feeds.size && feeds.every((feed) => this.#feeds.get(feed.query) === feed)) return;
    this.#feeds = new Map(feeds.map((feed) => [feed.query, feed]));
    for (const connection of this.#connections) connection.stream?.abort();
    if (!feeds.length) this.#connections = [];
    else if (!this.#connections.length) {
      this.#connections = [{}, {}];
      for (const connection of this.#connections) this.#keepListening(connection);
    }
  }

  /** @param {Connection} connection */
  async #keepListening(connection) {
    while (this.#connections.includes(connection)) {
      const gateway = this.#cluster.gateways.find((free) => this.#connections.every((other) => other.gateway !== free));
      if (gateway) {
        connection.gateway = gateway;
        const failure = await this.#listen(connection, gateway).catch((error) => error);
        // The feeds' subscriptions at this gateway may be a newer connection's by now.
        if (!this.#connections.includes(connection)) return;
        if (failure) this.#onFailure(failure, gateway);
        connection.gateway = undefined;
        for (const feed of this.#feeds.values()) feed.disconnected(gateway);
      }
      await sleep(RETRY_MS * Math.max(1, gateway?.failures ?? 0));
    }
  }

  /** Returns or throws when the gateway is lost. @param {Connection} connection @param {Gateway} gateway */
  async #listen(connection, gateway) {
    while (this.#connections.includes(connection)) {
      const stream = new AbortController();
      connection.stream = stream;
      try {
        await this.#read(gateway, stream);
      } catch (error) {
        if (!stream.signal.aborted) throw error;
      }
      if (!stream.signal.aborted) return;
    }
  }

  /** @param {Gateway} gateway @param {AbortController} stream */
  async #read(gateway, stream) {
    const feeds = this.#feeds;
    const queries = [...feeds.values()].map((feed) => feed.subscribe(gateway)).join(',');
    const path = `windows?${new URLSearchParams({ queries })}`;
    /** @type {Promise<void> | undefined} */
    let askedAgain;
    for await (const event of readEvents((signal) => this.#cluster.live(gateway, path, signal), stream.signal)) {
      if (stream.signal.aborted) return;
      gateway.answered();
      feeds.get(event.data.query)?.receive(gateway, event);
      // A query that has ended may be mended, and a new one may not have reached this gateway yet.
      if (event.type === 'end') askedAgain ??= sleep(4 * RETRY_MS).then(() => stream.abort());
    }
    if (askedAgain && !stream.signal.aborted)
      await new Promise((resolve) => stream.signal.addEventListener('abort', resolve));
  }

  /** @param {unknown} error @param {Gateway} gateway */
  #onFailure(error, gateway) {
    gateway.failed();
    if (error instanceof Refusal && error.isFinal && error.status !== 401)
      for (const feed of this.#feeds.values()) feed.receive(gateway, { type: 'end', data: { error: error.message } });
  }
}
