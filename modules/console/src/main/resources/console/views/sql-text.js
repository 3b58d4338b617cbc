import { html } from '../libraries.js';

const KEYWORDS = new Set(
  `all and anti as asc between by case cast contains create desc descriptor distinct else end exists filter from group
  having in inner interval is join left like limit not null on or order over partition query replace select stream table
  then union values view when where with within`.split(/\s+/),
);

const TOKEN = /--.*|\/\*[\s\S]*?\*\/|'[^']*'|\w+|[^\w'/-]+|./g;

/** @param {string} sql */
export function highlight(sql) {
  return (sql.match(TOKEN) ?? []).map((token) => {
    const kind = kindOf(token);
    return kind ? html`<span class=${kind}>${token}</span>` : token;
  });
}

/** @param {string} token */
function kindOf(token) {
  if (/^(--|\/\*)/.test(token)) return 'comment';
  if (/^['\d]/.test(token)) return 'literal';
  return KEYWORDS.has(token.toLowerCase()) ? 'keyword' : '';
}

const LACKED_NAME =
  /^there is no (?:column|window|.* named) (?:\w+\.)?(\w+)|^the column (\w+)|^one-off SQL lacks (\w+)\(/;

/** Where a one-off question went wrong: at the place that its refusal gives, or at the first use of the name that it lacks.
 * @param {string} sql @param {string} error @returns {{line?: number, column?: number}} */
export function placeOfMistake(sql, error) {
  const given = /^line (\d+), column (\d+): /.exec(error);
  if (given) return { line: Number(given[1]), column: Number(given[2]) };
  const name = LACKED_NAME.exec(error)?.slice(1).find(Boolean)?.toLowerCase();
  const use = [...sql.matchAll(TOKEN)].find(([token]) => token.toLowerCase() === name);
  if (!use) return {};
  const lines = sql.slice(0, use.index).split('\n');
  return { line: lines.length, column: (lines.at(-1)?.length ?? 0) + 1 };
}

/** The word at a position that counts from 1. @param {string} sql @param {number} line @param {number} column */
export function wordAt(sql, line, column) {
  const lines = sql.split('\n');
  const before = lines.slice(0, line - 1).reduce((length, text) => length + text.length + 1, 0);
  const start = Math.min(sql.length, before + Math.min(column - 1, lines[line - 1]?.length ?? 0));
  return { start, end: start + (/^(\w+|\S)/.exec(sql.slice(start))?.[0].length ?? 0) };
}
