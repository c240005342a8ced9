// Behind PostgreSQL: the tables that replicas do not answer for, why, and what mends it.

import { h, sentence } from "./parts.js";

const live = (nodes) => nodes.filter((node) => !node.is_silent && node.tables);

export const tablesSetAside = (nodes) => Math.max(0, ...live(nodes).map((node) => node.tables.set_aside));

/** Nodes mostly agree, so each table has one line, as the first node that lists it has it. */
export function tableList(nodes) {
  const listed = live(nodes).flatMap((node) => node.tables.not_streaming);
  const tables = listed.filter((table, index) => listed.findIndex((it) => it.name === table.name) === index);
  const unshown = Math.max(0, ...live(nodes).map(({ tables }) => tables.copying + tables.set_aside)) - tables.length;
  const line = ({ name, reason, remedy }) =>
    h(
      remedy ? "div.down" : "div.behind",
      h("b", name),
      h("p", `${remedy ? "Set aside" : "Being copied"}, because ${reason}.`, remedy && h("span", sentence(remedy))),
    );
  return [...tables.map(line), ...(unshown > 0 ? [h("p.empty", `and ${unshown} more in freshet_tables`)] : [])];
}
