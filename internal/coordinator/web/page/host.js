import { $, activeTable, html, note, speed, tile, whole } from './draw.js';
import { addTimeline } from './timeline.js';

function stateOf(host) {
  if (host.expired) return ['expired', 'it has long been silent'];
  if (!host.live) return ['silent', 'its agent does not report'];
  if (host.atFloor) return ['at the floor', 'its agent has no lease'];
  return host.draining ? ['draining', 'it takes no new flows'] : ['live', 'its agent has a lease'];
}

export function drawHost({ host, load, coflows = [], history = [] }) {
  const port = (title, side) => tile(title, `${load[side] ?? 0}%`, `of ${speed(host.capacityMbps)}; ${load[`${side}Granted`] ?? 0}% granted`);
  const more = host.coflows > coflows.length ? `the first ${coflows.length} of ${whole(host.coflows)}, by queue` : 'by queue';
  $('host').replaceChildren(
    html('section', { class: 'card whole' }, html('h1', {}, host.name, ' ', html('small', {}, [host.address, host.version].filter(Boolean).join(', ')))),
    html('div', { class: 'tiles whole' }, tile('State', ...stateOf(host)), port('Sending', 'egress'), port('Receiving', 'ingress')));
  addTimeline($('host'), history, {
    title: 'Its ports', whole: true, most: 100, format: n => `${n}%`,
    lines: [{ label: 'sending', kind: 'large', of: s => s.egress ?? 0 }, { label: 'receiving', kind: 'small', of: s => s.ingress ?? 0 }],
  });
  $('host').append(html('section', { class: 'card whole' }, html('h2', {}, 'Active coflows here', html('small', {}, more)),
    coflows.length ? activeTable(coflows) : note('There is none that you may see.')));
}
