import { timestamp } from '../data/clock.js';
import { html, uPlot } from '../libraries.js';
import { clock } from './format.js';

/**
 * @typedef {{name: string, colour: string, dashed?: boolean, values: (number | null)[]}} Series
 * @typedef {{unit: string, height: number, leastTop: number, windows: number[], series: Series[]}} Chart
 */

const DAY = 86_400;
const TICK_SECONDS = [
  10,
  30,
  60,
  120,
  300,
  900,
  1800,
  3600,
  DAY / 8,
  DAY / 4,
  DAY / 2,
  ...[1, 2, 7, 14, 30, 91, 365, 1461].map((days) => days * DAY),
];

const AXIS = {
  stroke: '#808b9b',
  font: '11px system-ui',
  grid: { stroke: '#808b9b26', width: 1 },
  ticks: { show: false },
};

/** An element of its own, so that the plot is freed when the view drops it. */
class TimeChart extends HTMLElement {
  /** @type {InstanceType<typeof uPlot> | undefined} */
  #plot;
  /** @type {Chart | undefined} */
  #chart;
  #lines = '';
  #resizes = new ResizeObserver(() => this.#draw());

  /** @param {Chart} chart */
  set chart(chart) {
    this.#chart = chart;
    this.#draw();
  }

  connectedCallback() {
    this.#resizes.observe(this);
  }

  disconnectedCallback() {
    this.#resizes.disconnect();
    this.#plot?.destroy();
    this.#plot = undefined;
  }

  #draw() {
    const chart = this.#chart;
    if (!chart || !this.clientWidth) return;
    const lines = JSON.stringify([this.clientWidth, chart.series.map(({ name, colour }) => [name, colour])]);
    if (!this.#plot || lines !== this.#lines) {
      this.#plot?.destroy();
      this.#plot = new uPlot(options(chart, this.clientWidth), [[]], this);
      this.#lines = lines;
    }
    this.#plot.setData([chart.windows, ...chart.series.map((series) => series.values)]);
  }
}

customElements.define('time-chart', TimeChart);

/** @param {Chart} chart @param {number} width @returns {ConstructorParameters<typeof uPlot>[0]} */
function options({ unit, height, leastTop, series }, width) {
  return {
    width,
    height,
    padding: [8, 24, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false, y: false }, sync: { key: 'prefix' } },
    scales: { x: { time: false }, y: { range: (_, __, top) => [0, Math.max(leastTop, top ?? 0)] } },
    axes: [
      {
        ...AXIS,
        size: 24,
        gap: 5,
        // A label with a date is about 80 px wide.
        space: (_, __, from, to) => (to - from > DAY / 2 ? 110 : 80),
        incrs: TICK_SECONDS,
        values: (plot, ticks) => ticks.map((tick) => timeIn(plot, tick)),
      },
      { ...AXIS, size: 58, space: 22, values: (_, ticks) => ticks.map((tick) => `${tick}${unit}`) },
    ],
    series: [
      {},
      ...series.map(({ colour, dashed }) => ({
        stroke: colour,
        width: dashed ? 1 : 1.5,
        dash: dashed ? [3, 3] : [],
        points: { show: false, filter: dashed ? null : lonePoints, size: 4, width: 0, fill: colour },
      })),
    ],
    hooks: { setCursor: [(plot) => showValues(plot, series, unit)] },
  };
}

/** With the date, if the plot spans half a day. @param {InstanceType<typeof uPlot>} plot @param {number} window */
function timeIn(plot, window) {
  const windows = plot.data[0];
  const isLong = (windows[windows.length - 1] ?? 0) - (windows[0] ?? 0) > DAY / 2;
  return isLong ? timestamp(window * 1000).slice(5, 16) : clock(window);
}

/** A value between two gaps makes no line. @param {InstanceType<typeof uPlot>} plot @param {number} line */
function lonePoints(plot, line) {
  const values = [...(plot.data[line] ?? [])].map((value) => typeof value === 'number');
  return values.flatMap((present, index) => (present && !values[index - 1] && !values[index + 1] ? index : []));
}

/** @param {InstanceType<typeof uPlot>} plot @param {Series[]} series @param {string} unit */
function showValues(plot, series, unit) {
  const index = plot.cursor.idx ?? -1;
  const values = series.flatMap(({ name }, line) => {
    const value = plot.data[line + 1]?.[index];
    return typeof value === 'number' ? `${name} ${value.toFixed(1)}${unit}` : [];
  });
  const window = plot.data[0][index];
  plot.over.dataset.values = window === undefined ? '' : [timeIn(plot, window), ...values].join(' · ');
}

/** @param {string} title @param {Chart} chart */
export function timeChart(title, chart) {
  return html`
    <h3>${title}</h3>
    <time-chart role="img" aria-label=${title} style="height: ${chart.height}px" .chart=${chart}></time-chart>`;
}
