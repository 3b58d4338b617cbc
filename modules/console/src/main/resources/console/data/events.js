import { parseExactly } from './json.js';

/** Gateways send something at least once a second. */
export const SILENCE_MS = 3000;
export const RETRY_MS = 500;

/** @param {number} millis @returns {Promise<void>} */
export const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

/**
 * Reads a gateway's server-sent events until the stream ends or falls silent. EventSource can't do this: it sends no
 * token to a second gateway, hides the cause of a refusal, and never notices silence.
 * @param {(signal: AbortSignal) => Promise<Response>} open
 * @param {AbortSignal} stop
 * @returns {AsyncGenerator<{type: string, data: any}>}
 */
export async function* readEvents(open, stop) {
  const connection = new AbortController();
  const hangUp = () => connection.abort();
  stop.addEventListener('abort', hangUp);
  let watchdog = setTimeout(hangUp, SILENCE_MS);
  try {
    const { body } = await open(connection.signal);
    const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
    let unfinished = '';
    for (let chunk = await reader?.read(); chunk && !chunk.done; chunk = await reader?.read()) {
      clearTimeout(watchdog);
      watchdog = setTimeout(hangUp, SILENCE_MS);
      const events = (unfinished + chunk.value).split('\n\n');
      unfinished = events.pop() ?? '';
      for (const event of events) {
        // Not `.`, which stops at U+2028 in users' text.
        const [, type, data] = /^event: (\w+)\n(?:id: \d+\n)?data: ([^\n]*)$/.exec(event) ?? [];
        if (type && data) yield { type, data: parseExactly(data) };
      }
    }
  } finally {
    clearTimeout(watchdog);
    stop.removeEventListener('abort', hangUp);
    hangUp();
  }
}
