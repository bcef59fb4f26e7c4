// One job, and one of its findings with its timeline.

const MAXIMUM_LOST_ROWS = 12;
// The values of JobView.replaced_by that are no job IDs.
const STATES_WITHOUT_SUCCESSOR = new Map([['removed', ' · removed from its batch'], ['unlisted', ' · not yet listed in its batch']]);

/** @param {Crash} crash */
function createLostTable(crash) {
  const {trace} = crash, events = crash.listLostEvents();
  if (events.length === 0) return createElement('p', {}, 'No operation is lost in this crash: everything that ran before the cut is on the disks.');
  const suffix = events.length > MAXIMUM_LOST_ROWS ? `, the first ${MAXIMUM_LOST_ROWS}` : '';
  const rows = events.slice(0, MAXIMUM_LOST_ROWS).map(event => ({key: String(event.index), cells: [
    trace.lanes[event.lane], createElement('code', {}, trace.describeCall({...event, name: event.operation})),
    event.call !== NONE && createElement('code', {}, trace.describeCall(trace.calls[event.call])), crash.describeState(event),
  ]}));
  return [
    createElement('h3', {}, formatQuantity(events.length, 'lost disk call') + suffix),
    createTable(['Server', 'Disk call', 'For the client call', 'State'], rows),
  ];
}

/**
 * Fills container with the timeline at path. It retries until that succeeds or container has left the page.
 * @type {(container: Element, path: string, view: CrashView, signal: AbortSignal) => Promise<void>}
 */
async function showTimeline(container, path, view, signal) {
  container.textContent = 'Loading the timeline…';
  while (container.isConnected) {
    /** @type {[PromiseSettledResult<TimelineView>]} */
    const [result] = await Promise.allSettled([loadView(path, signal)]);
    if (result.status === 'fulfilled') {
      const crash = new Crash(new Trace(result.value), view);
      container.replaceChildren(...flattenChildren([new Timeline(crash).element, createLostTable(crash)]));
      return;
    }
    container.textContent = `The timeline did not load, and is requested again. ${result.reason.message}`;
    await waitForNextPoll();
  }
}

/** @param {FindingView} finding */
function getCrashIndex(finding) {
  const index = Number(getParameter('crash'));
  return finding.crashes[index] ? index : 0;
}

/** @param {FindingView} finding */
function createTimelineSection(finding) {
  const selectedIndex = getCrashIndex(finding), view = finding.crashes[selectedIndex];
  const buttons = finding.crashes.map((_, index) => createElement('button',
    {type: 'button', ariaPressed: String(index === selectedIndex), onclick: () => setParameter('crash', String(index))},
    index === 0 ? 'Witness' : `Other crash ${index}`));
  return [
    createElement('h3', {}, view.crash.restart?.crash ? 'Timeline of the first crash' : 'Timeline'),
    view.crash.restart?.crash && createNote('The restart and the second crash, which Cause describes, are not drawn.'),
    buttons.length > 1 && createElement('div', {className: 'toolbar', key: 'crashes'}, buttons),
    // The key keeps a timeline, with its zoom, for as long as its crash stays the same.
    createElement('div', {className: 'managed', key: JSON.stringify([finding.id, view])}),
  ];
}

/** @type {(job: JobView, finding: FindingView) => Child} */
function createFindingSection(job, finding) {
  /** @param {Field} field */
  const isContent = field => field.label === 'Expected' || field.label === 'Recovered';
  const link = createLink(addBaseline({job: job.key, finding: finding.id}), createElement('code', {}, finding.id)), {history} = finding;
  return createElement('section', {className: 'finding', key: finding.id},
    createElement('h2', {}, finding.tags.map(createBadge), finding.title, ' ', link, !isFile && createCopyButton('Copy link', link.href)),
    createFieldList([
      ...finding.fields.filter(field => !isContent(field)),
      ...history ? [...listHistoryFields(history), {label: 'History', text: createHistoryLink(history)}] : [],
    ]),
    createElement('div', {className: 'comparison'}, finding.fields.filter(isContent).map(({label, text}) =>
      createElement('div', {className: label.toLowerCase()}, createElement('h3', {}, label), createElement('pre', {}, text)))),
    finding.crashes && createTimelineSection(finding));
}

/** @type {(job: JobView, selected: FindingView | undefined) => Child} */
function createFindingList(job, selected) {
  return createElement('nav', {className: 'findings', ariaLabel: 'Findings'}, job.findings.map(finding =>
    createElement('div', {key: finding.id, ariaCurrent: String(finding === selected)},
      finding.tags.map(createBadge), createLink(addBaseline({job: job.key, finding: finding.id}), finding.title),
      createNote(createElement('code', {}, finding.location)))));
}

/** @type {(job: JobView, finding: FindingView | undefined) => void} */
function renderJob(job, finding) {
  const batchName = isFile ? 'all jobs' : job.batch || 'jobs without a batch';
  updateChildren(content,
    createElement('h1', {}, createBadge(job.state), job.changes?.map(createBadge), job.name),
    createElement('p', {}, createJobResult(job)),
    createNote(job.id && `Job ${job.id} · `, createLink(getLastBatchRoute(job), batchName),
      job.submitted_at && ` · submitted ${formatTime(job.submitted_at)} by ${job.developer}`,
      job.replaced_by &&
        (STATES_WITHOUT_SUCCESSOR.get(job.replaced_by) ?? [' · replaced by ', createLink({job: job.replaced_by}, 'a later submission')])),
    createFieldList(job.fields ?? []),
    job.findings?.some(other => other !== finding) && createFindingList(job, finding),
    finding && createFindingSection(job, finding),
    !finding && getParameter('finding') && createElement('p', {key: 'absent'}, `This job has no finding ${getParameter('finding')}.`));
}

/**
 * @param {string} key
 * @returns {Page<JobView>}
 */
function createJobPage(key) {
  const path = 'views/jobs/' + encodeURIComponent(key), {signal} = pageLifetime;
  // A finding stays selected when a running job gains others.
  let findingID = getParameter('finding');
  return {
    load: () => loadView(path, signal, addBaseline({})),
    render: job => {
      findingID ||= job.findings?.[0].id;
      const finding = job.findings?.find(({id}) => id === findingID) ?? job.findings?.find(({cause_id}) => cause_id === findingID);
      renderJob(job, finding);
      const container = content.querySelector('.managed:empty');
      if (container) showTimeline(container, `${path}/timelines/${finding.timeline_key}`, finding.crashes[getCrashIndex(finding)], signal);
    },
  };
}
