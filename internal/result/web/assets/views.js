// Loads views: from the file itself, or from the server.

const POLL_MILLISECONDS = 2000;
const TOKEN_STORAGE_KEY = 'crashcut token';
const UNAVAILABLE_MESSAGE = 'The cluster is not answering.';
const TOKEN_MESSAGE = 'Open the URL that your "crashcut web" printed at its latest start, in this browser. Then reload this page.';

/** @type {PageConfig} */
const config = JSON.parse(document.getElementById('config').textContent);
const isFile = Boolean(config.views);

// Moves the token from the URL to the browser's storage, so that the address bar holds a link that can be shared.
function storeToken() {
  const [, prefix, token] = location.pathname.match(/^(.*\/)([A-Z2-7]{26})\/$/) ?? [];
  if (!config.needs_token || !token) return;
  localStorage.setItem(TOKEN_STORAGE_KEY, token);
  history.replaceState(null, '', prefix + location.hash);
}

/**
 * Throws an Error whose message is meant for the reader.
 * @template View
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {Route} [parameters]
 * @returns {Promise<View>}
 */
async function loadView(path, signal, parameters) {
  if (isFile) {
    if (!Object.hasOwn(config.views, path)) throw new Error('This report has no such page.');
    return /** @type {View} */ (config.views[path]);
  }
  if (config.needs_token) {
    const token = localStorage.getItem(TOKEN_STORAGE_KEY);
    if (!token) throw new Error(TOKEN_MESSAGE);
    path = token + '/' + path;
  }
  let response, body;
  try {
    response = await fetch(path + '?' + new URLSearchParams(parameters), {signal});
    body = await response.text();
  } catch {
    throw new Error(config.needs_token ? '"crashcut web" is not answering; start it again.' : UNAVAILABLE_MESSAGE);
  }
  if (response.ok) return JSON.parse(body);
  if (response.status === 401) throw new Error(TOKEN_MESSAGE);
  throw new Error(response.status >= 500 || response.status === 421 ? UNAVAILABLE_MESSAGE : body.trim() + '.');
}

function waitForNextPoll() {
  return new Promise(resolve => setTimeout(resolve, POLL_MILLISECONDS));
}
