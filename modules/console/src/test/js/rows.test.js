import assert from 'node:assert/strict';
import { test } from 'node:test';
import { rank, secondsListed } from '../../main/resources/console/data/anomalies.js';
import { toCsv } from '../../main/resources/console/data/csv.js';
import { rowFilter } from '../../main/resources/console/data/filters.js';
import { parseExactly } from '../../main/resources/console/data/json.js';
import { newestRowsSql } from '../../main/resources/console/data/past.js';
import { recordingSql } from '../../main/resources/console/data/recording.js';

test('numbers that a double would alter stay text', () => {
  const parsed = parseExactly(String.raw`[9007199254740993, -9223372036854775808, 1.50, 7, -0.5, "a\\", "\" 1.50"]`);
  assert.deepEqual(parsed, ['9007199254740993', '-9223372036854775808', '1.50', 7, -0.5, 'a\\', '" 1.50']);
});

test('an export has no formulas, and keeps numbers, quotes and nulls', () => {
  const values = ['=1+1', ' @x', '+cmd', '-2+3', '\tx', -5, '-9007199254740993', 'a,"b"\nc', '', null];
  const csv = toCsv(['=v'], [{ window: 0, rows: values.map((value) => ({ '=v': value })) }]);
  assert.deepEqual(csv.replaceAll('"1970-01-01T00:00:00.000Z",', '').split('\r\n'), [
    `"window_utc","'=v"`,
    `"'=1+1"`,
    `"' @x"`,
    `"'+cmd"`,
    `"'-2+3"`,
    `"'\tx"`,
    '-5',
    '-9007199254740993',
    '"a,""b""\nc"',
    '""',
    '',
    '',
  ]);
});

test('filters go by region, family, overlap and origin', () => {
  const rows = [
    { region: 'asia', prefix: '10.1.2.0/24', origin_as: 64500 },
    { region: 'europe', prefix: '110.1.2.0/24', origin_as: 645001 },
    { region: 'europe', prefix: '2001:db8:5::/48', origin_as: null },
  ];
  const passing = (filters) => {
    const passes = rowFilter({ region: '', family: '', search: '', ...filters }, [{ name: 'prefix', type: 'CIDR' }]);
    return rows.flatMap((row, index) => (passes(row) ? index : []));
  };
  assert.deepEqual(passing({ search: '10.0.0.0/8' }), [0]);
  assert.deepEqual(passing({ search: '10.1.2.77' }), [0]);
  assert.deepEqual(passing({ search: '2001:DB8:5:0:0:0:0:1' }), [2]);
  assert.deepEqual(passing({ search: '::ffff:10.1.2.77' }), [0]);
  assert.deepEqual(passing({ search: '::/0' }), [2]);
  assert.deepEqual(passing({ search: 'AS64500' }), [0]);
  assert.deepEqual(passing({ search: 'Euro' }), [1, 2]);
  assert.deepEqual(passing({ region: 'europe', family: '4' }), [1]);
});

test('a ranking sums its span, and keeps the worst second', () => {
  const row = (prefix, score) => ({ region: 'asia', prefix, score });
  const history = [
    { window: 1, rows: [row('a', 900)] },
    { window: 2, rows: [row('a', 50), row('b', 5)] },
    { window: 3, rows: [row('b', 20), row('a', 10)] },
  ];
  const summary = (from) => rank(history, from).map(({ prefix, score, worst }) => `${prefix} ${score} ${worst.score}`);
  assert.deepEqual(summary(3), ['b 20 20', 'a 10 10']);
  assert.deepEqual(summary(2), ['a 60 50', 'b 25 20']);
  assert.deepEqual(
    rank(history, 3).map((anomaly) => secondsListed(anomaly, 3)),
    [2, 3],
  );
});

test("a link's prefix can't add to a recording's SQL", () => {
  assert.throws(() => recordingSql("10.0.0.0/8' AS CIDR); --"), /not a prefix/);
});

test('the suggested question leaves out the windows that wait for late rows', () => {
  assert.match(newestRowsSql({ name: 'q', allowed_lateness_ms: 20_000 }), /window_time < now\(\) - INTERVAL '20 sec/);
  assert.doesNotMatch(newestRowsSql({ name: 'q', allowed_lateness_ms: 0 }), /WHERE/);
});
