/** @import { Result } from './replies.js' */

export const DEADLINE_MS = 2000;
const ARRIVALS_KEPT = 3600;
const NEWEST_KEPT = 5;

/** @typedef {{delayMs: number, late: boolean, empty: boolean}} Arrival */

/** @param {number} window */
export function endOf(window) {
  return (window + 1) * 1000;
}

/** @param {number} from @param {number} to inclusive */
export function range(from, to) {
  return Array.from({ length: Math.max(0, to - from + 1) }, (_, index) => from + index);
}

/** One query's windows, each once however many gateways send it. Keeps the rows of only those that are wanted. */
export class Windows {
  /** @type {number | undefined} */
  newest;
  /** The gateways have none before this one. */
  oldest = 0;
  /** The query's allowed lateness, by which its next window is due later. */
  latenessMs = 0;
  /** How the first copy of each window came, if the page was listening then. @type {Map<number, Arrival>} */
  arrivals = new Map();

  /** @type {Map<number, Result>} */
  #results = new Map();
  #wanted = { from: 0, to: -1 };
  #newestKept = NEWEST_KEPT;

  /** The moment from which a window's delay counts. @param {number} window */
  dueAt(window) {
    return endOf(window) + this.latenessMs;
  }

  /** @param {number | undefined} window */
  get(window) {
    return window === undefined ? undefined : this.#results.get(window);
  }

  /** @param {number} from @param {number} to */
  between(from, to) {
    return range(from, to).flatMap((window) => this.#results.get(window) ?? []);
  }

  /** @param {number} from @param {number} to */
  want(from, to) {
    this.#wanted = { from, to };
    // A view that follows the present will want a burst of windows that comes before it is next drawn.
    this.#newestKept = NEWEST_KEPT + (to >= (this.newest ?? 0) - NEWEST_KEPT ? to - from : 0);
  }

  /** The span of wanted windows that exist, but aren't here. */
  missing() {
    const { from, to } = this.#wanted;
    const absent = range(Math.max(from, this.oldest), Math.min(to, this.newest ?? -1)).filter(
      (window) => !this.#results.has(window),
    );
    return absent.length ? { from: Math.min(...absent), to: Math.max(...absent) } : undefined;
  }

  /** Whether it holds this window, with these rows. @param {Result} result */
  has(result) {
    return JSON.stringify(this.get(result.window)?.rows) === JSON.stringify(result.rows);
  }

  /** Those that are wanted are then missing. */
  forgetRows() {
    this.#results.clear();
    this.oldest = 0;
  }

  /** @param {Result} result @param {number} [arrivedAt] left out for history, whose delay says nothing */
  add(result, arrivedAt) {
    const { window } = result;
    const isNew = this.newest === undefined || window > this.newest;
    if (isNew) {
      this.newest = window;
      this.latenessMs = result.allowed_lateness_ms ?? 0;
    }
    if (isNew && arrivedAt !== undefined) {
      const delayMs = Math.max(0, arrivedAt - endOf(window) - (result.allowed_lateness_ms ?? 0));
      this.arrivals.set(window, { delayMs, late: result.late || delayMs > DEADLINE_MS, empty: !result.rows.length });
      for (const old of this.arrivals.keys()) {
        if (old > window - ARRIVALS_KEPT) break;
        this.arrivals.delete(old);
      }
    }
    if (!this.#results.has(window)) this.#results.set(window, result);
    for (const kept of this.#results.keys()) if (!this.#keeps(kept)) this.#results.delete(kept);
  }

  /** @param {number} window */
  #keeps(window) {
    return window > (this.newest ?? 0) - this.#newestKept || (window >= this.#wanted.from && window <= this.#wanted.to);
  }
}
