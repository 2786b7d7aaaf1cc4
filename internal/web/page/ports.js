// The heat map: one cell for each port, always in the same place. Cells shrink as hosts grow in number, and lose their names.

import { $, html, speed } from './draw.js';

const sides = { egress: 'Sending', ingress: 'Receiving' };
const steps = [1, 20, 40, 60, 80]; // percent
const mostNamed = 40;
const mostListed = 6;

let hosts = [];
let pointed = null;

const maps = Object.fromEntries(Object.entries(sides).map(([side, title]) => {
  const map = html('div', { class: 'map', id: side, role: 'img', 'aria-label': `The load on each ${side} port` });
  map.addEventListener('pointerover', ({ target }) => point(target === map ? pointed : { side, index: [...map.children].indexOf(target) }));
  map.addEventListener('pointerleave', () => point(null));
  $('maps').append(html('div', {}, html('h3', {}, title), map));
  return [side, map];
}));

$('legend').append('idle', ...[0, 1, 2, 3, 4, 5].map(step => html('i', { class: `heat-${step}` })), 'full',
  html('i', { class: 'floor' }), 'at the floor', html('i', { class: 'silent' }), 'silent');

function point(at) {
  pointed = at;
  const host = hosts[at?.index];
  let text = 'point at one to read it';
  if (host && !host.live) text = `${host.name} does not report`;
  else if (host) text = `${host.name} ${at.side}: ${host[at.side] ?? 0}% of ${speed(host.capacityMbps)} moved, ${host[`${at.side}Granted`] ?? 0}% granted`;
  $('reading').textContent = text;
}

function shade(host, side) {
  if (!host.live) return 'silent';
  return host.atFloor ? 'floor' : `heat-${steps.filter(step => (host[side] ?? 0) >= step).length}`;
}

function list(title, names) {
  const more = names.length > mostListed ? `, and ${names.length - mostListed} more` : '';
  return names.length ? [`${title}: ${names.slice(0, mostListed).join(', ')}${more}.`] : [];
}

export function drawPorts(latest) {
  hosts = latest;
  const named = hosts.length <= mostNamed;
  for (const [side, map] of Object.entries(maps)) {
    if (map.children.length !== hosts.length) map.replaceChildren(...hosts.map(() => html('i')));
    map.classList.toggle('named', named);
    map.style.setProperty('--columns', named ? 8 : 10 * Math.ceil(Math.sqrt(hosts.length * 2.4) / 10 + 0.5));
    map.style.setProperty('--gap', named ? '4px' : hosts.length > 500 ? '1px' : '3px');
    hosts.forEach((host, i) => {
      map.children[i].className = shade(host, side);
      map.children[i].textContent = named ? `${host.name}\n${host.live ? `${host[side] ?? 0}%` : 'silent'}` : '';
    });
  }
  point(pointed);

  const full = hosts.flatMap(host => Object.keys(sides).map(side => ({ name: `${host.name} ${side}`, load: host[side] ?? 0 })))
    .filter(port => port.load >= steps.at(-1)).sort((a, b) => b.load - a.load);
  $('hottest').hidden = named;
  $('hottest').textContent = [
    list('Silent', hosts.filter(host => !host.live).map(host => host.name)),
    list('At the floor', hosts.filter(host => host.atFloor).map(host => host.name)),
    list('Fullest', full.map(port => port.name)),
  ].flat().join(' ');
}
