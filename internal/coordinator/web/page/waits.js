// Who has waited for the network, and behind whom, from the records of ended coflows. The overview has the last hour. The page of
// queries takes any time and application, and its filters live in the address.

import { $, bar, bytes, card, duration, findingList, html, link, name, note, stateOf, stretch, table, tile, when, whole } from './draw.js';

const filters = $('choice');
const addressOf = values => `#${new URLSearchParams(Object.entries(values).filter(([key, value]) => value || key === 'queries'))}`;
const chosen = () => Object.fromEntries(new FormData(filters));

filters.addEventListener('submit', event => event.preventDefault());
filters.addEventListener('change', () => { location.hash = addressOf(chosen()); });

const moment = text => text && !isNaN(new Date(text)) ? new Date(text).toISOString() : undefined;
export const lastHour = () => ({ filter: { since: new Date(Date.now() - 3600e3).toISOString() } });
export const filterOf = address => ({
  application: address.get('queries'), tenant: address.get('tenant'), since: moment(address.get('since')), until: moment(address.get('until')),
});

const atLeast = (isBound, text) => (isBound ? '≥ ' : '') + text;
const waited = s => atLeast(s.timesAreLowerBound, duration(s.waitedSeconds));
// A tenant that was ahead for under a tenth of a wait is not its cause. The verdicts draw the same line.
const behind = ({ ahead: [first] = [], waitedSeconds }) => first?.seconds >= waitedSeconds / 10 ? `${first.tenant ?? 'others'} ${Math.round(100 * first.seconds / waitedSeconds)}%` : '–';

// All bars of a table have one scale.
function groupTable(heads, groups, title) {
  const most = Math.max(...groups.map(g => g.spent.waitedSeconds ?? 0)) || 1;
  return table([...heads, '', 'Waited', 'Of', 'Behind'], groups.map(g => [
    ...[title(g), g.tenant ?? '–'].slice(0, heads.length), bar(stretch('small', (g.spent.waitedSeconds ?? 0) / most)), waited(g.spent),
    html('span', { title: `${whole(g.spent.coflows)} coflows, with ${bytes(g.spent.bytes)}` }, duration(g.spent.seconds)), behind(g.spent)]));
}

const tenantTable = (groups, rest) => groupTable(['Tenant'], groups, g => html('a', { href: addressOf({ ...rest, tenant: g.tenant }) }, name(g.tenant ?? 'unknown')));
const queryTable = (groups, rest) => groupTable(['Query', 'Tenant'], groups, g => g.query && g.query !== '(others)'
  ? html('a', { href: addressOf({ ...rest, queries: g.query, tenant: g.tenant }) }, name(g.query)) : name('others'));

export function aheadCard({ ahead = [], waitedSeconds }) {
  return ahead.length ? card(['Who was ahead', html('small', {}, `of a wait of ${duration(waitedSeconds)}`)],
    table(['Tenant', '', 'Time'], ahead.map(a => [name(a.tenant ?? 'others'), bar(stretch('small', a.seconds / waitedSeconds)), duration(a.seconds)]))) : '';
}

function recordTable(records) {
  return table(['Coflow', 'Tenant', 'State', 'Began', 'Delivered', 'Time', 'Waited', 'Behind'], records.map(r => [
    r.id ? link(r) : name(r.name ?? 'unnamed'), r.tenant ?? '–', r.id ? stateOf(r) : `${whole(r.spent.coflows)} summed`, when(r.beganAt),
    atLeast(r.spent.bytesAreLowerBound, bytes(r.spent.bytes)), duration(r.spent.seconds), waited(r.spent), behind(r.spent)]));
}

export function drawWaits({ tenants = [], queries = [], mayLack = '' }) {
  const none = () => note('No coflow has ended in the last hour.');
  $('waiting-tenants').replaceChildren(tenants.length ? tenantTable(tenants, { queries: '' }) : none());
  $('waiting-queries').replaceChildren(queries.length ? queryTable(queries, {}) : none());
  Object.assign($('may-lack'), { hidden: !mayLack, textContent: mayLack });
}

export function drawQueries([{ total, verdict, findings = [], tenants = [], queries = [], coflows = [], mayLack }, { records = [], next }], address) {
  for (const field of filters.elements) { // A redraw spares what is being typed, unless the address has changed that field.
    const value = address.get(field.name) ?? '';
    if (field !== document.activeElement || value !== field.dataset.drawn) field.value = value;
    field.dataset.drawn = value;
  }
  const wide = (title, ...content) => html('section', { class: 'card whole' }, html('h2', {}, title), content);
  const scroll = content => html('div', { class: 'scroll' }, content);
  $('sums').replaceChildren(
    html('section', { class: 'card whole' }, html('p', { class: 'verdict' }, verdict), mayLack ? html('p', { class: 'warn' }, mayLack) : ''),
    ...total.coflows ? [
      html('div', { class: 'tiles whole' }, tile('Waited for the network', waited(total), `of ${duration(total.seconds)}`),
        tile('Most behind', behind(total), 'of that wait'), tile('Delivered', atLeast(total.bytesAreLowerBound, bytes(total.bytes)), `in ${whole(total.coflows)} coflows`)),
      card('Where the time went', findingList(findings)), aheadCard(total),
      tenants.length > 1 ? card('Tenants', scroll(tenantTable(tenants, chosen()))) : '',
      queries.length > 1 ? card('Queries', scroll(queryTable(queries, chosen()))) : '',
      coflows.length && total.coflows > coflows.length ? wide('Longest waits', recordTable(coflows)) : '',
      wide('Newest', recordTable(records), html('p', { class: 'pages' },
        address.has('page') ? html('a', { href: addressOf(chosen()) }, 'Newest') : '', next ? html('a', { href: addressOf({ ...chosen(), page: next }) }, 'Older') : '')),
    ] : []);
}
