// Each layer's live weight against its threshold, and who is missing.

import { card, figures, h, pill } from "./dom.js";
import { percent, plural, short } from "./format.js";

const ABSENT_NAMED = 6;

export function whoCanSign({ epoch, emergency, hears_all, devices, members, fewest_members }, { hashrate_of_majority }) {
  const needed = (layer) => (emergency ? layer.needed_in_emergency : layer.needed);
  // Any node but a device's host knows only of those that it hears or finds in the newest seal.
  const hedged = ({ live, total }, text) => (hears_all || live === total ? text : live ? `at least ${text}` : "none heard");
  const row = (name, layer, text, threshold) =>
    bar(name, layer, needed(layer), hears_all, `${hedged(layer, text)}, needs ${threshold}`);
  const heads = members.signers.filter((signer) => signer.live).length;
  return card(
    "",
    "Who can sign",
    emergency ? pill("warn", "Emergency thresholds") : `epoch ${epoch} is in office`,
    row("Federation", devices, `${devices.live} of ${devices.total} devices online`, needed(devices)),
    row(
      "Committee",
      members,
      `${percent(members.live, members.total)} of the weight online`,
      `over ${emergency ? "a third" : "50%"}`,
    ),
    !hears_all && h("p.muted", "Only a device's host hears every signer, so more may be online than this node can tell."),
    figures(
      [hears_all ? "Members online" : "Members heard", `${heads} of ${members.signers.length}`],
      ["Fewest for a majority", plural(fewest_members, "member")],
      ["Heaviest member", percent(members.signers[0].weight, members.total)],
    ),
    hashrate_of_majority !== null &&
      h("p.caption", `Half of this committee's weight stands for ${percent(hashrate_of_majority, 1)} of the hashrate.`),
  );
}

function bar(name, { signers, live, total }, needed, hearsAll, text) {
  const [tone, word] = live >= needed ? ["good", "Quorum"] : hearsAll ? ["bad", "Below quorum"] : ["plain", "Unknown"];
  const blame = tone === "bad" ? "bad" : "";
  const seats = signers
    .toSorted((a, b) => b.live - a.live)
    .map(({ key, name, weight, live }) =>
      h(`i.${live ? (blame ? "plain" : tone) : `off.${blame}`}`, {
        style: `width:${(100 * weight) / total}%`,
        title: `${name ?? short(key)}: weight ${weight}, ${live ? "online" : "not heard"}`,
      }),
    );
  return h(
    "div.layer",
    h("div.row", h("h3", name), h("span.muted", text), pill(tone, word)),
    h("div.seats", seats, h("b.threshold", { style: `left:${(100 * needed) / total}%`, title: "threshold" })),
    hearsAll && absentees(signers.filter((signer) => !signer.live), blame),
  );
}

// Members come heaviest first, which is the order in which to call them.
function absentees(absent, tone) {
  const named = absent.slice(0, ABSENT_NAMED).map(({ key, name }) => h("code", { title: key }, name ?? short(key, 4)));
  const others = absent.length - named.length;
  return absent.length > 0 && h(`p.absent.${tone}`, "Missing:", named, others > 0 && `and ${others} more`);
}
