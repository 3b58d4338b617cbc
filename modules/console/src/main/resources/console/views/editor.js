import { messageOf, Refusal } from '../data/cluster.js';
import {
  draft,
  draftsSetAside,
  markSaved,
  openDraft,
  setDraft,
  suggestDraft,
  withItsComments,
} from '../data/drafts.js';
import { newestRowsSql } from '../data/past.js';
import { isQuestion } from '../data/questions.js';
import { html, live, nothing } from '../libraries.js';
import { answerCard } from './answer.js';
import { count, entered, plural, sentence } from './format.js';
import { highlight, placeOfMistake, wordAt } from './sql-text.js';

/** @import { App } from '../app.js' */
/** @import { Explanation, Query, Stream } from '../data/replies.js' */

const NO_STATEMENT = 'The script has no statement.';
const TYPING_PAUSE_MS = 600;
/** What a script lacked may have been declared since. */
const RECHECK_MS = 10_000;

/**
 * What the cluster said of one version of the text.
 * @type {{sql: string, queries?: Explanation[], definitions?: string[], error?: string, line?: number, column?: number} | undefined}
 */
let verdict;
/** @type {string | undefined} */
let scheduled;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
let submitting = false;
/** The one-off question whose answer is shown. @type {{sql: string, turn: number} | undefined} */
let asked;

/** A verdict holds for the cluster as it was, and for the user who asked. */
export function forgetVerdict() {
  clearTimeout(timer);
  verdict = scheduled = asked = undefined;
}

/** Opens a running query in the editor. @param {App} app @param {Query} query */
export function edit(app, query) {
  const replacement = query.sql.replace(/^CREATE\s+QUERY/i, 'CREATE OR REPLACE QUERY');
  openDraft(withItsComments(query.sql));
  setDraft(draft().replace(query.sql, () => replacement));
  markSaved(draft(), [replacement]);
  app.go({ view: 'sql' });
  app.refresh();
}

/** @param {App} app */
export function editorView(app) {
  if (app.cluster.isTenant && app.queries?.[0]) suggestDraft(newestRowsSql(app.queries[0]));
  const sql = draft();
  const asks = isQuestion(sql);
  const allowed = asks || app.cluster.mayWriteQueries;
  if (allowed && !asks && sql !== scheduled) checkSoon(app, sql);
  if (asked?.sql !== sql) asked = undefined;
  const question = asked && app.question(asked.sql, asked.turn);
  /** @type {typeof verdict} */
  const mistake = question?.error ? { sql, error: question.error, ...placeOfMistake(sql, question.error) } : undefined;
  const current = mistake?.line ? mistake : verdict?.sql === sql ? verdict : undefined;
  const type = (/** @type {Event} */ event) => {
    setDraft(entered(event));
    app.redraw();
  };
  const press = (/** @type {KeyboardEvent} */ event) => {
    if (event.key === 'Enter' && (event.ctrlKey || event.metaKey) && allowed) submit(app);
  };
  return html`
    <div class="with-side">
      ${streams(app)}
      <div class="stack">
        <section class="card">
          <header>
            <h2>SQL editor</h2>
            <span class="hint">${hint(asks, allowed)}</span>
            <button class="primary" ?disabled=${!allowed || submitting || !sql.trim()} @click=${() => submit(app)}>${submitting ? 'Starting…' : 'Run'}</button>
          </header>
          ${draftsSetAside().map((text) => setAside(app, text))}
          <div class="editor">
            <pre class="gutter" aria-hidden="true">${sql
              .split('\n')
              .map(
                (_, index) => html`<span class=${index + 1 === current?.line ? 'failure' : ''}>${index + 1}\n</span>`,
              )}</pre>
            <div class="sheet">
              <pre aria-hidden="true">${marked(sql, current)}\n</pre>
              <textarea aria-label="SQL" aria-describedby="verdict" aria-invalid=${Boolean(current?.error)} spellcheck="false"
                autocapitalize="off" wrap="off" .value=${live(sql)} @input=${type} @keydown=${press}></textarea>
            </div>
          </div>
          <p id="verdict" role="status" class="foot ${current?.error ? 'failure' : 'hint'}">${allowed && !asks && sql.trim() ? summary(current) : ''}</p>
        </section>
        ${question ? answerCard(question, () => show(app, undefined)) : nothing}
        ${current?.queries?.map(plan)}
      </div>
    </div>`;
}

/** @param {boolean} asks @param {boolean} allowed */
function hint(asks, allowed) {
  if (asks) return 'A one-off question about the past. Ctrl+Enter asks it.';
  if (allowed) return 'Checked as you type. Ctrl+Enter runs it. A bare SELECT asks about the past.';
  return 'Scripts need the role analyst, with no tenant. A bare SELECT asks about the past.';
}

/** @param {App} app @param {{sql: string, turn: number} | undefined} question */
function show(app, question) {
  asked = question;
  app.redraw();
}

/** @param {App} app @param {string} sql */
function setAside(app, sql) {
  const restore = () => {
    openDraft(sql);
    app.redraw();
  };
  return html`
    <p class="foot draft"><button @click=${restore}>Restore</button>
      <span class="hint">Your unsaved draft:</span> <code>${sql}</code></p>`;
}

