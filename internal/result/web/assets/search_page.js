// The jobs that a name or an ID selects.

/**
 * An ID leads to the page of its job, finding or cause.
 * @param {string} text
 * @returns {Page<SearchView>}
 */
function createSearchPage(text) {
  /** @param {JobView} job */
  const createRow = job => ({key: job.key, cells: [
    createBadge(job.state), createLink({job: job.key}, job.name), createBatchLink(job), job.developer, formatTime(job.submitted_at),
  ]});
  return {
    load: async signal => {
      /** @type {SearchView} */
      const view = await loadView('views/search', signal, {text});
      const isJobID = view.named_jobs?.some(job => job.id === text);
      if (isJobID || view.is_finding_id) location.replace('#' + new URLSearchParams({[isJobID ? 'job' : 'cause']: text}));
      return view;
    },
    render: ({named_jobs}) => updateChildren(content,
      createElement('h1', {}, named_jobs ? `${formatQuantity(named_jobs.length, 'job')} named ${text}` : `Nothing has the name or ID ${text}`),
      named_jobs && createTable(['State', 'Job', 'Batch', 'Developer', 'Submitted'], named_jobs.toReversed().map(createRow))),
  };
}
