// The pages of one lineage ID and of one committee epoch. The server selects a bounded part of the graph, and Cytoscape.js draws it.

import {
  createBadge, createCard, createCommitteeLink, createElement, createLegend, createLoader, createNote, createPager, createPlaceholder, createSignerLink, createTable,
  formatCount, formatList, formatQuantity, formatRoute, formatState, getSeverity, renderIfChanged, updateParameters,
} from './dom.js';
import { formatSeal } from './tables.js';
import cytoscape from './third_party/cytoscape-3.35.1.mjs';
import dagreLayout from './third_party/cytoscape-dagre-4.1.0.mjs';

cytoscape.use(dagreLayout);

const [MAX_LABEL_LENGTH, MIN_OMITTED_PREFIX_LENGTH] = [36, 8];
const [FONT_SIZE, PADDING, MAX_FIT_ZOOM, ZOOM_STEP] = [13, 24, 1.1, 1.3];
const [MIN_HEIGHT, MAX_HEIGHT] = [320, 1100];

const getStyleValue = (name) => getComputedStyle(document.body).getPropertyValue(name).trim();

function buildStyle() {
  const [text, muted, accent, surface] = ['--text', '--muted', '--accent', '--surface'].map(getStyleValue);
  return [
    {
      selector: 'node',
      style: {
        label: 'data(label)', width: 'data(width)', height: 28, shape: 'round-rectangle', 'corner-radius': 14, color: text, 'text-valign': 'center',
        'font-size': FONT_SIZE, 'font-family': getStyleValue('font-family'), 'border-width': 1.2, 'border-color': muted, 'background-color': getStyleValue('--neutral-fill'),
      },
    },
    { selector: '.ancestor', style: { shape: 'rectangle' } },
    { selector: '.committee', style: { shape: 'cut-rectangle', 'corner-radius': 12, height: 34, 'font-weight': 600 } },
    ...['good', 'warning', 'critical'].map((severity) => ({
      selector: `.${severity}`, style: { 'border-color': getStyleValue(`--${severity}`), 'background-color': getStyleValue(`--${severity}-fill`) },
    })),
    { selector: '.focus', style: { 'outline-width': 2.5, 'outline-offset': 4, 'outline-color': accent, 'font-weight': 600 } },
    {
      selector: 'edge',
      style: {
        width: 1.2, 'curve-style': 'unbundled-bezier', 'line-color': getStyleValue('--edge'),
        'target-arrow-color': getStyleValue('--edge'), 'target-arrow-shape': 'triangle', 'arrow-scale': 0.7,
      },
    },
    {
      selector: 'edge[label]',
      style: {
        label: 'data(label)', 'line-style': 'dashed', 'font-size': 11, 'font-family': getStyleValue('font-family'), color: muted,
        'text-background-color': surface, 'text-background-opacity': 1, 'text-background-padding': 3,
      },
    },
    { selector: 'edge.highlighted', style: { width: 2, 'line-color': accent, 'target-arrow-color': accent, 'z-index': 1 } },
  ];
}

/** Returns the longest prefix of all names that ends in a slash. */
function findCommonPrefix(names) {
  let prefix = names[0].replace(/[^/]*$/, '');
  while (!names.every((name) => name.startsWith(prefix))) prefix = prefix.replace(/[^/]*\/$/, '');
  return prefix;
}

