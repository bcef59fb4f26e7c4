// Helpers for building the page. Data reaches the document only as text nodes, never as markup.

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat(Infinity).filter(child => child !== null && child !== undefined && child !== false));
  return element;
}

function createBadge(text) {
  return createElement('span', {className: 'badge ' + text}, text);
}

function createLink(route, text) {
  return createElement('a', {href: '#' + new URLSearchParams(route)}, text);
}

function createTable(headings, rows) {
  return createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, headings.map(heading => createElement('th', {}, heading)))),
    createElement('tbody', {}, rows.map(cells => createElement('tr', {}, cells.map(cell => createElement('td', {}, cell))))));
}

function createFieldList(fields) {
  const codeLabels = ['Cause', 'Files', 'Replay', 'Target'];
  return createElement('dl', {}, fields.map(field => [
    createElement('dt', {}, field.label),
    createElement('dd', {className: codeLabels.includes(field.label) ? 'code' : ''}, field.text),
  ]));
}

function formatQuantity(count, noun) {
  return `${count.toLocaleString('en')} ${noun}${count === 1 ? '' : 's'}`;
}
