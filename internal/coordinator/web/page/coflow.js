import { $, bar, bytes, card, delivered, duration, findingList, hostLink, html, lifetime, link, rounded, speed, stateWord, stretch, table, tile, when, whole, word } from './draw.js';
import { aheadCard } from './waits.js';

export function drawCoflow({ coflow: c, limit, verdict, findings = [], placement, mbps, deliveredBytes, ahead = [], ports = [], record }) {
  const seal = c.tunnels ? `sealed, with ${Number(c.flows) ? `${whole(c.flows)} flows and ` : ''}its connections` : `flows in its seal: ${whole(c.flows)}`;
  const figures = [
    tile('State', stateWord(c), `${duration(lifetime(c))} ${c.endedAt ? `from ${when(c.registeredAt)}` : 'so far'}`),
    tile('Delivered', delivered(c, deliveredBytes), c.serviceInDoubt ?? (c.inferred ? 'inferred from unclaimed connections' : c.sealed ? seal : c.endedAt ? '' : 'not sealed')),
  ];
  const cards = [];
  if (findings.length) cards.push(card(placement ? 'Why' : 'Where its time went', findingList(findings)));
  if (record) {
    figures.push(tile('Waited for the network', duration(record.spent.waitedSeconds), record.worstHost ? ['longest at ', hostLink(record.worstHost, `${record.worstHost} ${record.worstSide}`)] : ''));
    cards.push(aheadCard(record.spent));
  }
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
