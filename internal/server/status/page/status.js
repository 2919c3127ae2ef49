import { showActivity } from "./activity.js";
import { amount, bytes, count, dollars, dotted, duration, html, millis, plot, spark, table } from "./draw.js";

const pollMillis = 2000;
const maxRows = 25;
const maxWarnings = 8;
const causes = ["log", "locks", "uploads", "backpressure"];
const tones = { up: "good", open: "good", warming: "sand", draining: "sand", closed: "idle", unknown: "idle" };

const $ = (id) => document.getElementById(id);
const state = (row) => dotted(tones[row.state] ?? "bad", row.state);
const wait = (figures, key) => (figures.commits_per_second > 0 ? millis(figures[key]) : "–");
const matches = (...texts) => texts.some((text) => text.toLowerCase().includes($("filter").value.toLowerCase()));

const figureColumns = [
  ["Commits/s", "number", (row) => amount(row.commits_per_second)],
  ["p50", "number", (row) => wait(row, "p50_ms")],
  ["p99", "number", (row) => wait(row, "p99_ms")],
  ["A month", "number", (row) => dollars(row.dollars_per_month + (row.storage_dollars_per_month ?? 0))],
];

function showVerdict(s) {
  const up = s.nodes.filter((node) => node.state !== "down").length;
  const verdict = s.warnings.length ? count(s.warnings.length, "warning") : "All is well";
  const nodes = (up < s.nodes.length ? `${up} of ` : "") + count(s.nodes.length, "node");
  $("verdict").replaceChildren(dotted(s.warnings.length ? "bad" : "good", `${verdict} · ${nodes} · ${count(s.databases.length, "database")}`));
  $("time").textContent = s.time.slice(0, 19).replace("T", " ") + " UTC";
  $("warnings").replaceChildren(...s.warnings.slice(0, maxWarnings).map((warning) => html("li", "", warning)));
}

function showPlots(s) {
  const points = s.timeline ?? [];
  const waits = (key) => points.map((point) => (point.commits_per_second > 0 ? point[key] : null));
  $("commits").textContent = amount(s.commits_per_second);
  $("commits-note").textContent = `From ${count(s.nodes.reduce((sum, node) => sum + node.connections, 0), "client")}. ` +
    `${amount(points.reduce((sum, point) => sum + point.failed_commits, 0))} failed in the last five minutes.`;
  plot($("commits-plot"), s.step_seconds, amount, { water: points.map((point) => point.commits_per_second) });

  $("p99").textContent = wait(s, "p99_ms");
  $("p50").textContent = wait(s, "p50_ms");
  plot($("waits-plot"), s.step_seconds, millis, { silt: waits("p99_ms"), water: waits("p50_ms") });
  const blamed = s.cause_ms ? causes : [];
  $("causes").replaceChildren(...blamed.map((cause) => {
    const share = html("i", cause);
    share.style.flexGrow = 100 * s.cause_ms[cause];
    return share;
  }));
  $("causes-note").replaceChildren(...blamed.map((cause) => dotted(cause, `${cause} ${amount(s.cause_ms[cause])}`)));
  $("causes-note").title = "Where the mean wait went, in milliseconds";

  $("cost").textContent = dollars(s.dollars_per_month + s.storage_dollars_per_month);
  $("stored").textContent = bytes(s.stored_bytes);
  $("cost-note").textContent = `Requests ${dollars(s.dollars_per_month)}, storage ${dollars(s.storage_dollars_per_month)}, at S3's prices.`;
  plot($("cost-plot"), s.step_seconds, dollars, { sand: points.map((point) => point.dollars_per_month) });
}

// Rows keep their order, by name, so that they stay where the eye left them. If
// there are too many, the busiest are the ones shown.
function showDatabases(s) {
  const found = s.databases.filter((d) => matches(d.name, d.owner));
  const busiest = new Set([...found].sort((a, b) => b.dollars_per_month - a.dollars_per_month).slice(0, maxRows));
  const shown = found.filter((d) => busiest.has(d));
  const ifOpen = (cell) => (d) => (d.owner ? cell(d) : "–");
  const size = (key) => (d) => (d.size_measured ? bytes(d[key]) : "–");
  table($("databases"), [
    ["Name", "", (d) => d.name],
    ["State", "", state],
    ["Owner", "", (d) => d.owner || "–"],
    ["Standby", "", (d) => d.standby || "–"],
    ["Last minute", "", (d) => spark(d.rates ?? [], s.step_seconds)],
    ...figureColumns,
    ["Data", "number", size("data_bytes")],
    ["History", "number", size("history_bytes")],
    ["Pace", "number", (d) => `${d.pace}/s`],
    ["Checkpoint", "number", ifOpen((d) => duration(Math.round(d.checkpoint_lag_seconds)))],
    ["Backup", "", (d) => (d.backup.state === "behind" ? `${duration(Math.ceil(d.backup.lag_seconds))} behind` : d.backup.state)],
    ["Cached", "number", ifOpen((d) => bytes(d.cached_bytes))],
  ], shown);
  $("databases-note").textContent = shown.length < found.length ? `The ${maxRows} busiest of ${amount(found.length)}. Filter to see others.` : "";
  return shown;
}

