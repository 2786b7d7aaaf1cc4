// Signs in, picks the page from the address, and keeps it up to date. The API leaves out every field that is zero.

import { $ } from './draw.js';
import { drawOverview } from './overview.js';
import { drawCoflow } from './coflow.js';
import { drawCoflows, searchOf } from './coflows.js';
import { drawHistory } from './history.js';
import { drawHost } from './host.js';
import { drawQueries, drawWaits, filterOf, lastHour } from './waits.js';

// The address names a page by one of these keys, or else it is the overview. A period is in milliseconds.
const pages = {
  coflow: { ask: (call, address) => call('Explain', { id: address.get('coflow') }), draw: drawCoflow, period: 1000 },
  coflows: { ask: (call, address) => call('Search', searchOf(address)), draw: drawCoflows, period: 3000 },
  queries: {
    ask: (call, address) => Promise.all([
      call('SumRecords', { filter: filterOf(address) }), call('ListRecords', { filter: filterOf(address), page: address.get('page'), limit: 50 })]),
    draw: drawQueries, period: 10000,
  },
  host: { ask: (call, address) => call('GetHost', { name: address.get('host') }), draw: drawHost, period: 1000 },
  history: { ask: call => call('GetHistory', {}), draw: drawHistory, period: 5000 },
  overview: { ask: call => call('GetOverview', {}), draw: drawOverview, period: 1000 },
};
// The overview's waits cost the leader more than the rest of it, and must not hold that up.
const waitsPeriod = 5000;
const patience = 8000;
let polling = new AbortController();

async function call(method, request, signal) {
  const answer = await fetch(`shufflefair.v1.InsightService/${method}`, {
    method: 'POST',
    headers: { 'Content-Type': 'application/json', Authorization: `Bearer ${sessionStorage.token}` },
    body: JSON.stringify(request),
    signal: AbortSignal.any([signal, AbortSignal.timeout(patience)]),
  });
  const body = await answer.json();
  if (!answer.ok) throw Object.assign(new Error(body.message), { code: body.code });
  return body;
}

function show(page, trouble = '') {
  for (const id of ['signin', ...Object.keys(pages)]) $(id).hidden = id !== page;
  for (const tab of $('tabs').children) tab.ariaCurrent = tab.textContent.toLowerCase() === page ? 'page' : null;
  $('tabs').hidden = $('find').hidden = $('leave').hidden = page === 'signin';
  $('health').hidden = page !== 'overview';
  complain(trouble);
}

function complain(trouble) {
  $('trouble').hidden = !trouble;
  $('trouble').textContent = trouble;
  document.body.classList.toggle('stale', Boolean(trouble));
}

function signOut(why) {
  polling.abort();
  delete sessionStorage.token;
  for (const id of ['cluster', 'figures', 'shares', 'largest', 'slowdowns', 'coflow', 'host', 'history', 'found', 'sums', 'waiting-tenants', 'waiting-queries']) $(id).replaceChildren();
  $('filters').elements.tenant.replaceChildren();
  show('signin', why);
}

// refresh reports whether there is any point in asking again.
async function refresh(name, address, signal) {
  try {
    const { ask, draw } = pages[name];
    const answer = await ask((method, request) => call(method, request, signal), address);
    show(name);
    draw(answer, address);
    return answer.limit !== 'LIMIT_NONE';
  } catch (error) {
    if (signal.aborted) return false;
    if (error.code === 'unauthenticated') signOut(error.message);
    else if (['not_found', 'invalid_argument', 'permission_denied'].includes(error.code)) {
      $('sums').replaceChildren();
      show(name === 'queries' ? name : '', error.message); // Its filters stay, to be mended.
    } else {
      $('health').hidden = true;
      complain(`The cluster does not answer, so this page is out of date: ${error.message}`);
      return true;
    }
    return false;
  }
}

async function followWaits(signal) {
  while (!signal.aborted) {
    try {
      if (!document.hidden) drawWaits(await call('SumRecords', lastHour(), signal));
    } catch (error) {
      if (!signal.aborted) Object.assign($('may-lack'), { hidden: false, textContent: `The waits are out of date: ${error.message}` });
    }
    await new Promise(wake => setTimeout(wake, waitsPeriod));
  }
}

async function follow() {
  polling.abort();
  const { signal } = polling = new AbortController();
  const address = new URLSearchParams(location.hash.slice(1));
  if (address.has('key')) {
    sessionStorage.token = address.get('key');
    history.replaceState(null, '', location.pathname);
  }
  if (!sessionStorage.token) return show('signin');
  const name = Object.keys(pages).find(key => address.has(key)) ?? 'overview';
  if (name === 'overview') followWaits(signal);
  while (!signal.aborted && (document.hidden || await refresh(name, address, signal))) {
    await new Promise(wake => setTimeout(wake, pages[name].period));
  }
}

function onSubmit(form, take) {
  form.addEventListener('submit', event => {
    event.preventDefault();
    take(form.elements[0].value.trim());
    form.reset();
  });
}

onSubmit($('signin'), token => { sessionStorage.token = token; follow(); });
onSubmit($('find'), text => { location.hash = /^\d+$/.test(text) ? `coflow=${text}` : `coflows=${encodeURIComponent(text)}`; });
$('leave').addEventListener('click', () => signOut());
addEventListener('hashchange', follow);
follow();
