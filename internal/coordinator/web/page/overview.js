import { $, activeTable, bar, bytes, duration, hostLink, html, note, percent, rounded, speed, stretch, svg, table, tile, whole } from './draw.js';
import { drawPorts } from './ports.js';

const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);

export function drawOverview(o) {
  const { hosts = [], members = [], queues = [], completions = [], shares = [], largest = [], racks = [], congestedPaths = [], inferredCoflows = 0 } = o;
  const live = hosts.filter(host => host.live), floor = hosts.filter(host => host.atFloor), ill = members.filter(member => member.problem);
  const observing = hosts.filter(host => host.observing).length;
  const capacity = sum(live, host => host.capacityMbps), moved = sum(live, host => host.capacityMbps * (host.ingress ?? 0) / 100);
  const took = sum(shares, s => s.coflowSeconds ?? 0), waited = sum(shares, s => s.waitedSeconds ?? 0);

  let [mood, health] = ['good', 'Healthy'];
  if (!o.leader) [mood, health] = ['bad', 'No leader: agents go on at the floor'];
  else if (ill.length) [mood, health] = ['warn', `${ill[0].name}: ${ill[0].problem}`];
  else if (live.length - floor.length < hosts.length) [mood, health] = ['warn', `${whole(hosts.length - live.length + floor.length)} of ${whole(hosts.length)} hosts without a lease`];
  else if (observing) [mood, health] = ['warn', 'Observing: four promises suspended'];
  Object.assign($('health'), { className: `pill ${mood}`, textContent: health });
  $('cluster').textContent = `${o.cluster}, as ${o.tenant ?? 'an administrator'}`;

  // Only a leader hears the agents, and an empty chart would read as an idle cluster.
  for (const card of $('overview').querySelectorAll('.card')) card.hidden = !o.leader;
  if (!o.leader) return $('figures').replaceChildren(...members.map(m => tile(m.name, m.role, m.problem ?? 'waits for a majority')));

  $('figures').replaceChildren(
    tile('Waiting for the network', took ? `${Math.round(100 * waited / took)}%` : '–', took ? `of the ${duration(took)} that coflows lately took` : 'no coflow has ended lately'),
    tile('Hosts live', whole(live.length), `${whole(hosts.length - live.length)} silent, ${whole(floor.length)} at the floor`),
    tile('Throughput', speed(moved), `${Math.round(100 * moved / (capacity || 1))}% of ${speed(capacity)}`),
    tile('Active coflows', whole(Number(o.coflows?.active ?? 0) + inferredCoflows),
      `${inferredCoflows ? `${whole(inferredCoflows)} inferred, ` : ''}${whole(o.coflows?.queued)} waiting for admission`),
    tile('Leader', o.leader,
      members.map(m => html('span', { class: m.problem ? 'bad' : 'good', title: m.problem ?? m.role }, `${m.problem ? '✕' : '●'} ${m.name}`))),
    observing ? tile('Only observing', `${whole(observing)} of ${whole(hosts.length)} hosts`, 'Suspended there: port capacity, floor, progress, tenant share') :
    tile('Policy', o.settings.policy, `${rounded(100 * o.settings.slice)}% of each port reserved`));

  drawPorts(hosts);
  $('racks-card').hidden = !racks.length;
  $('racks').replaceChildren(rackTable(racks));
  $('paths-card').hidden = !congestedPaths.length;
  $('paths').replaceChildren(table(['From', 'To', 'Queue'], congestedPaths.map(p => [hostLink(p.from), hostLink(p.to), `${rounded(1000 * p.delaySeconds)} ms`])));
  $('queues').replaceChildren(queueChart(queues, $('queues').clientWidth));
  $('slowdowns').replaceChildren(slowdownChart(completions, $('slowdowns').clientWidth));
  $('window').textContent = `over the last ${o.windowSeconds ?? 0} s`;
  $('shares').replaceChildren(shareTable(shares));
  $('largest').replaceChildren(largest.length ? activeTable(largest) : note('None is active.'));
}

const height = 170, top = 16, base = height - 20;

