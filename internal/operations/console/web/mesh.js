// The first page: totals, problems, the map of sites and groups, rates and holds.

import { SERIES, createChart } from './chart.js';
import {
  createBadge, createCard, createElement, createLegend, createLoader, createNote, createPlaceholder, createTable,
  formatCount, formatList, formatQuantity, formatRate, formatRoute, getSeverity, renderIfChanged, updateParameters,
} from './dom.js';

const MAX_LISTED_COUNT = 8;
const BUSIEST_GROUP_COUNT = 5;
// These match the widths in console.css.
const [SITE_LABEL_WIDTH, MARK_WIDTH, GROUP_PADDING, MIN_GROUP_WIDTH] = [150, 12, 6, 30];
// A mesh with at most this many groups has room for its nodes' names.
const MAX_LABELED_GROUP_COUNT = 6;

const HOLD_ADVICE = {
  no_majority: 'Look for a partition, slow disks or a recovering owner.',
  unknown_committee: 'Register the epoch that the approvers sign for.',
  evidence_pending: 'A proof or a revocation waits for a group.',
  overloaded: 'Look for a flooding client, or add groups.',
};

const CONSISTENCY_TEXTS = { consistent: 'equal on all nodes', lagging: 'some nodes lag', incomplete: 'not all nodes answer', 'split-view': 'split view' };

const getNodeState = (node) => (node.revoked ? 'revoked' : node.error ? 'unreachable' : node.ready ? 'ready' : 'waiting');
const sumRates = (rates) => rates.accept + rates.refuse + rates.hold;
const formatGroups = (ids) => `${ids.length === 1 ? 'Group' : 'Groups'} ${formatList(ids, MAX_LISTED_COUNT)}`;
const listNodes = (status) => status.groups.flatMap((group) => group.nodes);

function listTiles({ status }, counts) {
  const countGroups = (health) => status.groups.filter((group) => group.health === health).length;
  const [degradedCount, unavailableCount] = [countGroups('degraded'), countGroups('unavailable')];
  const toleratedCount = Math.min(...status.groups.map((group) => group.toleratedFailureCount));
  const unknown = { value: '–', detail: 'registry not read' };
  return [
    {
      title: 'Groups deciding', value: formatCount(status.groups.length - unavailableCount), total: status.groups.length,
      detail: unavailableCount > 0 ? `${unavailableCount} unavailable, ${degradedCount} degraded` : degradedCount > 0 ? `${degradedCount} degraded` : 'all healthy',
      severity: unavailableCount > 0 ? 'critical' : degradedCount > 0 ? 'warning' : 'good',
    },
    {
      title: 'Nodes ready', value: formatCount(status.readyCount), total: status.nodeCount,
      detail: toleratedCount > 0 ? `tolerates ${formatQuantity(toleratedCount, 'more failure')}` : 'a group has no spare node', severity: toleratedCount > 0 ? 'neutral' : 'warning',
    },
    { title: 'Registry entries', value: formatCount(status.registrySize), detail: CONSISTENCY_TEXTS[status.registry], severity: getSeverity(status.registry) },
    {
      title: 'Committees', href: formatRoute('committees'), ...(counts ? {
        value: formatCount(counts.committeeCount), detail: formatQuantity(counts.disabledEpochCount, 'disabled epoch'), severity: counts.disabledEpochCount > 0 ? 'critical' : 'neutral',
      } : unknown),
    },
    {
      title: 'Signers', href: formatRoute('evidence'), ...(counts ? {
        value: formatCount(counts.signerCount), detail: `${formatCount(counts.proofCount)} equivocated, ${formatCount(counts.revokedSignerCount)} revoked`,
        severity: counts.proofCount > 0 ? 'critical' : 'neutral',
      } : unknown),
    },
  ];
}

const createTile = ({ title, value, total, detail, severity = 'neutral', href }) =>
  createElement(href ? 'a' : 'div', { class: 'card tile', href },
    createElement('span', { class: 'muted' }, title),
    createElement('strong', {}, value, total !== undefined && createElement('small', {}, ` / ${formatCount(total)}`)),
    createElement('span', { class: `detail ${severity}` }, detail));

