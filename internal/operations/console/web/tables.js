// The pages that list committees, evidence and lineage IDs. The server filters and pages them.

import {
  createBadge, createCard, createCommitteeLink, createElement, createLoader, createNote, createPager, createPlaceholder, createSignerLink, createTable,
  formatCount, formatQuantity, formatState, getSeverity, renderIfChanged, updateParameters,
} from './dom.js';

/** Returns a card with a table of api/PATH. Its filter, state and offset are in parameters, under names that start with prefix. */
function createSearchCard(parameters, { title, path, noun, filterLabel, states, columns, emptyText, prefix = '' }) {
  const [count, results] = [createElement('span', { class: 'count' }), createElement('div', { id: path }, createPlaceholder('Loading…'))];
  const getQuery = () => Object.fromEntries(['filter', 'state', 'offset'].map((name) => [name, parameters[prefix + name] ?? '']));
  const setQuery = (name, value) => {
    updateParameters(parameters, { [`${prefix}offset`]: 0, [prefix + name]: value });
    load();
  };
  const selectOffset = (offset) => {
    setQuery('offset', offset);
    element.scrollIntoView({ block: 'start' });
  };
  const load = createLoader(path, getQuery, (page) => {
    const isFiltered = Boolean(getQuery().filter || getQuery().state);
    count.textContent = formatCount(page.total);
    renderIfChanged(results, [page, isFiltered], () => page.total === 0
      ? createPlaceholder(isFiltered ? 'Nothing matches the filter.' : emptyText)
      : [createTable(columns, page.rows), createPager(page, noun, selectOffset)]);
  }, (error) => renderIfChanged(results, error.message, createPlaceholder));
  const controls = createElement('span', { class: 'controls' },
    createElement('input', {
      type: 'search', name: path, placeholder: filterLabel, 'aria-label': filterLabel, spellcheck: 'false', autocomplete: 'off', value: getQuery().filter,
      input: (event) => setQuery('filter', event.target.value),
    }),
    states && createElement('select', { name: 'state', 'aria-label': states[0][1], change: (event) => setQuery('state', event.target.value) },
      states.map(([value, label]) => createElement('option', { value, selected: value === getQuery().state }, label))));
  const element = createCard([title, count], controls, results);
  return { element, refresh: (summary) => load(summary.registryVersion) };
}

const ALL_ROUNDS = '18446744073709551615';

export function formatSeal({ sealedThroughRound, pendingSealThroughRound }) {
  const formatRounds = (round) => (round === ALL_ROUNDS ? 'all rounds' : `through round ${round}`);
  return [sealedThroughRound && formatRounds(sealedThroughRound), pendingSealThroughRound && `pending: ${formatRounds(pendingSealThroughRound)}`].filter(Boolean).join('; ');
}

function createMemberMarks({ members }) {
  const excluded = Map.groupBy(members.filter((member) => member.status !== 'counted'), (member) => member.status);
  return [
    createElement('span', { class: 'marks' }, members.map(({ id, status }) => createElement('i', { class: getSeverity(status), title: `${id}: ${formatState(status)}` }))),
    createElement('span', { class: 'muted' }, [...excluded].map(([status, group]) => `${group.length} ${formatState(status)}`).join(', ')),
  ];
}

export function createCommitteesPage(parameters) {
  const note = createElement('div');
  const card = createSearchCard(parameters, {
    title: 'Committee epochs', path: 'committees', noun: 'epoch', filterLabel: 'Filter by committee or member', emptyText: 'No committee is registered.',
    states: [['', 'All states'], ['disabled', 'Disabled'], ['active', 'Active'], ['sealed', 'Sealed']],
    columns: [
      ['Committee', createCommitteeLink],
      ['Epoch', (row) => row.epoch, 'number'],
      ['State', (row) => createBadge(row.state)],
      ['Attainable weight', (row) => row.attainableWeight, 'number'],
      ['Threshold', (row) => row.threshold, 'number'],
      ['Members', createMemberMarks, 'wide'],
      ['Groups', (row) => row.groups?.length ?? 0, 'number'],
      ['Seal', formatSeal],
    ],
  });
  return {
    element: createElement('div', { class: 'stack' }, card.element, note),
    refresh(summary) {
      renderIfChanged(note, summary.counts?.omittedEpochCount ?? 0, (count) =>
        count > 0 && createNote(`The list omits ${formatQuantity(count, 'older epoch')}, of which none is disabled. \`qcmesh committee NAME\` lists a committee's epochs.`));
      return card.refresh(summary);
    },
  };
}

const createKeyCell = (row) => createElement('code', {}, row.publicKey ?? '');
const formatKind = (row) => (row.publicKey ? 'signer' : 'ancestor');

export function createEvidencePage(parameters) {
  const cards = [
    createSearchCard(parameters, {
      title: 'Proofs of equivocation', path: 'proofs', noun: 'proof', filterLabel: 'Filter by signer or committee', emptyText: 'No signer is known to have equivocated.',
      columns: [
        ['Signer', (row) => row.signer ? createSignerLink(row.signer) : 'not registered'],
        ['State', (row) => createBadge(row.stored ? 'quarantined' : 'evidence_pending')],
        ['Committee', createCommitteeLink],
        ['Epoch', (row) => row.epoch, 'number'],
        ['Round', (row) => row.round, 'number'],
        ['Conflicting head digests', (row) => row.headDigests.map((digest) => createElement('code', { class: 'line' }, digest))],
      ],
    }),
    createSearchCard(parameters, {
      title: 'Revocations', path: 'revocations', prefix: 'revocation-', noun: 'revocation', filterLabel: 'Filter by ID, key or revoked ancestor', emptyText: 'Nothing is revoked.',
      columns: [
        ['ID', (row) => createSignerLink(row.id)],
        ['State', (row) => createBadge(row.status)],
        ['Kind', formatKind],
        ['Revoked', (row) => (row.revokedId === row.id ? 'directly' : ['through ', createSignerLink(row.revokedId)])],
        ['Public key', createKeyCell],
      ],
    }),
  ];
  return {
    element: createElement('div', { class: 'stack' }, cards.map((card) => card.element)),
    refresh: (summary) => Promise.all(cards.map((card) => card.refresh(summary))),
  };
}

export function createLineagePage(parameters) {
  const card = createSearchCard(parameters, {
    title: 'Signers and ancestors', path: 'lineage', noun: 'ID', filterLabel: 'Filter by ID or public key', emptyText: 'No lineage is declared.',
    states: [['', 'All kinds'], ['ancestor', 'Ancestors'], ['signer', 'Signers']],
    columns: [
      ['ID', (row) => createSignerLink(row.id)],
      ['State', (row) => createBadge(row.status)],
      ['Kind', formatKind],
      ['Parents', (row) => formatCount(row.parentCount), 'number'],
      ['Children', (row) => formatCount(row.childCount), 'number'],
      ['Public key', createKeyCell],
    ],
  });
  const note = createNote('Select an ID for its graph, from ancestors to signers to committees. IDs with the most children come first.');
  return { element: createElement('div', { class: 'stack' }, note, card.element), refresh: card.refresh };
}
