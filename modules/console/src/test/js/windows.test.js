import assert from 'node:assert/strict';
import { test } from 'node:test';
import { readEvents } from '../../main/resources/console/data/events.js';
import { freshness } from '../../main/resources/console/data/freshness.js';
import { Windows } from '../../main/resources/console/data/windows.js';

const result = (window, rows = [{}]) => ({ window, late: false, missing_sources: 0, rows });

function feedWith(first, arrivedAt, heard = [{ waitingFor: [] }]) {
  const windows = new Windows();
  windows.add(first, arrivedAt);
  return { windows, heard, refusal: '', startedAt: 0 };
}

test('only the first copy of a window counts', () => {
  const { windows } = feedWith(result(100), 101_300);
  windows.add(result(101), 102_400);
  windows.add({ ...result(100), late: true }, 109_000);
  assert.equal(windows.newest, 101);
  assert.deepEqual(
    [...windows.arrivals].map(([window, { delayMs, late }]) => [window, delayMs, late]),
    [
      [100, 300, false],
      [101, 400, false],
    ],
  );
});

test('holes in what is wanted are asked for, and the rest is forgotten', () => {
  const windows = new Windows();
  windows.add(result(100));
  windows.want(5, 14);
  for (const window of [10, 11, 14]) windows.add(result(window));
  windows.oldest = 9;
  assert.deepEqual(windows.missing(), { from: 9, to: 13 });
  for (let window = 9; window < 50; window++) windows.add(result(window));
  assert.equal(windows.missing(), undefined);
  assert.equal(windows.between(0, 100).length, 7);
});

test('a burst between two drawings leaves no hole', () => {
  const windows = new Windows();
  for (let window = 1; window <= 80; window++) {
    windows.add(result(window));
    if (window <= 60) windows.want(window - 29, window);
  }
  windows.want(51, 80);
  assert.equal(windows.missing(), undefined);
});

test('a view that wants no history keeps none', () => {
  const windows = new Windows();
  for (let window = 1; window <= 5000; window++) windows.add(result(window), 1000 * window);
  assert.equal(windows.between(0, 5000).length, 5);
  assert.equal(windows.arrivals.size, 3600);
});

test('the clock alone makes a page stale', () => {
  const feed = feedWith(result(100), 101_300);
  assert.equal(freshness(feed, 104_000).state, 'live');
  assert.deepEqual(freshness(feed, 104_001), { state: 'stale', cause: 'The cluster is behind' });
  assert.equal(freshness({ ...feed, heard: [] }, 104_001).cause, 'No gateway answers');
  assert.equal(freshness({ ...feed, heard: [{ waitingFor: ['syd'] }] }, 104_001).cause, 'Waiting for syd');
  const paused = [{ waitingFor: ['syd'], pausedBecause: 'it needs too much memory' }];
  assert.match(freshness({ ...feed, heard: paused }, 104_001).cause, /given way.*too much memory/);
});

test('late and empty windows are told from live ones', () => {
  assert.equal(freshness(feedWith(result(100), 103_001), 103_500).state, 'late');
  assert.equal(freshness(feedWith(result(100, []), 101_300), 101_500).state, 'empty');
});

test('events survive being cut at any byte', async () => {
  const bytes = new TextEncoder().encode('event: window\nid: 1\ndata: {"a":"é\u2028"}\n\nevent: status\ndata: {}\n\n');
  const open = async () => new Response(ReadableStream.from([...bytes].map((byte) => Uint8Array.of(byte))));
  const events = [];
  for await (const event of readEvents(open, new AbortController().signal)) events.push(event);
  assert.deepEqual(events, [
    { type: 'window', data: { a: 'é\u2028' } },
    { type: 'status', data: {} },
  ]);
});
