// Small pieces that every panel is built from. Whatever a node says reaches the page only through `h`, as text.

/** `h("td.number", ...children)`. Children that are false or missing are left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

/** In decimal units, as flags take them. */
export function size(bytes) {
  const power = Math.max(0, Math.min(4, Math.floor(Math.log10(bytes * 1.0005) / 3)));
  const scaled = bytes / 1000 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 9.95 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function duration(seconds) {
  if (seconds == null) return "–";
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${+seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return `${Math.round(seconds / 60)} min`;
}

export const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

export const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

/** Layers that all start at the left, given as `{class: amount}`, the rearmost first. */
export function bar(whole, layers) {
  const layer = ([kind, amount]) => {
    const element = h(`i.${kind}`);
    element.style.width = `${Math.min(100, (100 * amount) / (whole || 1))}%`;
    return element;
  };
  return h("div.bar", Object.entries(layers).map(layer));
}

/** The voter that takes writes. A deposed leader's last report may still be about, so the highest term wins. */
export function leaderOf(nodes) {
  const leaders = nodes.filter((node) => node.group?.state === "leader" && node.ready && !node.is_silent);
  return leaders.toSorted((a, b) => b.group.term - a.group.term)[0];
}

/** "well", "behind" or "down". */
export function health(node) {
  if (node.is_silent || node.disk.is_full) return "down";
  // A primary that paces its large transactions is doing its job.
  return node.ready && (!node.cause || node.is_pacing) ? "well" : "behind";
}

export const byName = (a, b) => a.name.localeCompare(b.name, "en", { numeric: true });
