// What clients ask of the nodes: the statements that fail, and those that take the most time.

import { bar, count, h } from "./parts.js";

const SHOWN_MAX = 8;
const SUMMED = ["calls", "seconds", "reports", "errors", "refusals"];

const serving = (nodes) => nodes.filter((node) => !node.is_silent && node.statements);
const sum = (nodes, field) => serving(nodes).reduce((all, node) => all + node.statements[field], 0);
const number = (value) => value.toLocaleString("en");

export const recentRefusals = (nodes) => sum(nodes, "recent_refusals");

function time(seconds) {
  const [scaled, unit] = seconds < 1 ? [seconds * 1000, "ms"] : [seconds, "s"];
  return `${number(scaled < 100 ? +scaled.toPrecision(2) : Math.round(scaled))} ${unit}`;
}

/** A value and a note, for the figures at the top. */
export const statementRate = (nodes) => [number(sum(nodes, "per_second")), `in ${count(sum(nodes, "sessions"), "session")}`];

/** A line for the causes, if any node has refused a statement of late. */
export function refusalList(nodes) {
  const names = serving(nodes)
    .filter((node) => node.statements.recent_refusals > 0)
    .map((node) => node.name);
  if (names.length === 0) return [];
  const who = names.length > 2 ? `${names[0]} and ${names.length - 1} more` : names.join(", ");
  const what = `Refused ${count(recentRefusals(nodes), "statement")} in the last five minutes, as not supported.`;
  const next = "There, run: SELECT query, last_error FROM pg_stat_statements WHERE refusals > 0";
  return [h("div.behind", h("b", who), h("p", what, h("span", next)))];
}

/** Each statement once, with the counts of all the nodes that list it. Those that are refused come first. */
function merged(nodes) {
  const byId = new Map();
  for (const one of serving(nodes).flatMap((node) => node.statements.notable)) {
    const all = byId.get(one.query_id) ?? { ...one, totals: {} };
    for (const field of SUMMED) all.totals[field] = (all.totals[field] ?? 0) + one.totals[field];
    all.seconds_max = Math.max(all.seconds_max, one.seconds_max);
    all.report_reason ??= one.report_reason;
    all.sqlstate ??= one.sqlstate;
    byId.set(one.query_id, all);
  }
  const byTime = [...byId.values()].toSorted((a, b) => b.totals.seconds - a.totals.seconds);
  const failing = byTime
    .filter(({ totals }) => totals.errors > 0)
    .toSorted((a, b) => b.totals.refusals - a.totals.refusals || b.totals.errors - a.totals.errors)
    .slice(0, SHOWN_MAX / 2);
  return [...new Set([...failing, ...byTime])].slice(0, SHOWN_MAX);
}

function row({ query_id, command, totals, seconds_max, report_reason, sqlstate }, whole) {
  const { calls, seconds, reports, errors, refusals } = totals;
  const failures = refusals > 0 ? `${number(refusals)} refused` : errors > 0 && `${number(errors)} failed, ${sqlstate}`;
  const share = reports < calls ? `${number(reports)} as reports` : "report";
  return h(
    "tr",
    h("td", h("code", query_id)),
    h("td.quiet", command),
    h("td.number", number(calls)),
    h("td.number", calls > 0 ? time(seconds / calls) : "–"),
    h("td.number", calls > 0 ? time(seconds_max) : "–"),
    h("td", calls > 0 && h("div.gauge", bar(whole, { staged: seconds }), h("span", h("b", time(seconds))))),
    h(refusals > 0 ? "td.state.down" : "td.state.behind", failures),
    h("td.quiet", reports > 0 && `${share}: ${report_reason}`),
  );
}

export function statementTable(nodes) {
  const shown = merged(nodes);
  if (shown.length === 0) return h("p.empty", "None has run.");
  const whole = serving(nodes).reduce((all, node) => all + node.statements.totals.seconds, 0);
  const titles = ["queryid", "Command", "Calls", "Mean", "Slowest", "Share of all time", "Errors", "Why it is not short"];
  const heading = (title) => h(["Calls", "Mean", "Slowest"].includes(title) ? "th.number" : "th", title);
  return h(
    "table",
    h("thead", h("tr", titles.map(heading))),
    h(
      "tbody",
      shown.map((statement) => row(statement, whole)),
    ),
  );
}
