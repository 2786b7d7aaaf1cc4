// The heat map: one cell for each port, always in the same place. Cells shrink as hosts grow in number, and lose their names.

import { $, hostLink, html, speed } from './draw.js';

const sides = { egress: 'Sending', ingress: 'Receiving' };
const steps = [1, 20, 40, 60, 80]; // percent
const mostNamed = 40;
const mostListed = 6;
const leastWidth = 7, leastNamedWidth = 68; // pixels, for a cell and its gap

let hosts = [];
let pointed = null;
let picked = null; // by a click or a tap; it stays, so that its link can be followed

const maps = Object.fromEntries(Object.entries(sides).map(([side, title]) => {
  const map = html('div', { class: 'map', id: side, role: 'img', 'aria-label': `The load on each ${side} port` });
  map.addEventListener('pointerover', ({ target }) => point(target === map ? pointed : { side, index: [...map.children].indexOf(target) }));
  map.addEventListener('click', () => { picked = pointed; });
  map.addEventListener('pointerleave', () => point(picked));
  $('maps').append(html('div', {}, html('h3', {}, title), map));
  return [side, map];
}));

$('legend').append('idle', ...[0, 1, 2, 3, 4, 5].map(step => html('i', { class: `heat-${step}` })), 'full',
  html('i', { class: 'floor' }), 'at the floor', html('i', { class: 'silent' }), 'silent');

function point(at) {
  pointed = at;
  const host = hosts[at?.index];
  if (!host) return $('reading').replaceChildren('pick one to read it');
  $('reading').replaceChildren(hostLink(host.name), host.live
    ? ` ${at.side}: ${host[at.side] ?? 0}% of ${speed(host.capacityMbps)} moved, ${host[`${at.side}Granted`] ?? 0}% granted` : ' does not report');
}

function shade(host, side) {
  if (!host.live) return 'silent';
  return host.atFloor ? 'floor' : `heat-${steps.filter(step => (host[side] ?? 0) >= step).length}`;
}

function list(title, ports) {
  const more = ports.length > mostListed ? `, and ${ports.length - mostListed} more` : '';
  const links = ports.slice(0, mostListed).flatMap(({ name, side }) => [', ', hostLink(name, side ? `${name} ${side}` : name)]);
  return ports.length ? [`${title}: `, ...links.slice(1), `${more}. `] : [];
}

export function drawPorts(latest) {
  hosts = latest;
  const named = hosts.length <= mostNamed;
  for (const [side, map] of Object.entries(maps)) {
    if (map.children.length !== hosts.length) map.replaceChildren(...hosts.map(() => html('i')));
    map.classList.toggle('named', named);
    const wanted = named ? 8 : 10 * Math.ceil(Math.sqrt(hosts.length * 2.4) / 10 + 0.5);
    map.style.setProperty('--columns', Math.min(wanted, Math.floor(map.clientWidth / (named ? leastNamedWidth : leastWidth))));
    map.style.setProperty('--gap', named ? '4px' : hosts.length > 500 ? '1px' : '3px');
    hosts.forEach((host, i) => {
      map.children[i].className = shade(host, side);
      map.children[i].textContent = named ? `${host.name}\n${host.live ? `${host[side] ?? 0}%` : 'silent'}` : '';
    });
  }
  point(pointed);

  const full = hosts.flatMap(host => Object.keys(sides).map(side => ({ name: host.name, side, load: host[side] ?? 0 })))
    .filter(port => port.load >= steps.at(-1)).sort((a, b) => b.load - a.load);
  $('hottest').hidden = named;
  $('hottest').replaceChildren(
    ...list('Silent', hosts.filter(host => !host.live)), ...list('At the floor', hosts.filter(host => host.atFloor)),
    ...list('Only observing', hosts.filter(host => host.observing)), ...list('Fullest', full));
}
