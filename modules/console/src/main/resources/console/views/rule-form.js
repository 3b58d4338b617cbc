import { messageOf } from '../data/cluster.js';
import { flawOf, KINDS, LAST_SECONDS, saveRule } from '../data/rules.js';
import { html, nothing, repeat } from '../libraries.js';
import { entered, sentence } from './format.js';

/** @import { App } from '../app.js' */
/** @import { Rule } from '../data/rules.js' */

/** @typedef {{first: Rule, rule: Rule, isNew: boolean, problem: string, saving: boolean}} Draft */

const MOST_SUGGESTED = 200;

/** A draft ends with its login. @type {WeakMap<App, Draft>} */
const drafts = new WeakMap();

/** @type {WeakMap<App, string>} */
const newest = new WeakMap();

/** The rule that was last made here comes first, or a long list would hide it. @param {App} app @param {Rule[]} rules */
export function newestFirst(app, rules) {
  const name = newest.get(app);
  return rules.toSorted((a, b) => Number(b.name === name) - Number(a.name === name));
}

/** @param {App} app @param {Rule} [existing] */
export function editRule(app, existing) {
  const first = existing ?? {
    customer: app.cluster.session.tenant ?? '',
    name: '',
    kind: 'loss',
    prefix: '',
    threshold: null,
    origin_as: null,
    places: 1,
    seconds: 3,
    muted_until: null,
  };
  drafts.set(app, { first, rule: { ...first }, isNew: !existing, problem: '', saving: false });
  app.redraw();
  /** @type {HTMLElement | null} */ (document.querySelector('.rule-form input:enabled'))?.focus();
}

/** @param {App} app @param {string[] | undefined} holdings @param {() => Promise<void>} reload */
export function ruleForm(app, holdings, reload) {
  const draft = drafts.get(app);
  if (!draft) return nothing;
  const { first, rule } = draft;
  const kind = KINDS.get(rule.kind);

  /** @param {keyof Rule} column @param {(text: string) => unknown} read */
  const set = (column, read) => (/** @type {Event} */ event) => {
    Object.assign(rule, { [column]: read(entered(event)) });
    draft.problem = '';
    app.redraw();
  };
  const trimmed = (/** @type {string} */ text) => text.trim();
  /** @param {string} label @param {keyof Rule} column @param {number} least @param {number} most */
  const number = (label, column, least, most) => html`
    <label>${label}
      <input type="number" required min=${least} max=${most} step=${column === 'threshold' ? 'any' : 1} value=${rule[column] ?? (least || '')}
        @input=${set(column, (text) => (text ? Number(text) : null))}></label>`;
  const submit = (/** @type {Event} */ event) => {
    event.preventDefault();
    draft.problem =
      draft.isNew && !rule.name ? 'give it a name' : (flawOf(rule, holdings, app.cluster.session.regions) ?? '');
    if (!draft.problem) save(app, draft, reload);
    app.redraw();
  };

  return afresh(
    draft,
    html`
    <form class="rule-form" @submit=${submit}>
      <label>Name <input required maxlength="100" value=${rule.name} ?disabled=${!draft.isNew} @input=${set('name', trimmed)}></label>
      <label>Prefix <input required list="holdings" class="address" value=${rule.prefix} @input=${set('prefix', trimmed)}></label>
      <datalist id="holdings">${holdings?.slice(0, MOST_SUGGESTED).map((prefix) => html`<option value=${prefix}></option>`)}</datalist>
      <label>Condition
        <select aria-label="Condition" @change=${set('kind', trimmed)}>
          ${KINDS.has(first.kind) ? nothing : html`<option>${first.kind}</option>`}
          ${[...KINDS].map(([name, { title }]) => html`<option value=${name} ?selected=${name === rule.kind}>${title}</option>`)}
        </select></label>
      ${kind?.limit ? afresh(kind.limit.column, number(kind.limit.label, kind.limit.column, 0, 2 ** 32 - 1)) : nothing}
      ${number(`${sentence(kind?.place ?? 'place')}s, at least`, 'places', 1, 1000)}
      ${number(`Seconds of the last ${LAST_SECONDS}`, 'seconds', 1, LAST_SECONDS)}
      <button class="primary" ?disabled=${draft.saving}>Save</button>
      <button type="button" @click=${() => close(app, draft)}>Cancel</button>
      <p class="failure" role="alert">${sentence(draft.problem)}</p>
    </form>`,
  );
}

/** Makes new elements for each key, so that nothing typed for another stays. @param {unknown} key @param {unknown} content */
function afresh(key, content) {
  return repeat(
    [key],
    () => key,
    () => content,
  );
}

/** @param {App} app @param {Draft} draft @param {() => Promise<void>} reload */
async function save(app, draft, reload) {
  draft.saving = true;
  try {
    await saveRule(app.cluster, draft.rule, draft.isNew ? undefined : draft.first).finally(reload);
    if (draft.isNew) newest.set(app, draft.rule.name);
    close(app, draft);
    app.attempt(async () => `Saved ${draft.rule.name}`);
  } catch (error) {
    Object.assign(draft, { problem: messageOf(error), saving: false });
    app.refresh();
  }
}

/** @param {App} app @param {Draft} draft */
function close(app, draft) {
  if (drafts.get(app) === draft) drafts.delete(app);
  app.redraw();
}
