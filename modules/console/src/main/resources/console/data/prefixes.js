/** @typedef {{width: 32 | 128, bits: bigint, length: number}} Prefix */

/** An address counts as a prefix of full length. @param {string} text @returns {Prefix | undefined} */
export function parsePrefix(text) {
  const [, address = '', length] = /^([\da-f:.]+)(?:\/(\d{1,3}))?$/i.exec(text) ?? [];
  const width = address.includes(':') ? 128 : 32;
  const bits = width === 128 ? parseV6(address) : parseV4(address);
  if (bits === undefined || Number(length) > width) return undefined;
  return unmapped({ width, bits, length: Number(length ?? width) });
}

/** As in queries, `::ffff:192.0.2.7` is `192.0.2.7`. @param {Prefix} prefix @returns {Prefix} */
function unmapped(prefix) {
  const { bits, length } = prefix;
  return bits >> 32n === 0xffffn && length >= 96
    ? { width: 32, bits: bits & 0xffffffffn, length: length - 96 }
    : prefix;
}

/** Whether one contains the other. @param {Prefix} a @param {Prefix} b */
export function overlap(a, b) {
  const hostBits = BigInt(a.width - Math.min(a.length, b.length));
  return a.width === b.width && a.bits >> hostBits === b.bits >> hostBits;
}

/** Every prefix that contains this one, as nodes spell them. @param {string} text */
export function coveringPrefixes(text) {
  const prefix = parsePrefix(text);
  if (!prefix) return [];
  return Array.from({ length: prefix.length + 1 }, (_, length) => {
    const hostBits = BigInt(prefix.width - length);
    const hex = ((prefix.bits >> hostBits) << hostBits).toString(16).padStart(prefix.width / 4, '0');
    const address =
      prefix.width === 32
        ? hex
            .match(/../g)
            ?.map((byte) => Number.parseInt(byte, 16))
            .join('.')
        : new URL(`http://[${hex.match(/..../g)?.join(':')}]`).hostname.slice(1, -1);
    return `${address}/${length}`;
  });
}

/** @param {string} address */
function parseV4(address) {
  const bytes = address.split('.');
  if (bytes.length !== 4 || !bytes.every((byte) => /^\d{1,3}$/.test(byte) && Number(byte) < 256)) return undefined;
  return bytes.reduce((bits, byte) => (bits << 8n) | BigInt(byte), 0n);
}

/** @param {string} address */
function parseV6(address) {
  const url = `http://[${address}]`;
  if (!URL.canParse(url)) return undefined;
  const halves = new URL(url).hostname.slice(1, -1).split('::');
  const [head = [], tail = []] = halves.map((half) => (half ? half.split(':') : []));
  const groups = [...head, ...Array(8 - head.length - tail.length).fill('0'), ...tail];
  return BigInt(`0x${groups.map((group) => group.padStart(4, '0')).join('')}`);
}
