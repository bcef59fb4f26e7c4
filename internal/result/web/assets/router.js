// Shows the page of the route, and keeps it current. The route is a query string in the URL's fragment.

// A request that takes longer is reported while it is still in progress.
const SLOW_REQUEST_MILLISECONDS = 2000;

const content = document.getElementById('content');
const notice = document.getElementById('notice');

let pageLifetime = new AbortController();
let shownFragment = '';
let renderPageAgain = () => {};

function getRoute() {
  return new URLSearchParams(location.hash.slice(1));
}

/** @param {string} name */
function getParameter(name) {
  return getRoute().get(name) ?? '';
}

/**
 * Returns route with the baseline of the current route, if that has one.
 * @type {(route: Route) => Route}
 */
function addBaseline(route) {
  return {...route, ...Object.fromEntries([...getRoute()].filter(([name, value]) => value && name.startsWith('baseline')))};
}

/**
 * Changes a parameter that only affects how the current view is shown. It adds no history entry.
 * @type {(name: string, value: string) => void}
 */
function setParameter(name, value) {
  const route = getRoute();
  if (value) route.set(name, value);
  else route.delete(name);
  history.replaceState(null, '', '#' + route);
  shownFragment = location.hash;
  renderPageAgain();
}

/** @returns {Page<unknown>} */
function createPage() {
  const route = getRoute();
  if (route.has('job')) return createJobPage(route.get('job'));
  if (route.has('batch')) return createBatchPage();
  if (route.has('cause')) return createCausePage(route.get('cause'));
  if (route.has('search')) return createSearchPage(route.get('search'));
  if (route.has('causes')) return createCauseListPage();
  if (!isFile) return createClusterPage();
  return /** @type {BatchView} */ (config.views['views/batch']).jobs?.length === 1 ? createJobPage('0') : createBatchPage();
}

function getPositionKey() {
  return 'position ' + location.pathname + shownFragment;
}

function savePosition() {
  if (!content.firstChild) return;
  sessionStorage.setItem(getPositionKey(), JSON.stringify({
    top: scrollY, openIDs: [...content.querySelectorAll('details[open]')].map(details => details.id),
    focusIndex: [...content.querySelectorAll('a')].findIndex(link => link === document.activeElement),
  }));
}

function restorePosition() {
  /** @type {{top?: number, openIDs?: string[], focusIndex?: number}} */
  const {top, openIDs = [], focusIndex = -1} = JSON.parse(sessionStorage.getItem(getPositionKey()) ?? '{}');
  for (const id of openIDs) document.getElementById(id)?.setAttribute('open', '');
  content.querySelectorAll('a')[focusIndex]?.focus({preventScroll: true});
  const finding = top === undefined && getParameter('finding') && content.querySelector('.finding');
  if (finding) finding.scrollIntoView();
  else scrollTo({top: top ?? 0});
}

/**
 * @param {string} message is empty to remove the notice.
 * @param {number} loadedAt is the time of the view on the page, or 0 if there is none.
 */
function showNotice(message, loadedAt) {
  const text = message && loadedAt ? `${message} This page shows the state of ${formatTime(loadedAt)}, and keeps trying.` : message;
  if (notice.textContent !== text) notice.textContent = text;
  content.classList.toggle('stale', Boolean(message));
}

async function showRoute() {
  pageLifetime.abort();
  const {signal} = pageLifetime = new AbortController();
  const page = createPage();
  let loadedAt = 0;
  shownFragment = location.hash;
  content.replaceChildren();
  showNotice('', 0);
  do {
    if (document.hidden && loadedAt) continue;
    const timer = setTimeout(() => signal.aborted || showNotice(UNAVAILABLE_MESSAGE, loadedAt), SLOW_REQUEST_MILLISECONDS);
    const [result] = await Promise.allSettled([page.load(signal)]);
    clearTimeout(timer);
    if (signal.aborted) return;
    showNotice(result.status === 'rejected' ? result.reason.message : '', loadedAt);
    if (result.status === 'rejected') continue;
    if (result.value) (renderPageAgain = () => page.render(result.value))();
    if (!loadedAt) restorePosition();
    document.title = content.querySelector('h1').lastChild.textContent + ' · crashcut';
    loadedAt = Date.now();
  } while (!isFile && await waitForNextPoll().then(() => !signal.aborted));
}

// Returns a form that opens a link whose host or port differs, or the page of an ID or a name.
function createNavigationForm() {
  const input = createElement('input', {type: 'search', placeholder: 'Go to a link, ID or job name', ariaLabel: 'Go to'});
  return createElement('form', {onsubmit: event => {
    event.preventDefault();
    const text = input.value.trim();
    if (text) location.hash = text.match(/^(?:https?:\/\/[^#]*)?#(.*=.*)$/)?.[1] ?? String(new URLSearchParams({search: text}));
    input.value = '';
  }}, input);
}

document.getElementById('header').append(...isFile
  ? [`${config.title} · written ${formatTime(config.written_at)}`]
  : [createLink({causes: ''}, 'Causes'), createNavigationForm()]);
history.scrollRestoration = 'manual';
addEventListener('pagehide', savePosition);
addEventListener('hashchange', () => {
  savePosition();
  showRoute();
});
storeToken();
showRoute();
