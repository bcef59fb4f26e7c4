// The elements and formats that several pages use.

// The states of jobs, in the order in which they are listed.
const JOB_STATES = [
  'error', 'failed', 'incomplete', 'unexplorable', 'running', 'queued', 'cancelled', 'accepted', 'bounded', 'passed',
  'complete', 'replaced',
];
const SHORT_LIST_LENGTH = 3;
const SHORT_HASH_LENGTH = 12;

/** @type {(count: number, noun: string) => string} */
function formatQuantity(count, noun) {
  return `${count.toLocaleString('en')} ${noun}${count === 1 ? '' : 's'}`;
}

/**
 * Every time on the page is in the browser's zone, and names it.
 * @param {string | number} time
 */
function formatTime(time) {
  return new Date(time).toLocaleString(undefined,
    {year: 'numeric', month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit', hourCycle: 'h23', timeZoneName: 'short'});
}

/**
 * @template Item
 * @param {Item[]} items
 * @param {(item: Item) => string} getKey
 */
function countByKey(items, getKey) {
  /** @type {Record<string, number>} */
  const counts = {};
  for (const key of items.map(getKey)) counts[key] = (counts[key] ?? 0) + 1;
  return counts;
}

/**
 * Reports whether texts have every word of query, in any case.
 * @type {(query: string, texts: (string | undefined)[]) => boolean}
 */
function matchesQuery(query, texts) {
  const text = texts.join(' ').toLowerCase();
  return query.toLowerCase().split(/\s+/).every(word => text.includes(word));
}

/** @param {string} text */
function createBadge(text) {
  return createElement('span', {className: 'badge ' + text}, text);
}

/** @type {(route: Route, ...children: Child[]) => HTMLAnchorElement} */
function createLink(route, ...children) {
  const href = '#' + new URLSearchParams(route);
  return createElement('a', {href, key: href}, children);
}

/** @param {{batch: string, developer: string}} owner */
function createBatchLink({batch, developer}) {
  return createLink({batch, developer}, batch || '(no batch)');
}

/** @param {Child[]} children */
function createNote(...children) {
  return createElement('div', {className: 'muted'}, children);
}

/**
 * On a narrow screen each row becomes a block, and each cell is labelled with its heading.
 * @type {(headings: string[], rows: {key: string, cells: Child[]}[]) => HTMLTableElement}
 */
function createTable(headings, rows) {
  /** @type {(content: Child, index: number) => HTMLElement} */
  const createCell = (content, index) => {
    const cell = createElement('td', {}, content);
    cell.dataset.heading = headings[index];
    return cell;
  };
  return createElement('table', {key: headings.join()},
    createElement('thead', {}, createElement('tr', {}, headings.map(heading => createElement('th', {scope: 'col'}, heading)))),
    createElement('tbody', {}, rows.map(({key, cells}) => createElement('tr', {key}, cells.map(createCell)))));
}

/**
 * Lists the first items, and the others on request. id is unique on the page.
 * @type {(id: string, items: Child[]) => Child}
 */
function createShortList(id, items) {
  const lines = items.map((item, index) => createElement('div', {key: String(index)}, item));
  const others = lines.length > SHORT_LIST_LENGTH + 1 ? lines.splice(SHORT_LIST_LENGTH) : [];
  return [lines, others.length > 0 && createElement('details', {id}, createElement('summary', {}, `and ${others.length} more`), others)];
}

/**
 * Returns an input whose text is the route's parameter of the given name.
 * @type {(name: string, label: string) => HTMLInputElement}
 */
function createSearchInput(name, label) {
  return createElement('input', {
    key: name, type: 'search', placeholder: label, ariaLabel: label, value: getParameter(name),
    oninput: event => setParameter(name, /** @type {HTMLInputElement} */ (event.target).value),
  });
}

/** @type {(label: string, text: string) => Child} */
function createCopyButton(label, text) {
  // Browsers offer the clipboard only on loopback, HTTPS and file URLs.
  return navigator.clipboard && createElement('button', {type: 'button', onclick: () => navigator.clipboard.writeText(text)}, label);
}

/** @param {{label: string, text: Child}[]} fields */
function createFieldList(fields) {
  const codeLabels = ['Cause', 'Files', 'Replay', 'Target'];
  return createElement('dl', {}, fields.map(({label, text}) => [
    createElement('dt', {}, label, label === 'Replay' && createCopyButton('Copy', String(text))),
    createElement('dd', {className: codeLabels.includes(label) ? 'code' : ''}, text),
  ]));
}

/**
 * The jobs that have reached their end fill the bar. Stopped and running ones have their own patterns, and queued ones none.
 * @param {Record<string, number>} counts the number of jobs in each of JOB_STATES
 */
function createProgressBar(counts) {
  const order = ['complete', 'passed', 'bounded', 'accepted', 'unexplorable', 'failed', 'error', 'running', 'queued', 'incomplete', 'cancelled'];
  const states = order.filter(state => counts[state]);
  const ariaLabel = states.map(state => `${counts[state]} ${state}`).join(', ');
  return createElement('div', {className: 'progress', role: 'img', ariaLabel, title: ariaLabel}, states.map(state => {
    const segment = createElement('span', {key: state, className: state});
    segment.style.flexGrow = String(counts[state]);
    return segment;
  }));
}
