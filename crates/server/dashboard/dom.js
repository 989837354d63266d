// Builds elements and keeps the page in step with them. Text never passes through an HTML parser.

import { short } from "./format.js";

const SVG = new Set(["svg", "path", "line"]);

/** `h("a.link", {href}, ...children)`. The attributes may be left out; empty children are skipped. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".").filter(Boolean);
  const element = SVG.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes);
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) set(element, name, value);
  element.append(...rest.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

/** Changes only what differs, so that a selection, a tooltip or a click survives the next update. */
export function render(parent, ...children) {
  const wanted = children
    .flat()
    .filter(Boolean)
    .map((child) => (child instanceof Node ? child : new Text(child)));
  wanted.forEach((fresh, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(fresh);
    else if (old.isEqualNode(fresh)) return;
    else if (old.nodeName !== fresh.nodeName || old.nodeType === Node.TEXT_NODE) old.replaceWith(fresh);
    else patch(old, fresh);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function patch(old, fresh) {
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) set(old, name, value);
  render(old, [...fresh.childNodes]);
}

// The content security policy forbids style attributes, but not the style object.
function set(element, name, value) {
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

/** A titled panel. */
export const card = (kind, title, aside, ...body) =>
  h(`section.card.${kind}`, h("header", h("h2", title), aside && h("span.aside", aside)), body);

/** A link to the search for `text`. */
export const searchLink = (text, label = text) => h("a", { href: `#/search/${encodeURIComponent(text)}` }, h("code", label));

/** A signer's or a producer's key in brief, which leads to the whole of it. */
export const keyLink = (key, name) => h("span", { title: key }, searchLink(key, name ?? short(key, 4)));

/** The node's messages mark commands and settings with backticks. Anything but a string is left as it is. */
export const prose = (text) =>
  typeof text === "string" ? text.split(/`([^`]+)`/).map((part, index) => (index % 2 ? h("code", part) : part)) : text;

/** The way back from any page but the first. */
export const back = () => h("a.back", { href: "#/" }, "← Overview");

/** A card that is one large word and its explanation. */
export const verdict = (title, word, ...detail) => card("hero.full", title, null, h("p.answer", word), h("p.detail", detail.map(prose)));

/** A large word with a coloured sign, and its explanation. */
export const answer = (tone, headline, detail) => [
  h(`p.answer.${tone}`, h("i", { "aria-hidden": true }), headline),
  h("p.detail", prose(detail)),
];

/** A card of `[name, value]` rows. Empty rows are skipped. */
export function detailsCard(rows) {
  const items = rows.filter(Boolean).map(([name, value]) => [h("dt", name), h("dd", value)]);
  return card("full", "Details", null, h("dl.details", items));
}

/** A word in a coloured capsule. */
export const pill = (tone, text) => h(`span.pill.${tone}`, text);

const COPIED_MS = 1500;
// It outlives the next update of the page, which would otherwise wipe the button's answer at once.
let copied = {};

/** `content`, with a button that copies its text. */
export const copyable = (name, content) => {
  const word = copied.text === content.textContent && Date.now() < copied.until ? copied.word : "Copy";
  return [content, h("button.copy", { type: "button", "aria-label": `Copy the ${name}` }, word)];
};

/** Handles a click on such a button. Browsers offer `navigator.clipboard` only over HTTPS and on loopback. */
export async function copy(button) {
  const source = button.previousElementSibling;
  try {
    await navigator.clipboard.writeText(source.textContent);
    button.textContent = "Copied";
  } catch {
    getSelection().selectAllChildren(source);
    button.textContent = document.execCommand("copy") ? "Copied" : "Selected";
  }
  copied = { text: source.textContent, word: button.textContent, until: Date.now() + COPIED_MS };
}

/** A bar filled to `fraction`. */
export const meter = (fraction) => h("div.meter", h("i", { style: `width:${100 * Math.min(1, fraction || 0)}%` }));

/** Labelled figures, side by side. Each is `[label, value, tone]`; empty ones are skipped. */
export const figures = (...items) =>
  h(
    "dl.figures",
    items.filter(Boolean).map(([label, value, tone]) => h("div", h("dt", tone && h(`i.swatch.${tone}`), label), h("dd", value))),
  );

/** Each column is `[heading, classes, cell]`, where `cell` makes a row's content. */
export const table = (columns, rows) =>
  h(
    "table",
    h(
      "thead",
      h(
        "tr",
        columns.map(([heading, classes]) => h(`th.${classes}`, heading)),
      ),
    ),
    h(
      "tbody",
      rows.map((row) =>
        h(
          "tr",
          columns.map(([, classes, cell]) => h(`td.${classes}`, cell(row))),
        ),
      ),
    ),
  );
