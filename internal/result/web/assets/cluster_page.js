// The batches and the nodes of a cluster.

const MAXIMUM_CLUSTER_ROWS = 25;
// The states of workers, in the order in which they are listed.
const WORKER_STATES = ['lost', 'suspended', 'returned', 'draining', 'drained', 'active'];

/**
 * Returns a table with a filter, which shows its first rows unless the reader asks for all.
 * @template Item
 * @param {string} name the plural noun for the items
 * @param {string[]} headings
 * @param {Item[]} items
 * @param {(item: Item) => string[]} listTexts returns what the filter searches.
 * @param {(item: Item) => {key: string, cells: Child[]}} createRow
 */
function createFilteredTable(name, headings, items, listTexts, createRow) {
  const matches = items.filter(item => matchesQuery(getParameter(name), listTexts(item)));
  const shown = getParameter('all-' + name) ? matches : matches.slice(0, MAXIMUM_CLUSTER_ROWS);
  return createElement('section', {key: name},
    createSearchInput(name, 'Filter the ' + name), createTable(headings, shown.map(createRow)),
    shown.length < matches.length &&
      createElement('button', {type: 'button', onclick: () => setParameter('all-' + name, 'yes')}, `Show all ${matches.length} ${name}`));
}

/** @param {Batch} batch */
function createBatchRow({name, developer, submitted_at, job_counts, verdict_counts, failed_job_count, limited_job_count, label}) {
  /** @type {Record<string, number>} */
  const counts = {...job_counts, ...verdict_counts, complete: 0, unexplorable: verdict_counts?.unknown};
  // A failed or cancelled job can be among those too.
  const limitedCount = limited_job_count ?? counts.unexplorable;
  const summary = JOB_STATES.filter(state => counts[state] && state !== 'unexplorable').map(state => `${counts[state]} ${state}`)
    .concat(limitedCount ? [`${limitedCount} ${NOT_FULLY_JUDGED}`] : []).join(', ');
  return {
    key: JSON.stringify([developer, name]),
    cells: [
      [createBatchLink({batch: name, developer}), label && createNote('build ' + label)], developer, formatTime(submitted_at),
      [createProgressBar(counts), summary], String(failed_job_count),
    ],
  };
}

/** @param {StorageNode} node */
function createStorageNodeRow({address, state, blobs}) {
  const missing = blobs.missing_count > 0 && `lacks ${formatQuantity(blobs.missing_count, 'blob')}`;
  return {key: address, cells: [address, [createBadge(state), missing, blobs.error && createNote(blobs.error)]]};
}

/** @param {number} nanoseconds */
function formatAge(nanoseconds) {
  const minutes = Math.floor(nanoseconds / 60e9);
  if (minutes === 0) return 'less than a minute ago';
  return (minutes < 120 ? formatQuantity(minutes, 'minute') : formatQuantity(Math.floor(minutes / 60), 'hour')) + ' ago';
}

/**
 * A worker also holds units that wait for a slot.
 * @param {WorkerView} worker
 */
function countBusySlots(worker) {
  return Math.min(worker.running?.length ?? 0, worker.slot_count);
}

/** @param {ClusterView} view */
function createWorkerSection(view) {
  const live = view.workers ?? [], losses = new Map(view.lost_workers?.map(worker => [worker.name, worker]));
  const workers = [...live, ...[...losses.values()].filter(worker => worker.state === 'lost')];
  /** @param {WorkerView} worker */
  const getRank = worker => WORKER_STATES.indexOf(worker.state === 'active' && losses.has(worker.name) ? 'returned' : worker.state);
  /** @param {WorkerView} worker */
  const createJobLinks = worker => Object.entries(countByKey(worker.running ?? [], unit => unit.job_id)).map(([job, count]) =>
    [createLink({job}, view.job_names?.[job] ?? job), count > 1 && ` (${count} units)`]);
  /** @param {WorkerView} worker */
  const createRow = worker => {
    const loss = losses.get(worker.name), isLost = worker === loss;
    const lossNote = loss && createNote(`Lost ${formatAge(loss.heartbeat_age)}: ${loss.fault}.`,
      loss.running?.length > 0 && [' Its work was retried:', createShortList('lost ' + worker.name, createJobLinks(loss))]);
    return {key: worker.name, cells: [
      [worker.name, createNote(worker.address)],
      [createBadge(worker.state), !isLost && worker.fault && createNote('Last fault: ' + worker.fault), lossNote],
      !isLost && `${countBusySlots(worker)} of ${worker.slot_count}`,
      !isLost && createShortList('running ' + worker.name, createJobLinks(worker)),
    ]};
  };
  /** @param {WorkerView} worker */
  const listTexts = worker => [
    worker.name, worker.address, worker.state, worker.fault, losses.has(worker.name) ? 'lost' : '',
    ...worker.running?.map(unit => view.job_names?.[unit.job_id]) ?? [],
  ];
  const counts = countByKey(workers, worker => worker.state), returnedCount = losses.size - (counts.lost ?? 0);
  const busyCount = live.reduce((sum, worker) => sum + countBusySlots(worker), 0);
  const slotCount = live.reduce((sum, worker) => sum + worker.slot_count, 0);
  const summary = [
    ...WORKER_STATES.toReversed().filter(state => counts[state]).map(state => `${counts[state]} ${state}`),
    returnedCount > 0 && `${returnedCount} lost and back`, `${busyCount} of ${formatQuantity(slotCount, 'slot')} busy`,
  ];
  return [
    createElement('h2', {}, formatQuantity(live.length, 'worker')), createElement('p', {}, summary.filter(Boolean).join(', ')),
    createFilteredTable('workers', ['Worker', 'State', 'Busy slots', 'Running'],
      workers.sort((a, b) => getRank(a) - getRank(b)), listTexts, createRow),
  ];
}

/** @returns {Page<ClusterView>} */
function createClusterPage() {
  return {
    load: signal => loadView('views/cluster', signal),
    render: view => updateChildren(content,
      createElement('h1', {}, 'Batches'),
      createFilteredTable('batches', ['Batch', 'Developer', 'Submitted', 'Progress', 'Jobs with findings'],
        view.batches ?? [], batch => [batch.name, batch.developer, batch.label], createBatchRow),
      createWorkerSection(view),
      createElement('h2', {}, view.storage_nodes ? 'Coordinators and storage nodes' : 'Coordinators'),
      createTable(['Address', 'State'], [...view.coordinators ?? [], ...view.storage_nodes ?? []].map(createStorageNodeRow))),
  };
}