function showNodes(s) {
  table($("nodes"), [
    ["Name", "", (node) => node.name],
    ["State", "", state],
    ["Zone", "", (node) => node.zone || "–"],
    ["Pressure", "number", (node) => (node.pressure >= 0.005 ? `${Math.round(100 * node.pressure)}% ${node.scarcest}` : "–")],
    ["MySQL address", "", (node) => node.mysql || "–"],
    ["Version", "", (node) => node.version.replace(/^v0\.0\.0-\d+-/, "") || "–"],
    ["Databases", "number", (node) => amount(node.databases)],
    ["Clients", "number", (node) => amount(node.connections)],
    ...figureColumns,
    ["Cached", "number", (node) => `${bytes(node.cached_bytes)} of ${bytes(node.cache_bytes)}`],
  ], s.nodes);
  s.nodes.forEach((node, i) => $("nodes").tBodies[0].rows[i].classList.toggle("down", node.state === "down"));
  const dead = s.nodes.find((node) => node.state === "down");
  // A node's name is the operator's own, but it is still not offered to a shell unless it is plain.
  const advice = dead ? ["A dead node is listed until it returns, or until ", html("code", "", `varve remove-node ${/^[\w.:-]+$/.test(dead.name) ? dead.name : "NAME"}`)] : [];
  $("nodes-note").replaceChildren(...advice);
}

// showScopes changes the list only when it must, or that would close it under the pointer.
function showScopes(s) {
  const names = ["", ...s.databases.map((d) => d.name).filter((name) => name !== "mysql")];
  const select = $("scope"), chosen = select.value;
  if (JSON.stringify(names) === JSON.stringify([...select.options].map((option) => option.value))) return;
  select.replaceChildren(...names.map((name) => new Option(name || "All databases", name, false, name === chosen)));
}

function showWindows(s, databases) {
  const ids = new Set(databases.map((d) => d.id));
  const dropped = s.restorable.filter((w) => w.dropped && matches(w.name)).slice(0, maxRows);
  const windows = [...s.restorable.filter((w) => !w.dropped && ids.has(w.id)), ...dropped];
  const now = Date.parse(s.time);
  const span = Math.max(60e3, ...windows.map((w) => now - Date.parse(w.earliest)));
  const ticks = [4, 3, 2, 1].map((quarters) => `${duration((span * quarters) / 4000)} ago`);
  const axis = html("div", "window", html("span", ""), html("div", "axis", ...[...ticks, "now"].map((tick) => html("span", "", tick))));
  const absence = s.restorable.length || s.databases.length < 2 ? "Nothing to show." : "Waiting to hear from the store.";
  $("windows").replaceChildren(...windows.map((w) => windowRow(w, now, span)), windows.length ? axis : html("p", "idle", absence));
}

function windowRow(w, now, span) {
  const from = Date.parse(w.earliest), to = Math.min(now, Date.parse(w.latest));
  const bar = html("div", `bar ${w.dropped ? "idle" : "sand"}`);
  bar.style.right = `${(100 * (now - to)) / span}%`;
  bar.style.width = `${(100 * (to - from)) / span}%`;
  bar.title = `${w.earliest} to ${w.latest}`;
  bar.onclick = (event) => {
    const at = new Date(Math.ceil(from + 1 + ((to - from - 2) * event.offsetX) / bar.clientWidth));
    // A name may have stood for another database then, or mean something to a shell.
    const [source, copy] = /^\w+$/.test(w.name) && !w.dropped ? [w.name, `${w.name}_restored`] : [w.id, "restored"];
    $("restore").replaceChildren(html("code", "", `varve restore ${source} --to ${at.toISOString()} --as ${copy}`));
  };
  const kept = w.dropped ? `dropped ${duration((now - to) / 1000)} ago` : `${duration((to - from) / 1000)} of ${duration(w.retention_seconds)}`;
  return html("div", "window", html("span", w.dropped ? "idle" : "", w.name), html("div", "track", bar), html("small", "", kept));
}

let last, top;

function show() {
  if (!last) return;
  document.querySelector("main").hidden = false;
  showPlots(last);
  showNodes(last);
  showScopes(last);
  showActivity(top, $("since-start").checked);
  showWindows(last, showDatabases(last));
}

async function get(path) {
  // Built without any user and password in the page's address, which fetch would refuse.
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(10e3) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

const getTop = () => get(`top.json?database=${encodeURIComponent($("scope").value)}`).catch(() => null);

async function refresh() {
  let answered = false;
  try {
    [last, top] = await Promise.all([get("status.json"), getTop()]);
    answered = true;
  } catch (error) {
    $("verdict").replaceChildren(dotted("bad", "No answer from this node; trying again"));
    $("warnings").replaceChildren(html("li", "", error.message));
  }
  document.querySelector("main").classList.toggle("stale", !answered);
  if (answered) {
    showVerdict(last);
    show();
  }
}

async function poll() {
  try {
    if (!document.hidden || !last) await refresh();
  } finally {
    setTimeout(poll, pollMillis);
  }
}

$("filter").oninput = $("recent").onchange = $("since-start").onchange = window.onresize = show;
$("scope").onchange = async () => {
  top = await getTop();
  show();
};
poll();