function buildElements({ vertices, edges }) {
  const context = document.createElement('canvas').getContext('2d');
  context.font = `600 ${FONT_SIZE}px ${getStyleValue('font-family')}`;
  const prefixLength = findCommonPrefix(vertices.map((vertex) => vertex.id)).length;
  const shortenName = (fullName) => {
    const name = prefixLength >= MIN_OMITTED_PREFIX_LENGTH ? `…/${fullName.slice(prefixLength)}` : fullName;
    return name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH / 2)}…${name.slice(1 - MAX_LABEL_LENGTH / 2)}` : name;
  };
  // Indexes serve as IDs, because the libraries keep IDs in plain objects, where a name such as __proto__ is special.
  const ids = new Map(vertices.map((vertex, index) => [vertex.id, `v${index}`]));
  return [
    ...vertices.map(({ id, kind, status, isFocus, committee, epoch }) => {
      const label = committee ? `${shortenName(committee)} · epoch ${epoch}` : shortenName(id);
      const severity = kind === 'ancestor' && status === 'active' ? 'neutral' : getSeverity(status);
      return {
        classes: [kind, severity, ...(isFocus ? ['focus'] : [])],
        data: {
          id: ids.get(id), label, width: context.measureText(label).width + 28, tooltip: `${committee ?? id}: ${kind}, ${formatState(status)}`,
          route: committee ? formatRoute('committee', { name: committee, epoch }) : formatRoute('signer', { id }),
        },
      };
    }),
    ...edges.map(({ source, target, omittedCount }) => ({
      data: { source: ids.get(source), target: ids.get(target), ...(omittedCount > 0 && { label: `via ${formatCount(omittedCount)} more` }) },
    })),
  ];
}

/** Makes an edge between adjacent columns leave its source and reach its target horizontally. Others keep the layout's route around the nodes. */
function curveEdge(edge) {
  const [source, target] = [edge.source(), edge.target()];
  const deltaX = target.position('x') - target.width() / 2 - (source.position('x') + source.width() / 2);
  const deltaY = target.position('y') - source.position('y');
  if (deltaX <= 0 || edge.scratch('controlPointWeights').length > 1) {
    edge.style({ 'control-point-weights': edge.scratch('controlPointWeights'), 'control-point-distances': edge.scratch('controlPointDistances') });
    return;
  }
  // The first control point is a third of deltaX to the right of the start, in coordinates along and across the straight line.
  const length = Math.hypot(deltaX, deltaY);
  const [weight, distance] = [deltaX ** 2 / 3 / length ** 2, (-deltaX * deltaY) / 3 / length];
  edge.style({
    'edge-distances': 'endpoints', 'source-endpoint': '50% 0', 'target-endpoint': '-50% 0',
    'control-point-weights': [weight, 1 - weight], 'control-point-distances': [distance, -distance],
  });
}

function createGraphCard() {
  const [canvas, footer] = [createElement('div', { id: 'graph', role: 'img', 'aria-label': 'Lineage graph' }), createElement('div', { class: 'graph-footer' })];
  let graph;
  let drawn;
  const fitGraph = () => {
    graph.fit(undefined, PADDING);
    graph.zoom(Math.min(graph.zoom(), MAX_FIT_ZOOM)).center();
  };
  const zoomGraph = (factor) => graph.zoom({ level: graph.zoom() * factor, renderedPosition: { x: graph.width() / 2, y: graph.height() / 2 } });
  const drawGraph = (drawing) => {
    if (drawn === JSON.stringify(drawing)) return;
    drawn = JSON.stringify(drawing);
    graph?.destroy();
    graph = cytoscape({
      container: canvas, elements: buildElements(drawing), style: buildStyle(), layout: { name: 'preset' },
      autoungrabify: true, autounselectify: true, userZoomingEnabled: false, // The wheel scrolls the page.
    });
    graph.layout({ name: 'dagre', rankDir: 'LR', nodeSep: 10, edgeSep: 16, rankSep: 100, useDagreEdgeControlPoints: true, fit: false }).run();
    graph.batch(() => graph.edges().forEach(curveEdge));
    const bounds = graph.nodes().boundingBox();
    const zoom = Math.min((canvas.clientWidth - 2 * PADDING) / bounds.w, MAX_FIT_ZOOM);
    canvas.style.height = `${Math.min(Math.max(bounds.h * zoom + 2 * PADDING, MIN_HEIGHT), MAX_HEIGHT)}px`;
    graph.resize();
    fitGraph();
    graph.on('resize', fitGraph);
    graph.on('tap', 'node', ({ target }) => { location.hash = target.data('route'); });
    graph.on('mouseover mouseout', 'node', ({ target, type }) => {
      const isOver = type === 'mouseover';
      target.predecessors('edge').union(target.successors('edge')).toggleClass('highlighted', isOver);
      canvas.title = isOver ? target.data('tooltip') : '';
      canvas.classList.toggle('clickable', isOver);
    });
  };
  const controls = createElement('span', { class: 'controls' },
    createLegend([['shape ancestor', 'ancestor'], ['shape signer', 'signer'], ['shape committee', 'committee'], ['good', 'active'], ['warning', 'shared lineage or pending'], ['critical', 'excluded or disabled']]),
    createElement('button', { 'aria-label': 'Zoom out', click: () => zoomGraph(1 / ZOOM_STEP) }, '−'),
    createElement('button', { 'aria-label': 'Zoom in', click: () => zoomGraph(ZOOM_STEP) }, '+'),
    createElement('button', { click: fitGraph }, 'Fit'));
  return { element: createCard('Lineage', controls, canvas, footer), footer, drawGraph, dispose: () => graph?.destroy() };
}

/** Returns a page for api/PATH. describeReport returns the elements of its heading, the graph's footer and the details. */
function createGraphPage(path, parameters, describeReport) {
  const [heading, details, card] = [createElement('div', { id: 'heading' }, createPlaceholder('Loading…')), createElement('div', { id: 'details' }), createGraphCard()];
  const element = createElement('div', { class: 'stack' }, heading, card.element, details);
  card.element.hidden = true;
  const selectOffset = (name) => (offset) => {
    updateParameters(parameters, { [name]: offset });
    load();
  };
  const load = createLoader(path, () => parameters, (report) => {
    if (!element.isConnected) return;
    const parts = describeReport(report, selectOffset);
    for (const [index, container] of [heading, card.footer, details].entries()) renderIfChanged(container, report, () => parts[index]);
    card.element.hidden = details.hidden = false;
    card.drawGraph(report.drawing);
  }, (error) => {
    card.element.hidden = details.hidden = true;
    renderIfChanged(heading, error.message, createPlaceholder);
  });
  return { element, refresh: (summary) => load(summary.registryVersion), dispose: card.dispose };
}

/** Each fact is a label and a value. Those without a value are omitted. */
const createHeading = (title, state, facts) => [
  createElement('h1', {}, title, createBadge(state)),
  createElement('dl', {}, facts.filter(([, value]) => value || value === 0).map(([label, value]) =>
    createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value)))),
];

function describeSigner({ focus, parents, signers, epochs, ancestorCount, proofCount, undrawnEpochCount, endangeredEpochCount }, selectOffset) {
  const parentLinks = parents.rows.map((id, index) => [index > 0 && ', ', createSignerLink(id)]);
  const isEndangered = (epoch) => epoch.state === 'active' && epoch.attainableWeightIfRevoked < epoch.threshold;
  return [
    createHeading(focus.id, focus.status, [
      ['Public key', focus.publicKey && createElement('code', {}, focus.publicKey)],
      ['Revoked ancestor', focus.revokedId && focus.revokedId !== focus.id && createSignerLink(focus.revokedId)],
      ['Parents', parents.total === 0 ? 'none' : [parentLinks, parents.total > parents.rows.length && ` and ${formatCount(parents.total - parents.rows.length)} more`]],
      ['Ancestors', formatCount(ancestorCount)],
      ['Descendant signers', formatCount(signers.total - (focus.publicKey ? 1 : 0))],
      ['Proofs of equivocation', proofCount === 0 ? 'none' : createElement('a', { href: formatRoute('evidence', focus.childCount > 0 ? {} : { filter: focus.id }) }, formatCount(proofCount))],
      ['A revocation would disable', !focus.revokedId && formatQuantity(endangeredEpochCount, 'epoch')],
    ]),
    [
      createNote('Select a node to follow it; drag to pan.', undrawnEpochCount > 0 && ` These signers are in ${formatQuantity(undrawnEpochCount, 'more epoch')}, listed below.`),
      createPager(signers, 'signer', selectOffset('signerOffset')),
    ],
    createCard(['Committee epochs', createElement('span', { class: 'count' }, formatCount(epochs.total))], null,
      epochs.total === 0 ? createPlaceholder('No unpruned epoch has one of these signers.') : createTable([
        ['Committee', createCommitteeLink],
        ['Epoch', (epoch) => epoch.epoch, 'number'],
        ['State', (epoch) => createBadge(epoch.state)],
        ['Attainable weight', (epoch) => epoch.attainableWeight, 'number'],
        ['If revoked', (epoch) => createElement('span', { class: isEndangered(epoch) && 'badge critical' }, epoch.attainableWeightIfRevoked), 'number'],
        ['Threshold', (epoch) => epoch.threshold, 'number'],
        ['Members from this lineage', (epoch) => formatList(epoch.members.map((member) => member.id), 3), 'wrapped'],
      ], epochs.rows),
      createPager(epochs, 'epoch', selectOffset('epochOffset'))),
  ];
}

function describeCommittee({ committee }) {
  return [
    createHeading(committee.committee, committee.state, [
      ['Epoch', committee.epoch],
      ['Threshold', `${committee.threshold} of ${committee.members.length}`],
      ['Attainable weight', committee.attainableWeight],
      ['Seal', formatSeal(committee)],
      ['Groups', formatList(committee.groups ?? [], 12)],
    ]),
    createNote('Members that share an ancestor count once. Select a node to follow it; drag to pan.'),
    createCard('Members', null, createTable([
      ['Signer', (member) => createSignerLink(member.id)],
      ['If all sign', (member) => createBadge(member.status)],
      ['Shared ancestor', (member) => member.sharedAncestor && createSignerLink(member.sharedAncestor)],
      ['Public key', (member) => createElement('code', {}, member.publicKey)],
    ], committee.members)),
  ];
}

export const createSignerPage = (parameters) => createGraphPage('signer', parameters, describeSigner);
export const createCommitteePage = (parameters) => createGraphPage('committee', parameters, describeCommittee);
