// An area chart of the node's recent samples. The plot stretches; its labels are ordinary text, so they never do.

import { h } from "./dom.js";
import { duration } from "./format.js";

/** `layers` are `[tone, value]`, drawn back to front. A change of office is marked with a line. */
export function chart(samples, layers, label) {
  if (samples.length < 2) return h("div.chart.empty", "Gathering samples…");
  const [start, end] = [samples[0].at_ms, samples.at(-1).at_ms];
  const top = roundUp(Math.max(...layers.flatMap(([, value]) => samples.map(value))));
  const x = (sample) => +((100 * (sample.at_ms - start)) / (end - start || 1)).toFixed(2);
  const y = (value) => +(100 - (100 * value) / top).toFixed(2);

  const areas = layers.map(([tone, value]) => {
    const points = samples.map((sample) => `${x(sample)} ${y(value(sample))}`).join("L");
    return [h(`path.area.${tone}`, { d: `M0 100L${points}L100 100Z` }), h(`path.edge.${tone}`, { d: `M${points}` })];
  });
  const offices = samples.filter((sample, index) => index > 0 && sample.office !== samples[index - 1].office);

  return h(
    "div.chart",
    h(
      "div.y",
      [top, top / 2, 0].map((value) => h("span", label(value))),
    ),
    h(
      "div.plot",
      h(
        "svg",
        { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": true },
        [0, 50, 100].map((level) => h("line", { x1: 0, x2: 100, y1: level, y2: level })),
        areas,
      ),
      offices.map((sample) =>
        h(
          `span.mark.${x(sample) > 96 ? "late" : ""}`,
          { style: `left:${x(sample)}%` },
          (offices.length <= 5 || sample === offices.at(-1)) && h("b", `epoch ${sample.office}`),
        ),
      ),
    ),
    h("div.x", h("span", `${duration((end - start) / 1000)} ago`), h("span", "now")),
  );
}

// The least even, round number that is not below `value`, so that the middle line has a whole label too.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return [10, 12, 16, 20, 30, 40, 60, 80, 100].map((step) => (step * power) / 10).find((top) => top >= value && top % 2 === 0);
}
