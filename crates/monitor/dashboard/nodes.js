// The tree of nodes, region by region.

import { bar, byName, duration, h, health, size } from "./parts.js";

/**
 * Rows of `{node, rails}`: the primary's region first, and each node below its upstream. For each level of the tree,
 * `rails` says whether another branch is still to come.
 */
export function arrange(nodes) {
  const rank = (node) => ["primary", "decoder", "replica"].indexOf(node.role);
  const sorted = nodes.toSorted((a, b) => rank(a) - rank(b) || byName(a, b));
  const upstream = (node) => sorted.find((other) => other.name === node.follows && other.region === node.region);
  const [rows, placed] = [[], new Set()];
  const place = (node, rails) => {
    if (placed.has(node)) return;
    placed.add(node);
    rows.push({ node, rails });
    const followers = sorted.filter((other) => other.follows === node.name && other.region === node.region);
    for (const follower of followers) place(follower, [...rails, follower !== followers.at(-1)]);
  };
  for (const region of new Set(sorted.map((node) => node.region))) {
    const local = sorted.filter((node) => node.region === region);
    // Replicas that follow each other in a loop have no root, and come last.
    for (const node of [...local.filter((node) => !upstream(node)), ...local]) place(node, []);
  }
  return rows;
}

function state(node) {
  if (node.is_silent) return "silent";
  if (node.seed) return `base backup ${Math.floor((100 * node.seed.copied_bytes) / (node.seed.total_bytes || 1))}%`;
  if (node.disk.is_full) return "disk full";
  if (!node.ready) return "not ready";
  if (node.duty === "standby") return "standby";
  if (node.duty === "alone") return "no standby";
  return node.holdup && node.role !== "primary" ? "behind" : health(node) === "well" ? "ready" : "waiting";
}

function gauge(whole, layers, used, rest) {
  return h("td", h("div.gauge", bar(whole, layers), h("span", h("b", size(used)), ` ${rest}`)));
}

function role(node, isRoot) {
  const retained = node.disk.source_retained_bytes;
  if (retained != null) return `decoder of PostgreSQL, holding ${size(retained)} of WAL`;
  if (node.group) return node.is_silent ? "voter" : `voter, ${node.group.state}`;
  return isRoot && node.follows ? `${node.role} of ${node.follows}` : node.role;
}

function row({ node, rails }) {
  const { memory, disk } = node;
  const name = h(
    "div.name",
    rails.map((goesOn) => h(goesOn ? "i.on" : "i")),
    h(`span.dot.${health(node)}`),
    h("b", node.name),
  );
  name.title = `HTTP ${node.http}, peers ${node.peer}, at position ${node.position}`;
  const resident = {
    received: memory.peak_bytes,
    [memory.resident_bytes > memory.budget_bytes ? "over" : "staged"]: memory.resident_bytes,
  };
  const stream = disk.log_bytes + disk.spool_bytes;
  const stored = stream + disk.store_bytes;
  return h(
    node.is_silent ? "tr.silent" : "tr",
    h("td", name),
    h("td.quiet", role(node, rails.length === 0)),
    h(`td.state.${health(node)}`, state(node)),
    h("td.number", node.is_silent ? "–" : duration(node.lag_seconds)),
    gauge(memory.budget_bytes, resident, memory.resident_bytes, `of ${size(memory.budget_bytes)}`),
    gauge(disk.retain_bytes, { staged: stream }, stream, `of ${size(disk.retain_bytes)}`),
    gauge(
      stored + disk.free_bytes,
      { [disk.is_full ? "over" : "staged"]: stored },
      stored,
      `with ${size(disk.free_bytes)} free`,
    ),
  );
}

export function nodeTable(rows) {
  const titles = ["Node", "Role", "State", "Lag", "Memory against budget", "Log and spools against cap", "Disk"];
  const heading = (region) => h("tr.region", Object.assign(h("th", region ?? "no region"), { colSpan: titles.length }));
  const hasRegions = rows.some(({ node }) => node.region);
  const regions = [...new Set(rows.map(({ node }) => node.region))];
  return h(
    "table",
    h(
      "thead",
      h(
        "tr",
        titles.map((title) => h(title === "Lag" ? "th.number" : "th", title)),
      ),
    ),
    regions.map((region) =>
      h("tbody", hasRegions && heading(region), rows.filter(({ node }) => node.region === region).map(row)),
    ),
  );
}
