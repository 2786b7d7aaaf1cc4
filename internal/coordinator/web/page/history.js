import { $, html, rounded, speed, whole } from './draw.js';
import { addTimeline } from './timeline.js';

const charts = [
  { title: 'Throughput of the cluster', format: speed, lines: [{ kind: 'small', of: s => s.mbps ?? 0 }] },
  { title: 'Active coflows', format: whole, lines: [{ kind: 'small', of: s => s.active ?? 0 }] },
  {
    title: 'Small coflows’ slowdown', format: n => `${rounded(n)}×`,
    lines: [{ label: 'median', kind: 'large', of: s => s.smallP50 }, { label: 'p99', kind: 'small', of: s => s.smallP99 }],
  },
  {
    title: 'Hosts without a lease', format: whole,
    lines: [{ label: 'at the floor', kind: 'floor', of: s => s.hostsAtFloor ?? 0 }, { label: 'silent', kind: 'silent', of: s => s.hostsSilent ?? 0 }],
  },
];

export function drawHistory({ samples = [] }) {
  $('history').replaceChildren(html('p', { class: 'faint whole' }, 'The last hour, or the part of it since the leader took over.'));
  for (const chart of charts) addTimeline($('history'), samples, chart);
}
