// The pages, and the routing between them. The route is a query string in the URL's fragment.

const POLL_MILLISECONDS = 2000;
const MAXIMUM_LOST_ROWS = 12;
const MAXIMUM_CAUSE_JOBS = 4;

// A self-contained file has its views built in; the live page fetches them.
const resources = JSON.parse(document.getElementById('resources').textContent);
const content = document.getElementById('content');
const notice = document.getElementById('notice');

async function loadView(path, parameters) {
  if (resources) {
    if (!Object.hasOwn(resources, path)) throw new Error('This report has no such page.');
    return resources[path];
  }
  const response = await fetch(path + '?' + new URLSearchParams(parameters));
  if (response.ok) return response.json();
  const isJSON = response.headers.get('Content-Type') === 'application/json';
  throw new Error(isJSON ? (await response.json()).message : await response.text());
}

// Each page has a loader and a renderer. The renderer is called again whenever the view has changed.

function createClusterPage() {
  const createBatchRow = batch => {
    const counts = batch.job_counts ?? {};
    const jobCount = Object.values(counts).reduce((sum, count) => sum + count, 0);
    return [
      createLink({batch: batch.name, developer: batch.developer}, batch.name || '(no batch)'), batch.developer,
      new Date(batch.submitted_at).toLocaleString(),
      createElement('progress', {max: jobCount, value: jobCount - (counts.queued ?? 0) - (counts.running ?? 0)}),
      Object.entries(counts).map(([status, count]) => `${count} ${status}`).join(', '), String(batch.failed_job_count),
    ];
  };
  return {
    load: () => loadView('views/cluster'),
    render: view => content.replaceChildren(
      createElement('h1', {}, 'Batches'),
      createTable(['Batch', 'Developer', 'Submitted', 'Progress', 'Jobs', 'Jobs with findings'], (view.batches ?? []).map(createBatchRow)),
      createElement('h2', {}, 'Coordinators'),
      createTable(['Address', 'State', 'Log index'], (view.coordinators ?? []).map(node => [node.address, node.state, String(node.log_index)])),
      createElement('h2', {}, formatQuantity(view.workers?.length ?? 0, 'worker')),
      createTable(['Name', 'Address', 'Busy slots', 'State'], (view.workers ?? []).map(worker =>
        [worker.name, worker.address, `${worker.running?.length ?? 0} of ${worker.slot_count}`, worker.is_draining ? 'draining' : 'active']))),
  };
}

function createVerdictBadge(job) {
  const isActive = job.status === 'queued' || job.status === 'running';
  return createBadge(isActive && job.verdict === 'unknown' ? job.status : job.verdict);
}

function createBaselineSelector(route) {
  const selector = createElement('select', {onchange: () => {
    location.hash = new URLSearchParams({...Object.fromEntries(route), baseline: selector.value});
  }}, new Option('no earlier batch', ''));
  loadView('views/cluster').then(view => {
    for (const {name, developer} of view.batches ?? []) {
      if (name && name !== route.get('batch') && developer === route.get('developer')) selector.append(new Option(name, name, false, name === route.get('baseline')));
    }
  }, showError);
  return createElement('p', {}, createElement('label', {}, 'Compare with ', selector));
}

function createBatchPage(route) {
  const summary = createElement('div'), jobTable = createElement('div');
  let jobs = [];
  const renderJobs = () => {
    const filter = search.value.trim().toLowerCase();
    const matches = jobs.filter(job => [job.name, job.verdict, job.status, ...job.finding_ids ?? []].join(' ').toLowerCase().includes(filter));
    jobTable.replaceChildren(createTable(['Verdict', 'Job', 'Result'], matches.map(job => [
      createVerdictBadge(job), createLink({job: job.key}, job.name),
      [job.status === 'running' && [createElement('progress', {value: job.progress}), ' '], job.summary],
    ])));
  };
  const search = createElement('input', {type: 'search', placeholder: 'Filter by name, verdict or finding ID', ariaLabel: 'Filter', oninput: renderJobs});
  const createCauseRow = cause => {
    const affected = jobs.filter(job => job.finding_ids?.includes(cause.id));
    const omittedCount = cause.jobs.length - MAXIMUM_CAUSE_JOBS;
    const names = affected.length > 0 ? affected.map(job => createLink({job: job.key}, job.name)) : cause.jobs;
    return [
      createElement('code', {}, cause.id), [cause.tags.map(createBadge), cause.title], String(cause.jobs.length),
      [names.slice(0, MAXIMUM_CAUSE_JOBS).map(name => createElement('div', {}, name)), omittedCount > 0 && `and ${omittedCount} more`],
    ];
  };
  content.replaceChildren(createElement('div', {},
    createElement('h1', {}, resources ? 'Report' : `${route.get('batch') || 'Jobs without a batch'} (${route.get('developer')})`),
    !resources && createBaselineSelector(route), summary, createElement('h2', {}, 'Jobs'), search, jobTable));
  return {
    load: () => loadView('views/batch', {name: route.get('batch'), developer: route.get('developer'), baseline: route.get('baseline') ?? ''}),
    render: view => {
      jobs = view.jobs ?? [];
      summary.replaceChildren(createElement('div', {}, createElement('p', {}, view.summary), view.causes &&
        [createElement('h2', {}, formatQuantity(view.causes.length, 'cause')), createTable(['Finding', 'Cause', 'Jobs', ''], view.causes.map(createCauseRow))]));
      renderJobs();
    },
  };
}

