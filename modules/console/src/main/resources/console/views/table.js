import { holdsAddresses } from '../data/filters.js';
import { html, nothing } from '../libraries.js';
import { count } from './format.js';

/** @import { Column, Row } from '../data/replies.js' */

const MOST_ROWS = 500;

/** @param {Column[]} columns @param {Row[]} rows @param {number | undefined} window */
export function table(columns, rows, window) {
  return html`
    <div class="scroll">
      <table class="rows" data-window=${window}>
        <thead><tr>${columns.map((column) => html`<th class=${styleOf(column)} title=${column.type}>${column.name}</th>`)}</tr></thead>
        <tbody>${rows.slice(0, MOST_ROWS).map((row) => html`<tr>${columns.map((column) => cell(column, row))}</tr>`)}</tbody>
      </table>
    </div>
    ${rows.length > MOST_ROWS ? html`<p class="hint foot">These are the first ${MOST_ROWS}. The export has all ${count(rows.length)}.</p>` : nothing}`;
}

/** @param {Column} column @param {Row} row */
function cell(column, row) {
  const value = row[column.name] ?? null;
  return html`<td class="${styleOf(column)} ${value === null ? 'null' : ''}">${String(value)}</td>`;
}

/** @param {Column} column */
function styleOf(column) {
  if (holdsAddresses(column)) return 'address';
  return /^(BIGINT|DOUBLE|DECIMAL)/.test(column.type) ? 'number' : '';
}