/** Returns pairs of a severity and a sentence, most severe first. */
function listProblems(status) {
  const nodes = listNodes(status);
  const listGroupIDs = (matches) => status.groups.filter(matches).map((group) => group.id);
  const describeGroups = (severity, ids, text) => ids.length > 0 && [severity, `${formatGroups(ids)}: ${text}`];
  const describeNodes = (matches, text) => nodes.some(matches) && ['warning', `${formatList(nodes.filter(matches).map((node) => node.id), MAX_LISTED_COUNT)}: ${text}`];
  const lostSites = [...Map.groupBy(nodes, (node) => node.site)].filter(([site, members]) => site && members.every((node) => node.error)).map(([site]) => site);
  return [
    nodes.every((node) => node.error) && ['critical', `No node answers this console. ${nodes[0].id}: ${nodes[0].error}`],
    status.registry === 'split-view' && ['critical', 'Two nodes have different registry logs.'],
    status.addressBookError && ['critical', `Groups may be missing: ${status.addressBookError}.`],
    describeGroups('critical', listGroupIDs((group) => group.health === 'unavailable'), 'no ready majority answers, so requests there hold.'),
    ...status.groups.filter((group) => group.advice).slice(0, MAX_LISTED_COUNT).map((group) => ['critical', `Group ${group.id} waits for an operator: ${group.advice}.`]),
    ...lostSites.slice(0, MAX_LISTED_COUNT).map((site) => ['critical', `Site ${site}: no node answers.`]),
    describeGroups('warning', listGroupIDs((group) => group.health !== 'unavailable' && group.toleratedFailureCount === 0), 'one more failure can stop decisions.'),
    describeGroups('warning', status.awaitedGroups ?? [], 'a pending seal, revocation or proof waits for a confirmation.'),
    status.protocolMismatch && ['warning', `Version mismatch: ${status.protocolMismatch}.`],
    describeNodes((node) => node.error && !node.revoked && !lostSites.includes(node.site), 'no answer.'),
    describeNodes((node) => node.revoked, 'revoked key.'),
    describeNodes((node) => !node.error && !node.ready, 'not ready.'),
    describeNodes((node) => node.certificateFileError, 'unusable TLS files; repair them before a restart.'),
    describeNodes((node) => node.connectionRefusal, 'refused a client in the last five minutes.'),
  ].filter(Boolean);
}

/** Returns tables with a row per site and a column per group, each at most width pixels wide. */
function createMap({ groups, width }, selectGroup) {
  const hasLabels = groups.length <= MAX_LABELED_GROUP_COUNT;
  const maxCellSize = Math.max(...groups.flatMap((group) => [...Map.groupBy(group.nodes, (node) => node.site).values()].map((nodes) => nodes.length)));
  const maxColumnCount = Math.max(Math.floor((width - SITE_LABEL_WIDTH) / Math.max(maxCellSize * MARK_WIDTH + GROUP_PADDING, MIN_GROUP_WIDTH)), 1);
  const tableCount = hasLabels ? 1 : Math.ceil(groups.length / maxColumnCount);
  const createMark = (node) => createElement('i', { class: `${getSeverity(node.state)} ${node.state}`, title: `${node.id}: ${node.state}` }, hasLabels && node.id);
  const columnCount = Math.ceil(groups.length / tableCount);
  return [...Map.groupBy(groups, (_, index) => Math.floor(index / columnCount)).values()].map((columns) => {
    const sites = [...new Set(columns.flatMap((group) => group.nodes.map((node) => node.site)))].sort();
    const createCell = (tag, group, content) =>
      createElement(tag, { class: `${group.health}${group.isSelected ? ' selected' : ''}`, click: () => selectGroup(group.id) }, content);
    const createPadding = () => Array.from({ length: columnCount - columns.length }, () => createElement('th', { class: 'padding' }));
    return createElement('table', { class: hasLabels ? 'map labeled' : 'map' },
      createElement('tr', {}, createElement('th', { class: 'site muted' }, hasLabels ? 'Site' : 'Group'), columns.map((group) =>
        createCell('th', group, createElement('button', { title: `Group ${group.id}: ${group.health}` }, hasLabels ? `Group ${group.id}` : group.id))), createPadding()),
      sites.map((site) => createElement('tr', {}, createElement('th', { class: 'site', title: site }, site || 'no site'), columns.map((group) =>
        createCell('td', group, group.nodes.filter((node) => node.site === site).map(createMark))))));
  });
}

function createGroupDetails(group) {
  const formatBytes = (byteCount) => `${(byteCount / 2 ** 30).toFixed(1)} GiB`;
  return [
    createElement('h3', {}, `Group ${group.id}`, createBadge(group.health),
      createElement('span', { class: 'muted' }, `${group.readyCount} of ${group.nodes.length} ready`,
        group.health !== 'unavailable' && `; tolerates ${formatQuantity(group.toleratedFailureCount, 'more failure')}`)),
    createTable([
      ['Node', (node) => node.id],
      ['State', (node) => createBadge(getNodeState(node))],
      ['Site', (node) => node.site],
      ['Endpoint', (node) => createElement('code', {}, node.endpoint)],
      ['Registry entries', (node) => !node.error && formatCount(node.registrySize), 'number'],
      ['Free disk', (node) => !node.error && formatBytes(node.freeDiskBytes), 'number'],
      ['Details', (node) => [node.error, !node.ready && node.waitingFor && `waits for ${node.waitingFor}`, node.certificateFileError, node.connectionRefusal].filter(Boolean).join('; '), 'wrapped'],
    ], group.nodes),
  ];
}

