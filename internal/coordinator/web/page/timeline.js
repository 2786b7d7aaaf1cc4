// Charts of the last hour. A line breaks where samples are missing, so an outage does not pass for a smooth stretch.

import { html, note, svg } from './draw.js';

const hour = 3600, longestStep = 25;
const height = 150, top = 10, base = height - 20, left = 64;

// roundUp gives the least of 2, 4, 6, 10, 20 and so on that is no less than n, so that half of it is round too.
function roundUp(n) {
  const magnitude = 10 ** Math.floor(Math.log10(n));
  return magnitude * [2, 4, 6, 10].find(step => step * magnitude >= n);
}

// Each line has a label, a class, and a function that gives a sample's value, or undefined for none.
function timeline(samples, width, { title, format, lines, most }) {
  most ??= roundUp(Math.max(1, ...samples.flatMap(sample => lines.map(line => line.of(sample) ?? 0))));
  const x = ago => left + (width - left) * (1 - Math.min(ago, hour) / hour), y = value => base - (base - top) * Math.min(value / most, 1);
  const path = line => {
    let last = Infinity;
    return samples.filter(sample => line.of(sample) !== undefined).map(sample => {
      const ago = sample.secondsAgo ?? 0, point = `${x(ago).toFixed(1)} ${y(line.of(sample)).toFixed(1)}`, joined = last - ago <= longestStep;
      last = ago;
      return joined ? `L${point}` : `M${point}h0`;
    }).join('');
  };
  return svg('svg', { height, role: 'img', 'aria-label': `${title}, over the last hour` },
    [0, most / 2, most].flatMap(level => [
      svg('line', { x1: left, x2: width, y1: y(level), y2: y(level) }),
      svg('text', { x: left - 8, y: y(level) + 4, 'text-anchor': 'end' }, format(level))]),
    [[hour, '1 h ago', 'start'], [hour / 2, '30 min ago', 'middle'], [0, 'now', 'end']].map(([ago, text, anchor]) =>
      svg('text', { x: x(ago), y: height - 4, 'text-anchor': anchor }, text)),
    lines.map(line => svg('path', { class: `line ${line.kind}`, d: path(line) })));
}

// addTimeline appends a card to a page that is shown, since the chart needs the card's width.
export function addTimeline(page, samples, chart) {
  const legend = chart.lines.length > 1 ? chart.lines.flatMap(line => [html('i', { class: `dot ${line.kind}` }), line.label]) : [];
  const area = html('div');
  page.append(html('section', { class: `card ${chart.whole ? 'whole' : ''}` }, html('h2', {}, chart.title, html('span', { class: 'legend' }, legend)), area));
  area.append(samples.length ? timeline(samples, area.clientWidth, chart) : note('Nothing yet: the leader takes a sample every 10 s.'));
}
