import { $, bar, bytes, delivered, duration, hostLink, html, lifetime, link, rounded, speed, stretch, table, tile, whole, word } from './draw.js';

const card = (title, ...content) => html('section', { class: 'card' }, html('h2', {}, title), content);

export function drawCoflow({ coflow: c, limit, verdict, findings = [], placement, mbps, deliveredBytes, ahead = [], ports = [] }) {
  const seal = c.tunnels ? `sealed, with ${Number(c.flows) ? `${whole(c.flows)} flows and ` : ''}its connections` : `flows in its seal: ${whole(c.flows)}`;
  const figures = [
    tile('State', word(c.state), `${duration(lifetime(c))} ${c.endedAt ? 'from start to end' : 'so far'}`),
    tile('Delivered', delivered(c, deliveredBytes), c.serviceInDoubt ?? (c.inferred ? 'inferred from unclaimed connections' : c.sealed ? seal : 'not sealed')),
  ];
  const cards = [];
  if (findings.length) cards.push(card(placement ? 'Why' : 'Where its time went', html('dl', {}, findings.flatMap(f => [html('dt', {}, f.topic), html('dd', {}, f.text)]))));
  if (placement) {
    figures.push(
      tile('Limit', word(limit), `now at ${speed(mbps)}`),
      tile('Queue', whole(placement.queue), `of 0 to ${whole(placement.lowestQueue)}, by a score of ${bytes(placement.scoreBytes)}`),
      tile('Width', placement.wide ? 'wide' : 'narrow', `${whole(placement.ports)} ports, a factor of ${rounded(placement.widthFactor)}`));
    cards.push(
      card(['Its ports', html('span', { class: 'legend' }, html('i', { class: 'dot small' }), 'this coflow', html('i', { class: 'dot large' }), 'others')],
        html('div', { class: 'scroll' }, table(['Port', '', 'Rate', 'Flows', 'Backlogged', 'Stalled'], ports.map(p => [
          hostLink(p.host, `${p.host} ${p.side}`), bar(stretch('large', (p.loadMbps ?? 0) / p.capacityMbps), stretch('small', (p.mbps ?? 0) / p.capacityMbps)),
          speed(p.mbps), whole(p.openFlows), whole(p.backloggedFlows), whole(p.stalledFlows)])))));
  }
  if (ahead.length) {
    cards.push(card('Ahead of it', table(['Coflow', 'Tenant', 'Queue', 'Delivered'], ahead.map(a => [link(a), a.tenant, whole(a.queue), bytes(a.deliveredBytes)]))));
  }
  $('coflow').replaceChildren(
    html('section', { class: 'card whole' },
      html('h1', {}, c.name ?? 'Unnamed', ' ', html('small', {}, `coflow ${c.id} of ${c.tenant}`)), html('p', { class: 'verdict' }, verdict)),
    html('div', { class: 'tiles whole' }, figures), ...cards);
}
