import { messageOf, Refusal } from './cluster.js';
import { readEvents } from './events.js';

/** @import { Cluster } from './cluster.js' */
/** @import { Answer } from './replies.js' */

const RETRY_MS = 5000;

/** One SELECT about the past. It is asked at the first gateway that can answer. */
export class Question {
  /** @type {Answer | undefined} */
  answer;
  error = '';
  percent = 0;

  #cluster;
  #sql;
  #onChange;
  #retries;
  #retryAt = Infinity;
  /** @type {AbortController | undefined} */
  #asking;

  /** @param {Cluster} cluster @param {string} sql @param {() => void} onChange
   * @param {boolean} [retries] whether to ask again after a failure that may pass */
  constructor(cluster, sql, onChange, retries = false) {
    this.#retries = retries;
    this.#cluster = cluster;
    this.#sql = sql;
    this.#onChange = onChange;
  }

  get isOver() {
    return Boolean(this.answer || this.error);
  }

  start() {
    if ((this.#asking || this.isOver) && performance.now() < this.#retryAt) return;
    this.#retryAt = Infinity;
    this.#asking = new AbortController();
    this.#ask(this.#asking.signal).then(this.#onChange);
  }

  /** Hanging up cancels it. */
  stop() {
    this.#asking?.abort();
    this.#asking = undefined;
  }

  /** @param {AbortSignal} stop */
  async #ask(stop) {
    let reason = '';
    let isFinal = false;
    for (const gateway of this.#cluster.gateways) {
      const open = (/** @type {AbortSignal} */ signal) =>
        this.#cluster.get(gateway, 'select?progress=true', { method: 'POST', body: this.#sql, signal });
      try {
        for await (const { type, data } of readEvents(open, stop)) {
          if (type === 'error') throw new Refusal(data.status, data);
          if (type === 'answer') this.answer = data;
          else this.percent = data.percent;
          this.#onChange();
        }
      } catch (error) {
        if (error instanceof Refusal) reason ||= messageOf(error);
        isFinal = error instanceof Refusal && error.isFinal;
        if (isFinal) break;
      }
      if (this.answer || stop.aborted) return;
    }
    this.error = reason || 'the server did not answer';
    if (this.#retries && !isFinal) this.#retryAt = performance.now() + RETRY_MS;
  }
}

/** Whether a text is a one-off question, and not a script. @param {string} sql */
export function isQuestion(sql) {
  return /^[\s(]*(select|with|from|values)\b/i.test(sql.replace(/--.*|\/\*[\s\S]*?\*\//g, ' '));
}
