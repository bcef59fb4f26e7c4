// Builds and updates elements. Data reaches the document only as text nodes, never as markup.

/**
 * Escapes the characters that are not graphic, apart from newlines and tabs, because some of them reorder or hide text.
 * @param {string} text
 */
function escapeText(text) {
  return text.replace(/(?![\n\t])[\p{C}\p{Zl}\p{Zp}]/gu, character => {
    const digits = character.codePointAt(0).toString(16);
    return digits.length > 4 ? '\\U' + digits.padStart(8, '0') : '\\u' + digits.padStart(4, '0');
  });
}

/** @type {(child: Child) => (Node | string)[]} */
const flattenChildren = child =>
  Array.isArray(child) ? child.flatMap(flattenChildren) : child ? [typeof child === 'string' ? escapeText(child) : child] : [];

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]> & {key?: string}} properties key identifies the element in updateChildren.
 * @param {Child[]} children
 */
function createElement(tag, {key, ...properties}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  if (key !== undefined) element.dataset.key = key;
  element.append(...flattenChildren(children));
  return element;
}

/** @param {Node} node */
function getNodeKey(node) {
  return node.nodeName + ' ' + (node instanceof HTMLElement ? node.dataset.key ?? '' : '');
}

/**
 * Makes the children of parent equal to children, and keeps each existing node that has the same tag and key. A refresh
 * therefore keeps the keyboard focus, selected text, typed text and open details.
 * @param {Element} parent
 * @param {Child[]} children
 */
function updateChildren(parent, ...children) {
  const focused = document.activeElement;
  mergeChildren(parent, createElement('div', {}, children));
  // A node that has moved has lost the focus.
  if (focused instanceof HTMLElement && focused !== document.activeElement) focused.focus({preventScroll: true});
}

/** @type {(parent: Element, source: Element) => void} */
function mergeChildren(parent, source) {
  /** @type {Map<string, ChildNode[]>} */
  const unused = new Map();
  for (const node of parent.childNodes) unused.set(getNodeKey(node), [...unused.get(getNodeKey(node)) ?? [], node]);
  const merged = [...source.childNodes].map(node => {
    const existing = unused.get(getNodeKey(node))?.shift();
    if (existing) mergeNode(existing, node);
    return existing ?? node;
  });
  for (const node of [...unused.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const node of merged) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

/**
 * Leaves the content of an element with the class "managed" to its owner.
 * @type {(node: Node, source: Node) => void}
 */
function mergeNode(node, source) {
  if (!(node instanceof HTMLElement && source instanceof HTMLElement)) {
    if (node.nodeValue !== source.nodeValue) node.nodeValue = source.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!source.hasAttribute(name) && name !== 'open') node.removeAttribute(name);
  }
  for (const {name, value} of source.attributes) {
    // The page's policy permits styles through the object model only.
    if (name === 'style') node.style.cssText = source.style.cssText;
    else if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  Object.assign(node, {onclick: source.onclick, oninput: source.oninput});
  if (!node.classList.contains('managed')) mergeChildren(node, source);
}
