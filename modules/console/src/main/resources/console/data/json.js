const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/**
 * As JSON.parse, but a number that a double would alter, such as a 64-bit integer or 1.50, stays text.
 * @param {string} text
 */
export function parseExactly(text) {
  return JSON.parse(
    text.replace(STRING_OR_NUMBER, (token) =>
      token.startsWith('"') || String(Number(token)) === token ? token : `"${token}"`,
    ),
  );
}

/** @type {WeakMap<object, Record<string, unknown>>} */
const exactRows = new WeakMap();

/** As JSON.parse of a table's answer, whose rows can be written back with no number rounded. @param {string} text */
export function parseKeepingDigits(text) {
  const answer = JSON.parse(text);
  for (const [index, row] of parseExactly(text).rows.entries()) exactRows.set(answer.rows[index], row);
  return answer;
}

/** A row as JSON. A number that it shares with such a row gets that one's digits.
 * @param {Record<string, unknown> | undefined} read @param {Record<string, unknown> | undefined} row */
export function withDigitsOf(read, row) {
  if (!row) return 'null';
  const fields = Object.entries(row).map(([name, value]) => {
    const digits = read && typeof value === 'number' && value === read[name] ? exactRows.get(read)?.[name] : undefined;
    return `${JSON.stringify(name)}:${digits ?? JSON.stringify(value)}`;
  });
  return `{${fields}}`;
}
