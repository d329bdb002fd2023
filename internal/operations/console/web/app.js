// Routes between the pages, and polls the console.
//
// A page is { element, refresh(summary), dispose() }. refresh runs after every poll.

import { createElement, fetchJSON, formatTime, renderIfChanged } from './dom.js';
import { createCommitteePage, createSignerPage } from './graph.js';
import { createMeshPage } from './mesh.js';
import { createCommitteesPage, createEvidencePage, createLineagePage } from './tables.js';

const POLL_INTERVAL_MS = 2000;
const INITIAL_POLL_INTERVAL_MS = 300;

const ROUTES = new Map([
  ['mesh', { createPage: createMeshPage, tab: 'mesh' }],
  ['committees', { createPage: createCommitteesPage, tab: 'committees' }],
  ['committee', { createPage: createCommitteePage, tab: 'committees' }],
  ['evidence', { createPage: createEvidencePage, tab: 'evidence' }],
  ['lineage', { createPage: createLineagePage, tab: 'lineage' }],
  ['signer', { createPage: createSignerPage, tab: 'lineage' }],
]);

let currentPage;
let summary;

function showRoute() {
  const [name, query] = location.hash.slice(2).split('?');
  const route = ROUTES.get(name) ?? ROUTES.get('mesh');
  for (const link of document.querySelectorAll('nav a')) link.ariaCurrent = link.hash === `#/${route.tab}` ? 'page' : null;
  currentPage?.dispose?.();
  currentPage = route.createPage(Object.fromEntries(new URLSearchParams(query)));
  document.querySelector('main').replaceChildren(currentPage.element);
  scrollTo(0, 0);
  if (summary) currentPage.refresh(summary);
}

function describeStaleRegistry({ hasData, updatedAt, error }) {
  const cause = error ?? 'group 0 has not answered yet';
  if (!hasData) return `Committees, evidence and lineage are unavailable: ${cause}.`;
  if (!updatedAt) return `Committees, evidence and lineage are from one node's log, and may lack the latest changes: ${cause}.`;
  return `Committees, evidence and lineage are as of ${formatTime(updatedAt)}: ${cause}.`;
}

function listWarnings(pollError) {
  if (pollError) {
    const age = summary?.status.hasData ? ` This page shows data from ${formatTime(summary.status.updatedAt)} or earlier.` : '';
    return [(pollError.status === 403 ? 'The console has restarted. Open the new URL that it printed.' : 'The console does not answer.') + age];
  }
  return [
    summary.status.isStale && `Node states and rates are as of ${formatTime(summary.status.updatedAt)}: a survey of the nodes has not finished.`,
    summary.registry.isStale && describeStaleRegistry(summary.registry),
  ].filter(Boolean);
}

function renderHeader(pollError) {
  const warnings = listWarnings(pollError);
  renderIfChanged(document.getElementById('banners'), warnings, () =>
    warnings.map((warning) => createElement('p', {}, createElement('strong', {}, 'Stale data. '), warning)));
  const indicator = document.getElementById('freshness');
  indicator.className = warnings.length > 0 ? 'warning' : summary.status.hasData ? 'good' : 'neutral';
  indicator.textContent = pollError ? 'Disconnected' : summary.status.hasData ? `Updated ${formatTime(summary.status.updatedAt)}` : 'Asking the nodes…';
  if (summary?.mesh) {
    document.getElementById('mesh-name').textContent = summary.mesh;
    document.title = `${summary.mesh} · qcmesh console`;
  }
}

async function pollConsole() {
  let pollError;
  try {
    summary = await fetchJSON('summary');
  } catch (error) {
    pollError = error;
  }
  try {
    renderHeader(pollError);
    if (!pollError) await currentPage.refresh(summary);
  } finally {
    const isLoading = !pollError && !summary.registry.hasData && !summary.registry.error;
    setTimeout(pollConsole, isLoading ? INITIAL_POLL_INTERVAL_MS : POLL_INTERVAL_MS);
  }
}

addEventListener('hashchange', showRoute);
showRoute();
pollConsole();