function queueChart(queues, width) {
  const most = Math.max(1, ...queues.map(q => q.coflows ?? 0)), step = width / queues.length;
  return svg('svg', { height, role: 'img', 'aria-label': 'Active coflows in each queue' },
    svg('line', { x1: 0, x2: width, y1: base, y2: base }),
    queues.map(({ coflows = 0, thresholdBytes }, queue) => {
      const x = step * (queue + 0.5), tall = coflows && Math.max(2, (base - top) * coflows / most), wide = Math.min(step * 0.66, 40);
      return svg('g', {}, svg('title', {}, thresholdBytes ? `Up to a score of ${bytes(thresholdBytes)}` : 'The lowest queue'),
        svg('rect', { class: 'small', x: x - wide / 2, y: base - tall, width: wide, height: tall, rx: 3 }),
        svg('text', { class: 'value', x, y: base - tall - 5, 'text-anchor': 'middle' }, coflows ? whole(coflows) : ''),
        svg('text', { x, y: height - 4, 'text-anchor': 'middle' }, queue));
    }));
}

// The scale is logarithmic, since one starved coflow would flatten all the rest.
function slowdownChart(completions, width) {
  const left = 40, doublings = 3 * Math.ceil(Math.log2(Math.max(2, ...completions.map(c => c.slowdown))) / 3);
  const x = ago => left + (width - left) * (1 - Math.min(ago, 60) / 60), y = slowdown => base - (base - top) * Math.log2(Math.max(slowdown, 1)) / doublings;
  return svg('svg', { height, role: 'img', 'aria-label': 'The slowdowns of the coflows that completed in the last minute' },
    [0, 1, 2, 3].map(i => 2 ** (i * doublings / 3)).flatMap(level => [
      svg('line', { x1: left, x2: width, y1: y(level), y2: y(level) }),
      svg('text', { x: left - 8, y: y(level) + 4, 'text-anchor': 'end' }, `${whole(level)}×`)]),
    [[60, 'start'], [30, 'middle'], [0, 'end']].map(([ago, anchor]) => svg('text', { x: x(ago), y: height - 4, 'text-anchor': anchor }, ago ? `${ago} s ago` : 'now')),
    completions.map(c => svg('a', { href: `#coflow=${c.id}` }, svg('title', {}, `Coflow ${c.id}: ${bytes(c.bytes)}, ${rounded(c.slowdown)}×`),
      svg('circle', { class: c.small ? 'small' : 'large', cx: x(c.secondsAgo ?? 0), cy: y(c.slowdown), r: c.small ? 2.5 : 4 }))));
}

function rackTable(racks) {
  const part = (rack, mbps = 0) => rack.uplinkMbps ? mbps / rack.uplinkMbps : 0;
  const trouble = rack => ['congested', 'full'].find(state => [rack.up, rack.down].includes(`UPLINK_STATE_${state.toUpperCase()}`));
  const rows = racks.map(rack => ({ ...rack, trouble: trouble(rack), load: Math.max(part(rack, rack.upMbps), part(rack, rack.downMbps)) }));
  rows.sort((a, b) => !a.trouble - !b.trouble || b.load - a.load);
  return table(['Rack', 'Hosts', '', 'Up', 'Down', 'Uplink'], rows.map(r => [
    r.trouble ? html('b', { class: 'warn' }, `${r.name} is ${r.trouble}`) : r.name, whole(r.hosts), bar(stretch('small', r.load)),
    speed(r.upMbps), speed(r.downMbps), r.uplinkMbps ? speed(r.uplinkMbps) : 'unknown']));
}

// All bars have one scale, and the tenant that is nearest to its guarantee comes first.
function shareTable(shares) {
  const rows = shares.map(({ receivedBytes: got = 0, guaranteedBytes: due = 0, ...s }) => ({ ...s, got, due, ratio: due ? got / due : Infinity }));
  rows.sort((a, b) => Math.min(a.ratio, 2) - Math.min(b.ratio, 2) || a.tenant.localeCompare(b.tenant));
  const scale = Math.max(1, ...rows.flatMap(row => [row.got, row.due]));
  return table(['Tenant', 'Weight', '', 'Received', 'Guaranteed', 'Ratio', 'Waited'], rows.map(({ tenant, weight, got, due, ratio, coflowSeconds, waitedSeconds = 0, atCapSeconds }) => {
    const short = ratio < 1;
    return [atCapSeconds ? html('span', { title: 'Its cap has lately held it back' }, `${tenant} (capped)`) : tenant, rounded(weight), bar(stretch(short ? 'floor' : 'small', got / scale), due ? html('div', { class: 'tick', style: { left: percent(due / scale) } }) : ''),
      bytes(got), bytes(due), due ? html('b', { class: short ? 'warn' : 'good' }, `${rounded(ratio)}×`) : '–',
      coflowSeconds ? html('span', { title: `Its coflows took ${duration(coflowSeconds)}, and waited for the network for ${duration(waitedSeconds)}` }, `${Math.round(100 * waitedSeconds / coflowSeconds)}%`) : '–'];
  }));
}