/** Where this user's scripts go. Only an admin's may declare streams. @param {App} app */
function scriptPath(app) {
  return app.cluster.session.role === 'admin' ? 'sql' : 'queries';
}

/** @param {typeof verdict} current */
function summary(current) {
  if (!current) return 'Checking…';
  if (current.error) return sentence(current.error);
  return current.queries?.length || current.definitions?.length ? '✓ The script is valid.' : NO_STATEMENT;
}

/** @param {string} sql @param {typeof verdict} current */
function marked(sql, current) {
  if (!current?.line) return highlight(sql);
  const { start, end } = wordAt(sql, current.line, current.column ?? 1);
  const reason = current.error?.replace(/^line \d+, column \d+: /, '');
  const lineEnd = `${sql}\n`.indexOf('\n', end);
  return [
    highlight(sql.slice(0, start)),
    html`<mark>${sql.slice(start, end) || ' '}</mark>`,
    highlight(sql.slice(end, lineEnd)),
    html`<span class="reason"><span>${reason}</span></span>`,
    highlight(sql.slice(lineEnd)),
  ];
}

/** @param {App} app @param {string} sql */
function checkSoon(app, sql) {
  scheduled = sql;
  clearTimeout(timer);
  if (!sql.trim()) return;
  timer = setTimeout(async () => {
    const outcome = await app.cluster.change('POST', `${scriptPath(app)}?dry_run=true`, sql).catch((error) => {
      // No answer is no verdict, so the next drawing asks again.
      if (!(error instanceof Refusal && error.isFinal)) askAgain();
      return refusalOf(error);
    });
    if (sql === draft()) verdict = { sql, ...outcome };
    if (sql === scheduled && outcome.error) timer = setTimeout(askAgain, RECHECK_MS);
    app.refresh();
  }, TYPING_PAUSE_MS);
}

function askAgain() {
  scheduled = undefined;
}

/** @param {App} app */
async function submit(app) {
  const sql = draft();
  if (submitting || !sql.trim()) return;
  if (isQuestion(sql)) return show(app, { sql, turn: performance.now() });
  submitting = true;
  app.refresh();
  try {
    const { queries, ...others } = await app.changeQueries('POST', scriptPath(app), sql);
    markSaved(sql, app.queries?.map((query) => query.sql) ?? []);
    forgetVerdict();
    const unfiltered = { search: '', region: '', family: '', at: undefined };
    if (queries.length) app.go({ view: 'queries', query: queries.at(-1).name, ...unfiltered });
    const effects = effectsOf(others);
    if (effects || !queries.length) app.attempt(async () => effects || 'Nothing was changed.');
  } catch (error) {
    clearTimeout(timer);
    verdict = { sql, ...refusalOf(error) };
  }
  submitting = false;
  app.refresh();
}

/** What a script did, besides starting queries.
 * @param {{definitions?: string[], dropped?: string[], changes?: {table: string, inserted: number, deleted: number}[]}} reply */
function effectsOf({ definitions = [], dropped = [], changes = [] }) {
  return [
    dropped.length && `Dropped ${dropped.join(', ')}`,
    definitions.length && `Declared ${definitions.join(', ')}`,
    ...changes.map(
      ({ table, inserted, deleted }) =>
        `Inserted ${plural(inserted, 'row')} into ${table}, and deleted ${count(deleted)}`,
    ),
  ]
    .filter(Boolean)
    .join('. ');
}

/** @param {unknown} error */
function refusalOf(error) {
  return { ...(error instanceof Refusal && error.body), error: messageOf(error) };
}

/** @param {Explanation} query */
function plan(query) {
  return html`
    <section class="card">
      <header><h2>${query.name}</h2><span class="hint">About ${query.network_delay_ms} ms on the network</span></header>
      <p class="chips foot">${query.columns.map((column) => html`<span class="chip">${column.name} <small>${column.type}</small></span>`)}</p>
      <table class="plan">
        <thead><tr><th>Stage</th><th>Scope</th><th>Does</th><th>Would run on</th></tr></thead>
        <tbody>
          ${query.stages.map(
            (stage) => html`
              <tr>
                <td>${stage.stage}</td>
                <td>${stage.scope}</td>
                <td><pre>${stage.operators.join('\n')}</pre></td>
                <td>${[...new Set(stage.replicas.map((replica) => replica.node))].sort().join(', ') || "each site's ingest nodes"}</td>
              </tr>`,
          )}
        </tbody>
      </table>
    </section>`;
}

/** @param {App} app */
function streams(app) {
  /** @type {Stream[]} */
  const declared = (app.cluster.isTenant ? app.queries : app.page('streams', 30).value?.streams) ?? [];
  const [title, implicit] = app.cluster.isTenant ? ['Queries', 'window_time'] : ['Streams', 'source, site and region'];
  return html`
    <aside class="card streams">
      <header><h2>${title}</h2></header>
      ${declared.map(
        (stream) => html`
          <h3>${stream.name}</h3>
          <dl>${stream.columns.map((column) => html`<dt>${column.name}</dt><dd>${column.type}</dd>`)}</dl>`,
      )}
      <p class="hint foot">${declared.length ? `Each also has ${implicit}.` : 'None yet.'}</p>
    </aside>`;
}
