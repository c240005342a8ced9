// Asks this node about the whole cluster once a second, and draws the answer.

import { drawLag } from "./chart.js";
import { arrange, nodeTable } from "./nodes.js";
import { count, duration, h, health, leaderOf, sentence, size } from "./parts.js";
import { recentRefusals, refusalList, statementRate, statementTable } from "./statements.js";
import { tableList, tablesSetAside } from "./tables.js";
import { transactionList } from "./transactions.js";

const POLL_MS = 1000;
const PATIENCE_MS = 8000;
const CAUSES_SHOWN_MAX = 6;
const NAMES_SHOWN_MAX = 4;

const fill = (id, ...children) => document.getElementById(id).replaceChildren(...children);

function showVerdict(state, words) {
  fill("verdict", h(`span.dot.${state}`), words);
  document.title = `Freshet: ${words}`;
}

function figures(nodes) {
  const live = nodes.filter((node) => !node.is_silent);
  const replicas = nodes.filter((node) => node.role === "replica");
  const answering = replicas.filter((node) => node.ready && !node.is_silent);
  const slowest = answering.toSorted((a, b) => b.lag_seconds - a.lag_seconds)[0];
  const source = leaderOf(nodes) ?? live.find((node) => node.role === "decoder");
  const written = source?.open_transactions.reduce((sum, open) => sum + open.received_bytes, 0);
  const regions = new Set(nodes.map((node) => node.region)).size;
  const figure = (label, value, note) => h("div", h("span", label), h("strong", value), h("span", note));
  const leader = leaderOf(nodes);
  const voters = leader?.group.voters.filter((voter) => !voter.is_learner) ?? [];
  const inContact = voters.filter((voter) => voter.is_self || (voter.is_in_contact && !voter.is_stuck));
  const group = [
    figure("Leader", leader?.name ?? "none", leader ? `in term ${leader.group.term}` : "writes wait"),
    figure("Voters in contact", leader ? `${inContact.length} of ${voters.length}` : "–", leader?.one_more_loss),
  ];
  return [
    ...(nodes.some((node) => node.group) ? group : []),
    figure("Worst lag", duration(slowest?.lag_seconds), slowest && `on ${slowest.name}`),
    figure("Replicas answering", `${answering.length} of ${replicas.length}`, `in ${count(regions, "region")}`),
    figure("Commits a second", source?.commits_per_second.toLocaleString("en") ?? "–", source && `on ${source.name}`),
    figure("Statements a second", ...statementRate(nodes)),
    figure(
      "Open large transactions",
      source?.open_count ?? "–",
      written > 0 && `${source.open_count > source.open_transactions.length ? "over " : ""}${size(written)} so far`,
    ),
  ];
}

/** A line for each distinct complaint, in the order of the tree, so that the root of a trouble comes first. */
function causes(troubled, nodes) {
  const named = (text) =>
    text.replace(/[\w.-]+:\d+/g, (address) => nodes.find((it) => it.peer === address)?.name ?? address);
  const complaint = (node) =>
    node.is_silent ? `not heard from for ${duration(node.age_ms / 1000)}` : named(node.cause ?? "not ready");
  const line = (what) => {
    const sharers = troubled.filter((node) => complaint(node) === what);
    const [first, names] = [sharers[0], sharers.map((node) => node.name)];
    const who = names.length > NAMES_SHOWN_MAX ? `${first.name} and ${names.length - 1} more` : names.join(", ");
    const next = first.is_silent ? "check that it runs, and that the nodes between it and this one do" : first.advice;
    return h(`div.${health(first)}`, h("b", who), h("p", sentence(what), next && h("span", sentence(next))));
  };
  const distinct = [...new Set(troubled.map(complaint))];
  const unshown = distinct.length - CAUSES_SHOWN_MAX;
  return [
    ...distinct.slice(0, CAUSES_SHOWN_MAX).map(line),
    ...(unshown > 0 ? [h("p.empty", `and ${unshown} more`)] : []),
  ];
}

function draw(unsorted) {
  const rows = arrange(unsorted);
  const nodes = rows.map((row) => row.node);
  const troubled = nodes.filter((node) => health(node) !== "well");
  if (nodes.some((node) => node.group) && !leaderOf(nodes)) showVerdict("down", "There is no leader, so writes wait");
  else if (troubled.length === 0 && tablesSetAside(nodes) > 0)
    showVerdict("behind", `${count(tablesSetAside(nodes), "table")} set aside`);
  else if (troubled.length === 0 && recentRefusals(nodes) > 0)
    showVerdict("behind", `${count(recentRefusals(nodes), "statement")} refused in the last five minutes`);
  else if (troubled.length === 0)
    showVerdict("well", nodes.length > 1 ? `All ${nodes.length} nodes are well` : "All is well");
  else {
    const state = troubled.some((node) => health(node) === "down") ? "down" : "behind";
    showVerdict(
      state,
      troubled.length > 1 ? `${troubled.length} nodes need a look` : `${troubled[0].name} needs a look`,
    );
  }
  fill("seen-from", `as seen from ${unsorted[0].name}`);
  fill("figures", ...figures(nodes));
  fill("causes", ...causes(troubled, nodes), ...tableList(nodes), ...refusalList(nodes));
  fill("nodes", nodeTable(rows));
  fill("statements", statementTable(nodes));
  fill("transactions", ...transactionList(nodes));
  drawLag(document.getElementById("chart"), nodes);
}

async function poll() {
  // A person who is copying a cause would lose the selection.
  if (!document.hidden && getSelection().isCollapsed) {
    const answer = await fetch("cluster", { signal: AbortSignal.timeout(PATIENCE_MS) })
      .then((response) => response.json())
      .catch(() => null);
    document.body.classList.toggle("stale", !answer);
    if (answer) draw(answer.nodes);
    else showVerdict("down", "This node does not answer; any other shows the same page");
  }
}

for (;;) {
  await poll().catch(console.error);
  await new Promise((resume) => setTimeout(resume, POLL_MS));
}
