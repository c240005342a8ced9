// Each replica's lag over the last five minutes. The scale is logarithmic, since 20 ms and 20 s both matter.

import { byName, duration } from "./parts.js";

/** As in monitor/history.rs. */
const [STEP_SECONDS, STEPS] = [2, 150];
const STEPS_SHOWN_MIN = 30;
/** With more replicas than this, the slowest are drawn. */
const LINES_MAX = 12;
const HEIGHT = 200;
const COLOURS = "#17909b #d9822b #6a6fd1 #4f9d55 #c95a8a #3d8bd9 #a68a2d #9a5fc0 #cf5c48 #5aa9a0 #7d8896 #8fae3f".split(
  " ",
);

let drawn = { key: null, plot: null };

function options(names, width) {
  const style = getComputedStyle(document.body);
  const axis = {
    stroke: style.getPropertyValue("--quiet"),
    font: `12px ${style.fontFamily}`,
    grid: { stroke: style.getPropertyValue("--rule"), width: 1 },
    ticks: { show: false },
  };
  const decades = (_, __, low, high) => [0.01, 0.1, 1, 10, 100, 1e3, 1e4, 1e5].filter((at) => at >= low && at <= high);
  const clock = (time) => new Date(1000 * time).toLocaleTimeString("en-GB");
  return {
    width,
    height: HEIGHT,
    padding: [10, 28, 0, 0],
    cursor: { y: false, drag: { x: false } },
    scales: { y: { distr: 3, range: (_, __, high) => [0.01, 10 ** Math.max(0, Math.ceil(Math.log10(high || 1)))] } },
    axes: [
      { ...axis, grid: { show: false }, size: 28, space: 110, values: (_, times) => times.map(clock) },
      { ...axis, size: 56, splits: decades, filter: (_, all) => all, values: (_, all) => all.map(duration) },
    ],
    series: [
      { value: (_, time) => (time ? clock(time) : "") },
      ...names.map((label, index) => ({
        label,
        stroke: COLOURS[index],
        width: 1.6,
        points: { show: false },
        value: (_, lag) => (lag == null ? "" : duration(lag)),
      })),
    ],
  };
}

export function drawLag(container, nodes) {
  const replicas = nodes.filter((node) => node.role === "replica");
  const worst = (node) => Math.max(0, ...node.lag_ms);
  const slowest = new Set(replicas.toSorted((a, b) => worst(b) - worst(a)).slice(0, LINES_MAX));
  const shown = replicas.filter((node) => slowest.has(node)).sort(byName);

  const stepsAgo = (node) => Math.floor(node.age_ms / 1000 / STEP_SECONDS);
  const steps = Math.min(STEPS, Math.max(STEPS_SHOWN_MIN, ...shown.map((node) => node.lag_ms.length + stepsAgo(node))));
  const back = Array.from({ length: steps }, (_, index) => steps - 1 - index);
  const line = (node) =>
    back
      .map((ago) => node.lag_ms[node.lag_ms.length - 1 - ago + stepsAgo(node)])
      .map((ms) => (ms == null ? null : Math.max(ms, 10) / 1000));
  const data = [back.map((ago) => Date.now() / 1000 - ago * STEP_SECONDS), ...shown.map(line)];

  const [names, width] = [shown.map((node) => node.name), container.clientWidth];
  const key = JSON.stringify([names, width, getComputedStyle(document.body).color]);
  if (key === drawn.key) return drawn.plot.setData(data);
  drawn.plot?.destroy();
  drawn = { key, plot: new uPlot(options(names, width), data, container) };
}
