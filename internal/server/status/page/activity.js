// What the cluster is doing: statements, lock waits, hot rows and jobs.
import { amount, duration, html, latency, meter, table } from "./draw.js";

const maxMinorRows = 5;
const $ = (id) => document.getElementById(id);
const opened = new Set(); // the statements that have been clicked, to show them whole

// quiet draws a zero faintly, so that the eye finds the figures that matter.
const quiet = (x, format = amount) => (x >= 0.05 ? format(x) : html("span", "faint", x > 0 ? "<0.1" : "–"));
const rowName = (row) => html("span", "", row.table || "(schema)", " ", html("span", "faint", row.row));

function statement(text) {
  const code = html("code", opened.has(text) ? "sql whole" : "sql", text);
  code.title = text;
  code.onclick = () => {
    if (!opened.delete(text)) opened.add(text);
    code.classList.toggle("whole");
  };
  return code;
}

// inDatabase puts a statement over its database's name, which leaves it the most width.
const inDatabase = (s) => html("div", "two-lines", statement(s.statement), html("small", "faint", s.database || "no database"));

function showStatements(top, sinceStart) {
  const rows = sinceStart ? top.statements : top.recent_statements;
  const weight = (s) => (sinceStart ? s.total_seconds : s.mean_running ?? 0);
  const heaviest = Math.max(...rows.map(weight));
  table($("statements"), [
    ["Statement", "stretch", inDatabase],
    [sinceStart ? "Total time" : "Running", "", (s) => meter(weight(s) / heaviest, sinceStart ? latency(1000 * weight(s)) : weight(s).toFixed(2))],
    [sinceStart ? "Calls" : "Calls/s", "number", (s) => (sinceStart ? amount(s.calls) : quiet(s.calls_per_second))],
    ["p50", "number", (s) => latency(s.p50_ms)],
    ["p99", "number", (s) => latency(s.p99_ms)],
    ["Examined", "number", (s) => quiet(s.per_call.rows_examined)],
    ["Returned", "number", (s) => quiet(s.per_call.rows_returned)],
    ["Trips", "number", (s) => quiet(s.per_call.store_trips)],
    ["Locks", "number", (s) => quiet(s.per_call.lock_ms, latency)],
    ["Retries", "number", (s) => quiet(s.per_call.retries)],
    ["Errors", "number", (s) => (s.errors ? html("span", "bad", amount(s.errors)) : quiet(0))],
  ], rows, sinceStart ? "No statement has run." : "No statement has ended in the last 10 seconds.");
  const notes = [];
  if (rows.length && !sinceStart) notes.push("Running is the mean number of calls under way, over the last 10 to 20 seconds.");
  if (rows.length) notes.push("Rows, trips to the store, lock time and retries are for a mean call.");
  if (top.missing_nodes.length) notes.push(`Left out: ${top.missing_nodes.join(", ")}.`);
  $("statements-note").textContent = notes.join(" ");
}

const who = (party) => (party.connection ? `${party.user} #${party.connection}` : "the server");

// showLockWaits groups the waits by who is in the way, since one transaction is usually in the way of many.
function showLockWaits(top) {
  const groups = Map.groupBy(top.lock_waits, (w) => JSON.stringify([w.database, w.blocker.connection, w.table, w.row]));
  const blocks = [...groups.values()].slice(0, maxMinorRows - 1).map((waits) => {
    const { blocker } = waits[0];
    const state = blocker.idle ? html("span", blocker.age_ms > 1000 ? "bad" : "", `idle in its transaction for ${latency(blocker.age_ms)}`) : "running";
    const others = waits.length > 1 ? ` and ${waits.length - 1} more` : "";
    return html("div", "block",
      html("p", "", html("b", "", who(blocker)), " holds ", `${waits[0].database}.`, rowName(waits[0])),
      ...(blocker.connection ? [html("p", "detail", state, blocker.idle ? ", after " : " ", statement(blocker.statement))] : []),
      html("p", "detail", `blocks ${who(waits[0].waiter)}${others}, for ${latency(waits[0].waited_ms)}, in `, statement(waits[0].waiter.statement)));
  });
  $("lock-waits").replaceChildren(...(blocks.length ? blocks : [html("p", "nothing", "Nobody is waiting for a lock.")]));
}

function showHotRows(top) {
  table($("hot-rows"), [
    ["Row", "stretch", (r) => html("div", "two-lines", rowName(r), html("small", "faint", r.database))],
    ["Waits/s", "number", (r) => quiet(r.waits_per_second)],
    ["Mean wait", "number", (r) => latency(r.mean_wait_ms)],
    ["Now", "number", (r) => quiet(r.waiting_now)],
  ], top.hot_rows.slice(0, maxMinorRows), "No row has been waited for in the last 10 seconds.");
}

function showSlow(top) {
  table($("slow"), [
    ["Statement", "stretch", inDatabase],
    ["Ended, UTC", "", (s) => s.ended.slice(5, 19).replace("T", " ")],
    ["User", "", (s) => s.user],
    ["Took", "number", (s) => latency(s.took_ms)],
    ["Examined", "number", (s) => quiet(s.rows_examined)],
    ["Trips", "number", (s) => quiet(s.store_trips)],
    ["Locks", "number", (s) => quiet(s.lock_ms, latency)],
    ["Error", "number", (s) => (s.error ? html("span", "bad", String(s.error)) : quiet(0))],
  ], top.slow_statements.slice(0, maxMinorRows), "No statement has outlasted its long_query_time.");
}

function showRunning(top) {
  $("running-section").hidden = top.running_statements.length === 0;
  table($("running"), [
    ["Statement", "stretch", inDatabase],
    ["Session", "", who],
    ["Node", "", (s) => s.node],
    ["Running for", "number", (s) => latency(s.age_ms)],
  ], top.running_statements.slice(0, maxMinorRows));
}

function showJobs(top) {
  $("jobs-section").hidden = top.jobs.length === 0;
  const share = (j) => Math.min(1, j.done / j.total);
  table($("jobs"), [
    ["Database", "", (j) => j.database],
    ["Job", "stretch", (j) => html("span", "", `${j.kind} ${j.object} `, html("span", "faint", j.id ? `#${j.id}` : ""))],
    ["Phase", "", (j) => j.phase],
    ["Progress", "", (j) => (j.total ? meter(share(j), `${Math.floor(100 * share(j))}%`) : "–")],
    ["Done", "number", (j) => (j.unit ? `${amount(j.done)}${j.total ? ` of about ${amount(j.total)}` : ""} ${j.unit}` : "–")],
    ["Running for", "number", (j) => duration(Math.round(j.running_seconds))],
    ["Node", "", (j) => j.node],
  ], top.jobs);
}

// showActivity takes null if the node would not or could not say.
export function showActivity(top, sinceStart) {
  $("activity").hidden = !top;
  if (!top) return;
  showJobs(top);
  showStatements(top, sinceStart);
  showLockWaits(top);
  showHotRows(top);
  showRunning(top);
  showSlow(top);
}
