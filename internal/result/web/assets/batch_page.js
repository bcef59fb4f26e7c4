// The causes and the jobs of one batch, or of a report file.

const NOT_FULLY_JUDGED = 'not fully judged';
/**
 * The selections that cut across JOB_STATES.
 * @type {Map<string, (job: JobRow) => boolean>}
 */
const JOB_GROUPS = new Map([['with findings', job => Boolean(job.finding_ids)], [NOT_FULLY_JUDGED, job => Boolean(job.limits)]]);

/**
 * Returns the state of job and its JOB_GROUPS. A replaced job is in no group.
 * @param {JobRow} job
 */
function listSelections(job) {
  return [job.state, ...[...JOB_GROUPS].filter(([, isMember]) => job.state !== 'replaced' && isMember(job)).map(([name]) => name)];
}

/** @param {{batch: string, developer: string}} owner */
function getBatchRouteKey({batch, developer}) {
  return 'route ' + JSON.stringify(isFile ? location.pathname : [developer, batch]);
}

/**
 * Returns the route of a batch, with the filter and the baseline with which it was last shown.
 * @param {{batch: string, developer: string}} owner
 */
function getLastBatchRoute({batch, developer}) {
  const last = sessionStorage.getItem(getBatchRouteKey({batch, developer}));
  return last === null ? {batch, developer} : Object.fromEntries(new URLSearchParams(last));
}

/** @param {BatchView} view */
function createBaselineSelector(view) {
  const selected = {batch: getParameter('baseline'), developer: getParameter('baseline_developer') || view.developer};
  /** @param {BatchName} name */
  const formatName = ({batch, developer}) => !batch || developer === view.developer ? batch : `${batch} of ${developer}`;
  const choices = new Map([{batch: '', developer: ''}, ...view.earlier_batches ?? [], selected].map(name => [formatName(name), name]));
  /** @param {Event} event */
  const oninput = event => {
    const route = getRoute(), {batch, developer} = choices.get(/** @type {HTMLSelectElement} */ (event.target).value);
    route.set('baseline', batch);
    route.set('baseline_developer', developer);
    location.hash = String(route);
  };
  const options = [...choices.keys()].map(name =>
    createElement('option', {key: name, value: name, defaultSelected: name === formatName(selected)}, name || 'no earlier batch'));
  return createElement('label', {}, 'Compare with ', createElement('select', {oninput}, options));
}

/** @param {CauseView[]} causes */
function createCauseTable(causes) {
  const rows = causes.map(cause => {
    const routes = cause.links?.map(({job, finding}) => addBaseline({job, finding})) ?? [];
    const route = routes[0] ?? (cause.history && {cause: cause.cause_id});
    return {key: cause.id + (cause.change ?? ''), cells: [
      [
        cause.tags.map(createBadge), route ? createLink(route, cause.title) : cause.title,
        createNote(createElement('code', {}, cause.id, cause.location && ' · ' + cause.location)),
        cause.reason && createNote(cause.reason),
      ],
      [
        createNote((cause.links ? 'in ' : 'was in ') + formatQuantity(cause.jobs.length, 'job')),
        createShortList(`cause ${cause.id} ${cause.change}`, cause.links?.map(({name}, index) => createLink(routes[index], name)) ?? cause.jobs),
      ],
      ...isFile ? [] : [cause.history && createHistorySummary(cause.history)],
    ]};
  });
  // A cause has one row for each of its marks.
  const countCauses = (/** @type {CauseView[]} */ selected) => new Set(selected.map(cause => cause.cause_id)).size;
  const currentCount = countCauses(causes.filter(cause => !cause.is_earlier));
  const earlierCount = countCauses(causes) - currentCount;
  return [
    createElement('h2', {key: 'causes'},
      formatQuantity(currentCount, 'cause') + (earlierCount > 0 ? `, and ${earlierCount} only in the earlier batch` : '')),
    createTable(isFile ? ['Cause', 'Jobs'] : ['Cause', 'Jobs', 'History'], rows),
  ];
}

/**
 * Returns the counts of the jobs as buttons that filter the list.
 * @param {JobRow[]} jobs
 */
function createSelectionButtons(jobs) {
  const counts = countByKey(jobs.flatMap(listSelections), name => name), selected = getParameter('show');
  const names = ['', ...[...JOB_STATES, ...JOB_GROUPS.keys()].filter(name => counts[name] || name === selected)];
  return createElement('div', {className: 'toolbar'}, names.map(name =>
    createElement('button', {key: name, type: 'button', ariaPressed: String(name === selected), onclick: () => setParameter('show', name)},
      name ? `${counts[name] ?? 0} ${name}` : 'all')));
}

