import { readable } from '../data/columns.js';
import { answerToCsv } from '../data/csv.js';
import { html, nothing } from '../libraries.js';
import { saveCsv } from './export.js';
import { plural, sentence } from './format.js';
import { table } from './table.js';

/** @import { Question } from '../data/questions.js' */
/** @import { Answer } from '../data/replies.js' */

/** Draws a question's answer, or else its progress or refusal. @param {Question} question @param {(answer: Answer) => unknown} draw */
export function awaited(question, draw) {
  if (question.answer) return draw(question.answer);
  if (question.error) return html`<p class="failure foot refusal" role="alert">${sentence(question.error)}</p>`;
  return html`<p class="hint foot"><progress max="100" value=${question.percent} aria-label="Progress"></progress> ${question.percent}%</p>`;
}

/** @param {Question} question @param {() => void} cancel */
export function answerCard(question, cancel) {
  const { columns: names = [], types = [], rows: values = [] } = question.answer ?? {};
  const columns = names.map((name, index) => ({ name, type: typeOf(types[index] ?? '') }));
  const rows = readable(values, columns);
  const lines = () => rows.map((row) => names.map((name) => row[name] ?? null));
  const save = () => saveCsv('answer', answerToCsv(names, lines(), remarksOf(question.answer)));
  return html`
    <section class="card answer">
      <header>
        <h2>Answer <small>${question.answer ? plural(rows.length, 'row') : nothing}</small></h2>
        ${question.isOver ? html`<button ?disabled=${!question.answer} @click=${save}>Export CSV</button>` : html`<button @click=${cancel}>Cancel</button>`}
      </header>
      ${awaited(question, () => table(columns, rows, undefined))}
      ${remarksOf(question.answer).map((remark) => html`<p class="hint foot" role="note">${remark}</p>`)}
    </section>`;
}

/** What its windows said besides their rows. @param {Question['answer']} answer */
function remarksOf(answer) {
  const { left_out_sites: sites = [], cut = [], partial = [], ends_at: ends = {} } = answer ?? {};
  return [
    ...sites.map((site) => `Some of the windows left out the site ${site}.`),
    ...cut.map((query) => `Some of the windows of ${query} were cut, and lack their further rows.`),
    ...partial.map((query) => `Some of the windows of ${query} were partial.`),
    ...Object.entries(ends).map(
      ([query, end]) => `${query} is stale, and its results end at ${new Date(end).toISOString()}.`,
    ),
  ];
}

/** As a query's column would have it. @param {string} type PostgreSQL's name */
function typeOf(type) {
  if (type.startsWith('timestamp')) return 'TIMESTAMP';
  return type
    .toUpperCase()
    .replace(/^(SMALLINT|INTEGER)$/, 'BIGINT')
    .replace('NUMERIC', 'DECIMAL');
}