function createRateCard(kind, title, explanation) {
  const [legend, body] = [createElement('span', { id: `${kind}-rates` }), createElement('div')];
  const render = ({ history, total, updatedAt }) => {
    legend.replaceChildren(createLegend(SERIES.map(([name, severity]) => [severity, [`${name} `, createElement('strong', {}, total ? formatRate(total[kind][name]) : '–')]])));
    const samples = history.map((sample) => ({ time: Date.parse(sample.time), ...sample[kind] }));
    body.replaceChildren(createChart(samples, Date.parse(updatedAt), Math.max(body.clientWidth, 300), title));
  };
  return { element: createCard(title, legend, body, createNote(explanation)), render };
}

function createHolds({ holds, unavailableIDs }) {
  return [
    holds.length > 0 && createTable([
      ['Reason', (hold) => [createElement('code', { class: 'line' }, hold.reason), createElement('span', { class: 'muted' }, HOLD_ADVICE[hold.reason])], 'wrapped'],
      ['Votes/s', (hold) => formatRate(hold.votes), 'number'],
      ['Verdicts/s', (hold) => formatRate(hold.verdicts), 'number'],
      ['Groups', (hold) => formatList(hold.groups, 4)],
    ], holds),
    unavailableIDs.length > 0
      ? createNote(`${formatGroups(unavailableIDs)}: every request holds. Nodes do not see the holds of Go clients and gateways that reach too few owners.`)
      : holds.length === 0 && createPlaceholder('No node reports a hold.'),
  ];
}

function createBusiestGroups(groupRates) {
  const getLoad = ([, rates]) => sumRates(rates.votes) + sumRates(rates.verdicts);
  const busiest = Object.entries(groupRates).filter((entry) => getLoad(entry) > 0).sort((a, b) => getLoad(b) - getLoad(a)).slice(0, BUSIEST_GROUP_COUNT);
  return busiest.length === 0 ? createPlaceholder('No node reports a request.') : createTable([
    ['Group', ([id]) => id],
    ['Relative load', (entry) => createElement('progress', { max: getLoad(busiest[0]), value: getLoad(entry) }), 'wide'],
    ['Votes/s', ([, rates]) => formatRate(sumRates(rates.votes)), 'number'],
    ['Verdicts/s', ([, rates]) => formatRate(sumRates(rates.verdicts)), 'number'],
  ], busiest);
}

export function createMeshPage(parameters) {
  const [tiles, problems, map, details, holds, busiest, notes] = ['tiles', 'problems', 'map', 'group', 'holds', 'busiest', 'notes'].map((id) => createElement('div', { id }));
  const rateCards = [
    createRateCard('votes', 'Votes per second', 'For Go clients and gateways. A certificate gets up to one vote from each owner.'),
    createRateCard('verdicts', 'Verdicts per second', 'For callers that send gRPC or JSON to a node, which then decides.'),
  ];
  map.append(createPlaceholder('Asking the nodes…'));
  let mesh;
  let counts;
  const selectGroup = (id) => {
    updateParameters(parameters, { group: parameters.group === String(id) ? '' : String(id) });
    render();
    details.scrollIntoView({ block: 'nearest' });
  };
  const render = () => {
    const { status } = mesh;
    const selected = status.groups.find((group) => String(group.id) === parameters.group);
    const groups = status.groups.map((group) => ({
      id: group.id, health: group.health, isSelected: group === selected,
      nodes: group.nodes.map((node) => ({ id: node.id, site: node.site ?? '', state: getNodeState(node) })),
    }));
    renderIfChanged(tiles, listTiles(mesh, counts), (list) => list.map(createTile));
    renderIfChanged(problems, listProblems(status), (list) => list.length > 0 &&
      createElement('ul', { class: 'card' }, list.map(([severity, text]) => createElement('li', { class: severity }, text))));
    renderIfChanged(map, { groups, width: map.clientWidth }, (data) => createMap(data, selectGroup));
    renderIfChanged(details, selected ?? null, () => selected && createGroupDetails(selected));
    for (const card of rateCards) card.render(mesh);
    renderIfChanged(holds, { holds: mesh.holds, unavailableIDs: groups.filter((group) => group.health === 'unavailable').map((group) => group.id) }, createHolds);
    renderIfChanged(busiest, mesh.groupRates, createBusiestGroups);
    renderIfChanged(notes, status.notes ?? [], (list) => list.map((note) => createNote(`Note: ${note}.`)));
  };
  const load = createLoader('mesh', () => ({}), (response) => {
    mesh = response;
    render();
  }, () => {});
  const legend = createLegend([['good', 'ready'], ['warning waiting', 'not ready'], ['critical unreachable', 'no answer']]);
  return {
    element: createElement('div', { class: 'stack' }, tiles, problems, createCard('Sites and groups', legend, map, details),
      createElement('div', { class: 'columns' }, rateCards.map((card) => card.element), createCard('Holds', null, holds), createCard('Busiest groups', null, busiest)), notes),
    refresh(summary) {
      counts = summary.counts;
      return summary.status.hasData && load([summary.status.updatedAt, summary.registryVersion]);
    },
  };
}
