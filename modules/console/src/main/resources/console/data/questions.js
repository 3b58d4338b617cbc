import { messageOf, Refusal } from './cluster.js';
import { readEvents } from './events.js';

/** @import { Cluster } from './cluster.js' */
/** @import { Answer } from './replies.js' */

/** One SELECT about the past. It is asked once, at the first gateway that can answer. */
export class Question {
  /** @type {Answer | undefined} */
  answer;
  error = '';
  percent = 0;

  #cluster;
  #sql;
  #onChange;
  /** @type {AbortController | undefined} */
  #asking;

  /** @param {Cluster} cluster @param {string} sql @param {() => void} onChange */
  constructor(cluster, sql, onChange) {
    this.#cluster = cluster;
    this.#sql = sql;
    this.#onChange = onChange;
  }

  get isOver() {
    return Boolean(this.answer || this.error);
  }

  start() {
    if (this.#asking || this.isOver) return;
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
        if (error instanceof Refusal && error.isFinal) break;
      }
      if (this.answer || stop.aborted) return;
    }
    this.error = reason || 'the server did not answer';
  }
}

/** Whether a text is a one-off question, and not a script. @param {string} sql */
export function isQuestion(sql) {
  return /^[\s(]*(select|with|from|values)\b/i.test(sql.replace(/--.*|\/\*[\s\S]*?\*\//g, ' '));
}
