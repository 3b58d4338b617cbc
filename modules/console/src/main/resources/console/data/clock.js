const LEAST_STEP_MS = 1000;

/** @param {number} millisSinceEpoch */
export function timestamp(millisSinceEpoch) {
  const date = new Date(millisSinceEpoch);
  return Number.isNaN(date.getTime()) ? String(millisSinceEpoch) : date.toISOString();
}

/**
 * The nodes' time, since a laptop's can be minutes off. The browser's wall clock can be set back, and its steady clock
 * stands still while the laptop sleeps. Either would make old results look fresh, so the later of the two counts.
 */
export class Clock {
  #wallOffsetMs = 0;
  #steadyOffsetMs = Date.now() - performance.now();

  now() {
    return Math.max(...this.#readings());
  }

  /** Only a node can tell which of the two is right. */
  get hasStepped() {
    return this.now() - Math.min(...this.#readings()) > LEAST_STEP_MS;
  }

  /** @param {number} time a node's @param {number} askedAt and `answeredAt` by the steady clock @param {number} answeredAt */
  set(time, askedAt, answeredAt) {
    // The node read its clock between the two readings here, so the offset moves no further than that proves.
    this.#steadyOffsetMs = Math.min(time - askedAt, Math.max(time - answeredAt, this.#steadyOffsetMs));
    this.#wallOffsetMs = performance.now() + this.#steadyOffsetMs - Date.now();
  }

  #readings() {
    return [Date.now() + this.#wallOffsetMs, performance.now() + this.#steadyOffsetMs];
  }
}
