// The list of all coflows. Its filters live in the address, so a search can be shared and the back button undoes it.

import { $, delivered, duration, hostLink, html, lifetime, link, note, stateOf, table } from './draw.js';

const filters = $('filters');
const addressOf = values => `#${new URLSearchParams(Object.entries(values).filter(([name, value]) => value || name === 'coflows'))}`;
const chosen = () => Object.fromEntries(new FormData(filters));

filters.addEventListener('submit', event => event.preventDefault());
filters.addEventListener('input', () => location.replace(addressOf(chosen())));

export const searchOf = address => ({
  text: address.get('coflows'), tenant: address.get('tenant'), before: address.get('before'),
  state: address.get('state') && `STATE_${address.get('state').toUpperCase()}`,
});

export function drawCoflows({ coflows: registered = [], inferred = [], hosts = [], tenants = [], next }, address) {
  const coflows = [...registered, ...inferred];
  const menu = filters.elements.tenant;
  if ([...menu.options].slice(1).map(option => option.value).join() !== tenants.join()) {
    menu.replaceChildren(html('option', { value: '' }, 'All tenants'), ...tenants.map(name => html('option', {}, name)));
  }
  menu.hidden = tenants.length < 2;
  for (const field of filters.elements) {
    if (field !== document.activeElement) field.value = address.get(field.name) ?? '';
  }
  $('matches').hidden = !hosts.length;
  $('matches').replaceChildren('Hosts: ', ...hosts.flatMap(name => [hostLink(name), ' ']));
  $('found').replaceChildren(coflows.length ? table(['Coflow', 'ID', 'Tenant', 'State', 'Delivered', 'Time'],
    coflows.map(c => [link(c), c.id, c.tenant, stateOf(c), delivered(c), duration(lifetime(c))]))
    : note('No coflow matches. Those that ended over a few minutes ago are under Queries.'));
  $('pages').replaceChildren(
    address.has('before') ? html('a', { href: addressOf(chosen()) }, 'Newest') : '',
    next ? html('a', { href: addressOf({ ...chosen(), before: next }) }, 'Older') : '');
}