function createLostTable(crash) {
  const {trace} = crash, events = crash.listLostEvents();
  if (events.length === 0) return createElement('p', {}, 'No operation is lost: everything that ran before the cut is on the disks.');
  return [
    createElement('h3', {}, formatQuantity(events.length, 'lost disk call') + (events.length > MAXIMUM_LOST_ROWS ? `, the first ${MAXIMUM_LOST_ROWS}` : '')),
    createTable(['Server', 'Disk call', 'For the client call', 'State'], events.slice(0, MAXIMUM_LOST_ROWS).map(event => [
      trace.lanes[event.lane], createElement('code', {}, trace.describeCall({...event, name: event.operation})),
      event.call !== NONE && createElement('code', {}, trace.describeCall(trace.calls[event.call])), crash.describeState(event),
    ])),
  ];
}

function createFindingDescription(finding) {
  const isContent = field => field.label === 'Expected' || field.label === 'Recovered';
  return [
    createElement('h2', {}, finding.tags.map(createBadge), finding.title, ' ', createElement('code', {className: 'muted'}, finding.id)),
    createFieldList(finding.fields.filter(field => !isContent(field))),
    createElement('div', {className: 'comparison'}, finding.fields.filter(isContent).map(field =>
      createElement('div', {className: field.label.toLowerCase()}, createElement('h3', {}, field.label), createElement('pre', {}, field.text)))),
  ];
}

function createJobPage(key) {
  const path = 'views/jobs/' + encodeURIComponent(key);
  let tracePromise = null;
  // A timeline is kept, with its zoom, for as long as its witness stays the same.
  const timelines = new Map();
  const getTimeline = finding => {
    const witness = JSON.stringify([finding.id, finding.crash, finding.orderings]);
    if (!timelines.has(witness)) {
      const container = createElement('div', {}, 'Loading the timeline…');
      timelines.set(witness, container);
      tracePromise ??= loadView(path + '/timeline').then(data => new Trace(data));
      tracePromise.then(trace => {
        const crash = new Crash(trace, finding);
        container.replaceChildren(createElement('div', {}, createElement('h3', {}, 'Timeline'), new Timeline(crash).element, createLostTable(crash)));
      }).catch(error => container.replaceChildren('The timeline is not available: ' + error.message));
    }
    return timelines.get(witness);
  };
  return {
    load: () => loadView(path),
    render: job => content.replaceChildren(createElement('div', {},
      createElement('h1', {}, createVerdictBadge(job), job.name),
      createElement('p', {}, job.status === 'running' && [createElement('progress', {value: job.progress}), ' '], job.summary),
      createElement('p', {className: 'muted'}, job.id && `Job ${job.id} · `,
        resources ? createLink({batch: ''}, 'all jobs') : createLink({batch: job.batch, developer: job.developer}, job.batch || 'jobs without a batch')),
      createFieldList(job.fields ?? []),
      (job.findings ?? []).map(finding =>
        createElement('section', {className: 'finding'}, createFindingDescription(finding), finding.crash && getTimeline(finding))))),
  };
}

function createPage(route) {
  if (route.has('job')) return createJobPage(route.get('job'));
  if (route.has('batch')) return createBatchPage(route);
  if (!resources) return createClusterPage();
  return resources['views/batch'].jobs?.length === 1 ? createJobPage('0') : createBatchPage(route);
}

function showError(error) {
  notice.textContent = error.message;
}

let currentPage = null;

async function showRoute() {
  content.replaceChildren();
  window.scrollTo(0, 0);
  const page = currentPage = createPage(new URLSearchParams(location.hash.slice(1)));
  let shownView = '';
  while (page === currentPage) {
    try {
      const view = await page.load(), encodedView = JSON.stringify(view);
      if (page !== currentPage) return;
      if (encodedView !== shownView) page.render(view);
      shownView = encodedView;
      notice.textContent = '';
    } catch (error) {
      showError(error);
    }
    if (resources) return;
    await new Promise(resolve => setTimeout(resolve, POLL_MILLISECONDS));
  }
}

window.addEventListener('hashchange', showRoute);
showRoute();
