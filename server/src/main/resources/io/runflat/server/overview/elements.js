// Builds DOM nodes. Every string becomes a text node or an attribute value, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

/** Nested arrays in `children` are flattened, and null and false are omitted. */
function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function createSpan(className, ...children) {
  return createElement("span", { class: className }, children);
}

export function createNote(text) {
  return createElement("p", { class: "muted" }, text);
}

/** A long name is clipped, and its tooltip has all of it. */
export function createName(name) {
  return createElement("bdi", { class: "name", title: name }, name);
}

/** `segments` are pairs of a class name and a fraction of the width. */
export function createBar(...segments) {
  let startFraction = 0;
  const rectangles = segments.map(([className, fraction]) => {
    const rectangle = createSvgElement("rect", { class: className, x: startFraction, width: fraction, height: 1 });
    startFraction += fraction;
    return rectangle;
  });
  return createSvgElement("svg", { class: "bar", viewBox: "0 0 1 1", preserveAspectRatio: "none" }, rectangles);
}

/** `columns` are pairs of a title and a class name. */
export function createTable(columns, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell, index) => createElement(tag, { class: columns[index][1] ?? "" }, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", columns.map(([title]) => title))),
    createElement("tbody", {}, rows.map((cells) => createRow("td", cells))),
  );
}
