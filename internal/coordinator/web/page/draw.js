// Small parts that the pages are made of. Text only ever enters the page as text, never as markup.

export const $ = id => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === 'style') Object.assign(node.style, value);
    else node.setAttribute(name, value);
  }
  node.append(...children.flat());
  return node;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) => fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const note = text => html('p', { class: 'faint' }, text);
// A name that does not fit loses its beginning, since its end has the query and the stage.
export const name = text => html('span', { class: 'name', title: text }, html('bdi', {}, text));
export const link = c => html('a', { href: `#coflow=${c.id}` }, name((c.name || `coflow ${c.id}`) + (c.inferred ? ' (inferred)' : '')));
export const card = (title, ...content) => html('section', { class: 'card' }, html('h2', {}, title), content);
export const findingList = findings => html('dl', {}, findings.flatMap(f => [html('dt', {}, f.topic), html('dd', {}, f.text)]));
export const hostLink = (name, text = name) => html('a', { href: `#host=${encodeURIComponent(name)}` }, text);
export const tile = (label, value, ...detail) => html('div', { class: 'tile' }, html('span', {}, label), html('b', {}, value), html('span', {}, ...detail));

// A narrow screen stacks each row, and then labels its cells by their data-head.
export const table = (heads, rows) => html('table', {},
  html('tr', {}, heads.map(head => html('th', {}, head))),
  rows.map(cells => html('tr', {}, cells.map((cell, i) => html('td', { 'data-head': heads[i] }, cell)))));

export const activeTable = coflows => table(['Coflow', 'Tenant', 'Queue', 'Ports', 'Delivered', 'Age'],
  coflows.map(c => [link(c), c.tenant, whole(c.queue), whole(c.ports), bytes(c.deliveredBytes), duration(c.ageSeconds)]));

export const word = constant => constant.replace(/^[A-Z]+_/, '').toLowerCase();
// No job could have verified an inferred coflow, so that has merely ended.
export const stateWord = c => c.inferred && c.endedAt ? 'ended' : word(c.state);
export const stateOf = c => html('span', { class: stateWord(c), title: c.inferred ? '' : c.reason ?? '' }, stateWord(c));
export const when = time => new Date(time).toLocaleString('en', { month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit', second: '2-digit', hourCycle: 'h23' });
export const delivered = (c, count = c.serviceBytes) => c.serviceInDoubt ? html('span', { title: c.serviceInDoubt }, 'withheld')
  : (c.serviceIsLowerBound && c.endedAt ? '≥ ' : '') + bytes(count);
export const lifetime = c => Math.max((c.endedAt ? new Date(c.endedAt) : new Date()) - new Date(c.registeredAt), 0) / 1000;

export const percent = part => `${100 * Math.min(part, 1)}%`;
export const bar = (...parts) => html('div', { class: 'bar' }, parts);
export const stretch = (kind, part) => html('div', { class: kind, style: { width: percent(part) } });

export const rounded = n => Number(n.toPrecision(3)).toLocaleString('en');
export const whole = (n = 0) => Number(n).toLocaleString('en');

function scaled(n, unit) {
  const prefixes = ['', 'k', 'M', 'G', 'T', 'P', 'E'];
  for (; n >= 999.5; n /= 1000) prefixes.shift();
  return `${rounded(n)} ${prefixes[0]}${unit}`;
}

export const bytes = (n = 0) => scaled(Number(n), 'B');
export const speed = (mbps = 0) => scaled(mbps * 1e6, 'bps');

export function duration(seconds = 0) {
  if (seconds < 1) return `${rounded(seconds * 1000)} ms`;
  if (seconds < 120) return `${rounded(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${rounded(seconds / 3600)} h`;
}
