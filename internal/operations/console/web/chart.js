// A line chart of accepts, refusals and holds per second.

import { createSVGElement, formatRate, formatTime } from './dom.js';

const [HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [170, 72, 16, 12, 26];
const MIN_SPAN_MS = 60000;
// A longer interval between two samples is an outage, which interrupts the lines.
const MAX_GAP_MS = 20000;

export const SERIES = [['accept', 'good'], ['refuse', 'critical'], ['hold', 'warning']];

/** Returns the least of 1, 2, 4, 6, 8 and 10 times a power of ten that is at least value. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((factor) => power * factor >= value);
}

/** Draws samples, each with a time in milliseconds and the rates of SERIES, up to endTime. */
export function createChart(samples, endTime, width, label) {
  const startTime = Math.min(samples[0]?.time ?? endTime, endTime - MIN_SPAN_MS);
  const maxRate = roundUp(Math.max(1, ...samples.flatMap((sample) => SERIES.map(([name]) => sample[name]))));
  const getX = (time) => (LEFT + ((time - startTime) / (endTime - startTime)) * (width - LEFT - RIGHT)).toFixed(1);
  const getY = (rate) => (HEIGHT - BOTTOM - (rate / maxRate) * (HEIGHT - TOP - BOTTOM)).toFixed(1);
  const formatPath = (name) => samples.map((sample, index) =>
    `${index > 0 && sample.time - samples[index - 1].time <= MAX_GAP_MS ? 'L' : 'M'}${getX(sample.time)} ${getY(sample[name])}h0`).join('');
  return createSVGElement('svg', { class: 'chart', viewBox: `0 0 ${width} ${HEIGHT}`, role: 'img', 'aria-label': label },
    [0, maxRate / 2, maxRate].map((rate) => [
      createSVGElement('line', { x1: LEFT, x2: width - RIGHT, y1: getY(rate), y2: getY(rate) }),
      createSVGElement('text', { x: LEFT - 8, y: getY(rate), dy: 4, 'text-anchor': 'end' }, formatRate(rate)),
    ]),
    [[startTime, 'start'], [(startTime + endTime) / 2, 'middle'], [endTime, 'end']].map(([time, anchor]) =>
      createSVGElement('text', { x: getX(time), y: HEIGHT - 8, 'text-anchor': anchor }, formatTime(time))),
    SERIES.filter(([name]) => name === 'accept' || samples.some((sample) => sample[name] > 0))
      .map(([name, severity]) => createSVGElement('path', { class: severity, d: formatPath(name) })));
}
