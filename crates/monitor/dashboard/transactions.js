// How far each open large transaction has come on each node.

import { bar, h, size } from "./parts.js";

const TRANSACTIONS_SHOWN_MAX = 4;
/** Beyond this, only the nodes that are furthest behind are shown. */
const NODES_SHOWN_MAX = 18;

function progress({ node, open }, whole) {
  const [layers, words] = {
    primary: [{ staged: open.received_bytes }, `${size(open.received_bytes)} logged`],
    decoder: [{ received: open.received_bytes }, `${size(open.received_bytes)} decoded`],
    replica: [
      { received: open.received_bytes, staged: open.staged_bytes },
      `${size(open.staged_bytes)} staged of ${size(open.received_bytes)}`,
    ],
  }[node.role];
  return h("div.progress", h("b", node.name), bar(whole, layers), h("span", words));
}

function transaction(xid, holders) {
  const most = (field) => Math.max(...holders.map(({ open }) => open[field]));
  const done = ({ node, open }) => (node.role === "replica" ? open.staged_bytes : -1);
  const shown = new Set(holders.toSorted((a, b) => done(a) - done(b)).slice(0, NODES_SHOWN_MAX));
  const facts = [
    `${size(most("received_bytes"))} written`,
    `${size(most("cut_bytes"))} cut by rollbacks`,
    holders.every(({ node }) => node.role === "replica") && "ended upstream",
    holders.length > shown.size && `${holders.length - shown.size} more replicas are further on`,
  ];
  return h(
    "article",
    h("h3", `Transaction ${xid} `, h("small", facts.filter(Boolean).join(" · "))),
    h(
      "div.holders",
      holders.filter((holder) => shown.has(holder)).map((holder) => progress(holder, most("received_bytes"))),
    ),
  );
}

export function transactionList(nodes) {
  const live = nodes.filter((node) => !node.is_silent);
  const all = live.flatMap((node) => node.open_transactions.map((open) => ({ node, open })));
  const xids = [...new Set(all.map(({ open }) => open.xid))].sort((a, b) => a - b).slice(0, TRANSACTIONS_SHOWN_MAX);
  if (xids.length === 0) return [h("p.empty", "None is open.")];
  const unshown = Math.max(...live.map((node) => node.open_count)) - xids.length;
  return [
    ...xids.map((xid) =>
      transaction(
        xid,
        all.filter(({ open }) => open.xid === xid),
      ),
    ),
    unshown > 0 ? h("p.empty", `and ${unshown} younger ones`) : "",
  ];
}
