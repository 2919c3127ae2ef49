// Elements, numbers and plots. Text only ever enters the page as text nodes.

export function html(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const dotted = (tone, text) => html("span", "", html("i", `dot ${tone}`), text);

export const amount = (x) => x.toLocaleString("en-US", { maximumFractionDigits: x < 10 ? 1 : 0 });
export const dollars = (x) => "$" + (x > 0 && x < 10 ? x.toFixed(2) : amount(x));
export const millis = (ms) => (ms < 1000 ? `${amount(ms)} ms` : `${amount(ms / 1000)} s`);
export const latency = (ms) => (ms < 1 ? `${ms.toFixed(2)} ms` : ms < 120e3 ? millis(ms) : duration(ms / 1000));
export const count = (n, noun) => `${amount(n)} ${noun}${n === 1 ? "" : "s"}`;

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${amount(n / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(seconds) {
  const [length, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([length]) => seconds >= length) ?? [1, "s"];
  return `${amount(seconds / length)} ${unit}`;
}

// ceiling returns a round number above x, whose half is round too.
function ceiling(x) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(x, 1)));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((n) => n * unit >= x);
}

// trace draws values that end at the right edge, and leaves a gap at each null.
function trace(values, tone, box) {
  const runs = [[]];
  values.forEach((value, i) => {
    const x = box.right - ((values.length - 1 - i) * (box.right - box.left)) / (box.steps - 1);
    if (value === null) runs.push([]);
    else runs.at(-1).push([x.toFixed(1), (box.bottom - ((box.bottom - box.top) * value) / box.most).toFixed(1)]);
  });
  const drawn = runs.filter((run) => run.length > 0);
  const line = drawn.map((run) => `M${run[0]}L${run.join("L")}`).join("");
  const area = drawn.map((run) => `M${run[0][0]},${box.bottom}L${run.join("L")}V${box.bottom}Z`).join("");
  return svg("g", { class: tone }, svg("path", { class: "area", d: area }), svg("path", { class: "line", d: line }));
}

// plot fills an svg element with five minutes of series, given as {tone: values}.
export function plot(element, stepSeconds, format, series) {
  const most = ceiling(1.05 * Math.max(...Object.values(series).flat(), 0));
  const box = { left: 50, right: element.clientWidth, top: 6, bottom: element.clientHeight - 18, steps: 300 / stepSeconds, most };
  const parts = [];
  for (const share of [0, 0.5, 1]) {
    const y = box.bottom - share * (box.bottom - box.top);
    parts.push(svg("line", { x1: box.left, x2: box.right, y1: y, y2: y }));
    parts.push(svg("text", { x: box.left - 7, y: y + 3.5, "text-anchor": "end" }, share ? format(share * most) : "0"));
  }
  parts.push(svg("text", { x: box.left, y: box.bottom + 15 }, "5 min ago"));
  parts.push(svg("text", { x: box.right, y: box.bottom + 15, "text-anchor": "end" }, "now"));
  element.replaceChildren(...parts, ...Object.entries(series).map(([tone, values]) => trace(values, tone, box)));
}

export function spark(values, stepSeconds) {
  const box = { left: 0, right: 90, top: 2, bottom: 19, steps: 60 / stepSeconds, most: Math.max(...values, 10) };
  return values.some((value) => value > 0) ? svg("svg", { class: "spark" }, trace(values, "water", box)) : "";
}

// meter draws a share of a whole, with a label.
export function meter(share, label) {
  const fill = html("i", "");
  fill.style.width = `${100 * share}%`;
  return html("span", "meter", html("span", "", fill), label);
}

// table fills a table element. A column is [heading, class, row => content].
export function table(element, columns, rows, ifEmpty) {
  if (rows.length === 0 && ifEmpty) return element.replaceChildren(html("caption", "nothing", ifEmpty));
  const head = html("tr", "", ...columns.map(([heading, className]) => html("th", className, heading)));
  const body = rows.map((row) => html("tr", "", ...columns.map(([, className, cell]) => html("td", className, cell(row)))));
  element.replaceChildren(html("thead", "", head), html("tbody", "", ...body));
}
