/** @import { Result, Value } from './replies.js' */

const NUMBER = /^-?\d+(\.\d+)?(e[+-]?\d+)?$/i;
const FORMULA = /^(\s*[=+\-@＝＋－＠]|[\t\r\n])/;

/**
 * If some window is partial, a last column says which.
 * @param {string[]} columns @param {Pick<Result, 'window' | 'rows' | 'partial'>[]} results
 */
export function toCsv(columns, results) {
  const marks = results.some((result) => result.partial) ? ['window_partial'] : [];
  const lines = results.flatMap(({ window, rows, partial = false }) =>
    rows.map((row) => [
      new Date(window * 1000).toISOString(),
      ...columns.map((column) => row[column] ?? null),
      ...marks.map(() => partial),
    ]),
  );
  return csvOf([['window_utc', ...columns, ...marks], ...lines]);
}

/**
 * If the answer has remarks, a last column has them, in a line of its own if there is no other.
 * @param {string[]} columns @param {Value[][]} lines @param {string[]} remarks
 */
export function answerToCsv(columns, lines, remarks) {
  if (!remarks.length) return csvOf([columns, ...lines]);
  const marked = (lines.length ? lines : [columns.map(() => null)]).map((line) => [...line, remarks.join(' ')]);
  return csvOf([[...columns, 'remarks'], ...marked]);
}

/** @param {Value[][]} lines */
function csvOf(lines) {
  return lines.map((line) => `${line.map(field).join(',')}\r\n`).join('');
}

/** @param {Value} value */
function field(value) {
  if (value === null) return '';
  const text = String(value);
  if (NUMBER.test(text)) return text;
  // A spreadsheet runs text that starts like a formula, quoted or not.
  return `"${FORMULA.test(text) ? "'" : ''}${text.replaceAll('"', '""')}"`;
}
