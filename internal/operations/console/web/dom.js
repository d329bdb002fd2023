// Elements, formats and requests that all pages share. Strings become text nodes, never HTML.

const REQUEST_TIMEOUT_MS = 10000;
const MAX_UNDATED_AGE_MS = 6 * 3600 * 1000;

/** Fetches api/PATH. An error has the HTTP status, unless the console did not answer. */
export async function fetchJSON(path, parameters = {}) {
  const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw Object.assign(new Error((await response.text()).trim()), { status: response.status });
  return response.json();
}

const listNodes = (children) => children.flat(Infinity).filter((child) => child !== false && child != null);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name, value);
    else if (value !== false && value != null) element.setAttribute(name, value);
  }
  element.append(...listNodes(children));
  return element;
}

/** Creates an element. An attribute whose value is a function is an event listener. */
export const createElement = (tag, attributes = {}, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createSVGElement = (tag, attributes = {}, ...children) =>
  fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

const renderedData = new WeakMap();

/** Replaces the children of container only if data has changed, which preserves the viewer's focus and text selection. */
export function renderIfChanged(container, data, render) {
  const encoded = JSON.stringify(data);
  if (renderedData.get(container) === encoded) return;
  renderedData.set(container, encoded);
  container.replaceChildren(...listNodes([render(data)]));
}

export const formatCount = (count) => count.toLocaleString('en-US');
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;
export const formatRate = (rate) => rate.toLocaleString('en-US', { maximumFractionDigits: rate < 10 ? 1 : 0 });
export const formatTime = (time) => new Date(time)[Date.now() - new Date(time) < MAX_UNDATED_AGE_MS ? 'toLocaleTimeString' : 'toLocaleString']('en-GB');
export const formatState = (state) => state.replaceAll('_', ' ');
export const formatRoute = (page, parameters = {}) => `#/${page}?${new URLSearchParams(parameters)}`.replace(/\?$/, '');

export function formatList(items, maxCount) {
  return items.slice(0, maxCount).join(', ') + (items.length > maxCount ? ` and ${formatCount(items.length - maxCount)} more` : '');
}

const STATES_BY_SEVERITY = {
  good: ['healthy', 'ready', 'active', 'counted', 'consistent'],
  warning: ['degraded', 'waiting', 'shared_lineage', 'evidence_pending', 'revocation_pending', 'pending', 'lagging', 'incomplete'],
  critical: ['unavailable', 'unreachable', 'disabled', 'quarantined', 'revoked', 'split-view'],
};

export const getSeverity = (state) => Object.keys(STATES_BY_SEVERITY).find((severity) => STATES_BY_SEVERITY[severity].includes(state)) ?? 'neutral';

export const createBadge = (state) => createElement('span', { class: `badge ${getSeverity(state)}` }, formatState(state));
export const createNote = (...children) => createElement('p', { class: 'note' }, children);
export const createPlaceholder = (text) => createElement('p', { class: 'placeholder' }, text);
export const createSignerLink = (id) => createElement('a', { href: formatRoute('signer', { id }) }, id);
export const createCommitteeLink = ({ committee, epoch }) => createElement('a', { href: formatRoute('committee', { name: committee, epoch }) }, committee);

export const createCard = (title, controls, ...children) =>
  createElement('section', { class: 'card' }, createElement('div', { class: 'card-header' }, createElement('h2', {}, title), controls), children);

/** Each entry is a class name and its label. */
export const createLegend = (entries) =>
  createElement('span', { class: 'legend' }, entries.map(([className, label]) => createElement('span', {}, createElement('i', { class: className }), label)));

/** Each column has a title, a function from a row to its cell, and optionally a class name. */
export function createTable(columns, rows) {
  return createElement('div', { class: 'table-container' }, createElement('table', { class: 'data' },
    createElement('thead', {}, createElement('tr', {}, columns.map(([title, , className]) => createElement('th', { class: className }, title)))),
    createElement('tbody', {}, rows.map((row) =>
      createElement('tr', {}, columns.map(([, getCell, className]) => createElement('td', { class: className }, getCell(row))))))));
}

/** Returns the controls of a page from the server, or nothing if there is only one. */
export function createPager({ rows, offset, limit, total }, noun, selectOffset) {
  const createButton = (label, target, isEnabled) => createElement('button', { disabled: !isEnabled, click: () => selectOffset(target) }, label);
  return total > rows.length && createElement('div', { class: 'pager' },
    createElement('span', {}, `${formatCount(offset + 1)}–${formatCount(offset + rows.length)} of ${formatQuantity(total, noun)}`),
    createButton('Previous', Math.max(offset - limit, 0), offset > 0),
    createButton('Next', offset + limit, offset + limit < total));
}

/** Saves changes in parameters and in the URL, without a new history entry. */
export function updateParameters(parameters, changes) {
  Object.assign(parameters, changes);
  const page = location.hash.slice(2).split('?')[0] || 'mesh';
  history.replaceState(null, '', formatRoute(page, Object.entries(parameters).filter(([, value]) => value)));
}

/**
 * Returns a function that fetches path and passes the response to render, or the server's error to renderError. That function takes the
 * version of the data, by default the last one. It does nothing if that version and the parameters are on display, and drops a superseded response.
 */
export function createLoader(path, getParameters, render, renderError) {
  let [requestCount, latestVersion, renderedKey] = [0];
  return async (version = latestVersion) => {
    latestVersion = version;
    const [requestNumber, key] = [++requestCount, JSON.stringify([version, getParameters()])];
    if (key === renderedKey) return;
    const { response, error } = await fetchJSON(path, getParameters()).then((response) => ({ response }), (error) => ({ error }));
    // A banner reports a console that is gone or has restarted, and the last data stays.
    if (requestNumber !== requestCount || (error && (!error.status || error.status === 403))) return;
    renderedKey = key;
    if (error) renderError(error);
    else render(response);
  };
}
