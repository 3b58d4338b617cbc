import { columnsOf, readable } from '../data/columns.js';
import { toCsv } from '../data/csv.js';
import { rowFilter } from '../data/filters.js';
import { html } from '../libraries.js';

/** @import { App } from '../app.js' */
/** @import { Anomaly } from '../data/anomalies.js' */
/** @import { Query, Result } from '../data/replies.js' */

/**
 * A button that saves these windows' rows, as far as they pass the filters.
 * @param {App} app @param {string} label @param {Query} query @param {Result[]} results
 */
export function exportRows(app, label, query, results) {
  const save = () => {
    const columns = columnsOf(query, results);
    const passes = rowFilter(app.place, columns);
    download(
      `${query.name}-${results.at(-1)?.window}`,
      columns.map((column) => column.name),
      results.map((result) => ({ ...result, rows: readable(result.rows, columns).filter(passes) })),
    );
  };
  return html`<button ?disabled=${!results.length} @click=${save}>${label}</button>`;
}

/**
 * A button that saves the ranking over these windows: each path's worst second, with its summed score.
 * @param {string} label @param {Query} query @param {Result[]} results @param {Anomaly[]} ranking
 */
export function exportRanking(label, query, results, ranking) {
  const save = () => {
    const columns = columnsOf(query, results);
    download(
      `${query.name}-ranking-${results[0]?.window}-${results.at(-1)?.window}`,
      ['rank', 'summed_score', ...columns.map((column) => column.name)],
      ranking.map(({ score, worst, worstAt }, index) => ({
        window: worstAt,
        partial: results.some((result) => result.partial),
        rows: readable([{ ...worst, rank: index + 1, summed_score: score }], columns),
      })),
    );
  };
  return html`<button ?disabled=${!results.length} @click=${save}>${label}</button>`;
}

/** @param {string} name @param {string[]} columns @param {Pick<Result, 'window' | 'rows' | 'partial'>[]} results */
function download(name, columns, results) {
  saveCsv(name, toCsv(columns, results));
}

/** @param {string} name @param {string} csv */
export function saveCsv(name, csv) {
  const link = document.createElement('a');
  // Without a byte-order mark, Excel misreads UTF-8.
  link.href = URL.createObjectURL(new Blob(['\ufeff', csv], { type: 'text/csv' }));
  link.download = `${name}.csv`;
  link.click();
  URL.revokeObjectURL(link.href);
}
