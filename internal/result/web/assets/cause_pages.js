// The history of causes across the batches of all developers.

/** @param {Occurrence} occurrence */
function createBuildName({target, label}) {
  return target && createElement('code', {title: target}, label || target.slice(0, SHORT_HASH_LENGTH));
}

/** @type {(findingID: string, occurrence: Occurrence) => Child} */
function createOccurrenceLink(findingID, {job_id, job_name, is_expired}) {
  return is_expired ? job_name + ' (expired)' : createLink({job: job_id, finding: findingID}, job_name);
}

/** @type {(findingID: string, occurrence: Occurrence) => Child} */
function describeOccurrence(findingID, occurrence) {
  return [
    formatTime(occurrence.submitted_at), occurrence.target && [', build ', createBuildName(occurrence)],
    createNote(createOccurrenceLink(findingID, occurrence), ` by ${occurrence.developer}`,
      occurrence.batch && [' in ', occurrence.is_expired ? occurrence.batch : createBatchLink(occurrence)]),
  ];
}

/** @param {CauseHistory} history */
function listHistoryFields({id, first, last}) {
  return [{label: 'First seen', text: describeOccurrence(id, first)}, {label: 'Last seen', text: describeOccurrence(id, last)}];
}

/** @param {CauseHistory} history */
function createHistoryLink({id, job_count}) {
  return createLink({cause: id}, `${formatQuantity(job_count, 'job')} in all batches`);
}

/** @param {CauseHistory} history */
function createHistorySummary(history) {
  const {first, last} = history;
  return [
    createHistoryLink(history), createNote('first ' + formatTime(first.submitted_at)),
    first.target && createNote('in build ', createBuildName(first)), createNote('last ' + formatTime(last.submitted_at)),
  ];
}

/** @returns {Page<CauseHistory[]>} */
function createCauseListPage() {
  /** @param {CauseHistory} history */
  const isShown = ({id, layer, title, first, last}) => matchesQuery(getParameter('filter'),
    [id, layer, title, ...[first, last].flatMap(seen => [seen.job_id, seen.job_name, seen.developer, seen.batch, seen.target, seen.label])]);
  /** @param {CauseHistory} history */
  const createRow = ({id, layer, title, first, last, job_count}) => ({key: id, cells: [
    [createBadge(layer), createLink({cause: id}, title), createNote(createElement('code', {}, id))],
    String(job_count), describeOccurrence(id, first), describeOccurrence(id, last),
  ]});
  return {
    load: signal => loadView('views/causes', signal),
    render: histories => updateChildren(content,
      createElement('h1', {}, formatQuantity(histories.length, 'cause') + ' in all batches'),
      createSearchInput('filter', 'Filter by title, ID, job, developer or build'),
      getParameter('filter') && createNote(createLink({search: getParameter('filter').trim()}, 'Search all jobs for this name or ID')),
      createTable(['Cause', 'Job count', 'First seen', 'Last seen'], histories.filter(isShown).map(createRow))),
  };
}

/**
 * @param {string} id
 * @returns {Page<CauseHistory>}
 */
function createCausePage(id) {
  /** @param {Occurrence[]} occurrences */
  const createRows = occurrences => {
    /** @type {Map<string, Occurrence[]>} */
    const groups = new Map();
    for (const occurrence of occurrences) {
      const key = JSON.stringify([occurrence.developer, occurrence.batch, occurrence.target, occurrence.label]);
      if (!groups.has(key)) groups.set(key, []);
      groups.get(key).push(occurrence);
    }
    return [...groups].reverse().map(([key, group]) => ({key, cells: [
      formatTime(group[0].submitted_at), createBatchLink(group[0]), group[0].developer, createBuildName(group[0]),
      createShortList(key, group.map(occurrence => createOccurrenceLink(id, occurrence))),
    ]}));
  };
  return {
    load: signal => loadView('views/causes/' + encodeURIComponent(id), signal),
    render: history => updateChildren(content,
      createElement('h1', {}, createBadge(history.layer), history.title),
      createNote(history.id === id ? 'Cause ' : 'Finding ', createElement('code', {}, id), ` in ${formatQuantity(history.job_count, 'job')}`),
      createFieldList(listHistoryFields(history)),
      createTable(['Submitted', 'Batch', 'Developer', 'Build', 'Jobs'], createRows(history.occurrences ?? []))),
  };
}