/** @param {JobRow} job */
function createJobResult(job) {
  return [job.state === 'running' && createElement('progress', {value: job.progress}), job.summary];
}

/** @param {JobRow[]} jobs */
function formatJobCount(jobs) {
  const replacedCount = jobs.filter(job => job.state === 'replaced').length;
  return formatQuantity(jobs.length - replacedCount, 'job') + (replacedCount > 0 ? ` (and ${replacedCount} replaced)` : '');
}

/** @type {(jobs: JobRow[], causes: CauseView[]) => Child} */
function createJobSection(jobs, causes) {
  const nameCounts = countByKey(jobs, job => ' ' + job.name);
  const selected = getParameter('show'), query = getParameter('filter');
  const matches = jobs.filter(job => {
    const selections = listSelections(job);
    // The row of a cause shows the ID of one of its findings.
    const shownIDs = causes.filter(cause => job.cause_ids?.includes(cause.cause_id)).map(cause => cause.id);
    return (!selected || selections.includes(selected)) &&
      matchesQuery(query, [job.name, job.path, job.id, selections, shownIDs, job.finding_ids, job.cause_ids, job.changes, job.limits].flat());
  }).sort((a, b) => JOB_STATES.indexOf(a.state) - JOB_STATES.indexOf(b.state));
  return createElement('section', {id: 'jobs'},
    createElement('h2', {}, (matches.length < jobs.length ? `${matches.length} of ` : '') + formatJobCount(jobs)),
    createSelectionButtons(jobs), createSearchInput('filter', 'Filter by name, path, state, mark, reason or ID'),
    createTable(['State', 'Job', 'Result'], matches.map(job => ({key: job.key || job.name + job.limits, cells: [
      [createBadge(job.state), job.changes?.map(createBadge)],
      [
        job.key ? createLink(addBaseline({job: job.key}), job.name) : job.name,
        nameCounts[' ' + job.name] > 1 && job.path && createNote(job.path),
      ],
      [createJobResult(job), job.limits?.map(limit => createNote(limit))],
    ]}))));
}

/**
 * Returns buttons that lead past the causes to the list of jobs.
 * @param {JobRow[]} jobs
 */
function createShortcuts(jobs) {
  /** @type {(selection: string, label: string) => Child} */
  const createButton = (selection, label) => createElement('button', {key: selection, type: 'button', onclick: () => {
    setParameter('show', selection);
    document.getElementById('jobs').scrollIntoView();
    document.getElementById('jobs').querySelector('input').focus({preventScroll: true});
  }}, label);
  const limitedCount = jobs.filter(job => listSelections(job).includes(NOT_FULLY_JUDGED)).length;
  return [createButton('', 'List the jobs'), limitedCount > 0 && createButton(NOT_FULLY_JUDGED, `${limitedCount} ${NOT_FULLY_JUDGED}`)];
}

/** @param {BatchView} view */
function renderBatch(view) {
  sessionStorage.setItem(getBatchRouteKey({batch: view.name, developer: view.developer}), String(getRoute()));
  const jobs = view.jobs ?? [], counts = countByKey(jobs, job => job.state);
  const summary = JOB_STATES.filter(state => counts[state] && state !== 'replaced').map(state => `${counts[state]} ${state}`).join(', ');
  updateChildren(content,
    createElement('h1', {}, config.title ?? (view.name || 'Jobs without a batch')),
    view.submitted_at && createNote(`Submitted ${formatTime(view.submitted_at)}`, view.developer && ` by ${view.developer}`),
    view.labels && createNote('Build ' + view.labels.join(', ')), view.baseline_name && createNote('Compared with ' + view.baseline_name),
    createElement('p', {key: 'summary'}, createProgressBar(counts), `${formatJobCount(jobs)}: ${summary}`),
    createElement('div', {className: 'toolbar', key: 'tools'},
      !isFile && createBaselineSelector(view), view.causes && createShortcuts(jobs)),
    view.causes && createCauseTable(view.causes), createJobSection(jobs, view.causes ?? []));
}

/** @returns {Page<BatchView>} */
function createBatchPage() {
  const parameters = addBaseline({name: getParameter('batch'), developer: getParameter('developer'), revision: ''});
  return {
    load: signal => loadView('views/batch', signal, parameters),
    render: view => {
      parameters.revision = String(view.revision);
      renderBatch(view);
    },
  };
}
