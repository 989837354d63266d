// Each layer's live weight against its threshold, who is missing, and who does not sign.

import { card, figures, h, keyLink, pill, prose, table } from "./dom.js";
import { count, duration, percent, plural, sentence, short } from "./format.js";

const HINDRANCES = { paused: "Paused", no_basalt: "No Basalt", halted: "Halted", not_voting: "Not attesting" };

/** A card for the set in office, and one for an earlier set that still holds the baton while payments are late, and one for winners that are long unseated. */
export function whoCanSign(office, { delay, alarms, election_rates }) {
  const elected = alarms.some((it) => it.name === "election_unseated") && office.elected;
  const holder = delay && office.baton_holder;
  return [
    signerSet(office, "is in office", delay, election_rates.hashrate_of_majority),
    holder && signerSet(holder, "holds the baton", delay, null),
    elected && signerSet(elected, "is elected, and is not seated", delay, null),
  ];
}

function signerSet({ epoch, emergency, hears_all, devices, members, fewest_members }, role, delay, hashrate_of_majority) {
  const needed = (layer) => (emergency ? layer.needed_in_emergency : layer.needed);
  // Any node but a device's host knows only of those that it hears or finds in the newest seal.
  const hedged = ({ live, total }, text) => (hears_all || live === total ? text : live ? `at least ${text}` : "none heard");
  const row = (name, layer, text, threshold) =>
    bar(name, layer, needed(layer), verdict(layer, needed(layer), hears_all, delay), hears_all, `${hedged(layer, text)}, needs ${threshold}`);
  const online = ({ signers }) => (signers.some((signer) => signer.waiting) ? "can sign" : "online");
  const heads = members.signers.filter((signer) => signer.live || signer.waiting).length;
  return card(
    "presence",
    "Who can sign",
    emergency ? pill("warn", "Emergency thresholds") : `epoch ${epoch} ${role}`,
    row("Federation", devices, `${devices.live} of ${devices.total} devices ${online(devices)}`, needed(devices)),
    row(
      "Committee",
      members,
      `${percent(members.live, members.total)} of the weight ${online(members)}`,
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

function verdict({ live, withholding }, needed, hearsAll, isLate) {
  if (live < needed) return hearsAll ? ["bad", "Below quorum"] : ["plain", "Unknown"];
  if (live - withholding < needed) return ["bad", "Too few sign"];
  // Only a device asks the signers, so any other node cannot tell whether they are the cause.
  return isLate && !hearsAll ? ["plain", "Online"] : ["good", "Quorum"];
}

function bar(name, { signers, total }, needed, [tone, word], hearsAll, text) {
  const blame = tone === "bad" ? "bad" : "";
  const signs = ({ live, waiting, withholding }) => live && !waiting && !withholding;
  const state = ({ live, waiting, hindrance, last_answer }) =>
    waiting ? hindrance.message : live ? `online${last_answer ? `; ${last_answer.message}` : ""}` : "not heard";
  const seats = signers
    .toSorted((a, b) => signs(b) - signs(a))
    .map((it) =>
      h(`i.${signs(it) ? (blame ? "plain" : tone) : `off.${blame}`}`, {
        style: `width:${(100 * it.weight) / total}%`,
        title: `${it.name ?? short(it.key)}: weight ${it.weight}, ${state(it)}`,
      }),
    );
  const byReason = (label, holds, reason) =>
    [...new Set(signers.filter(holds).map(reason))].map((why) => [
      names(label, signers.filter((it) => holds(it) && reason(it) === why), blame),
      h("p.muted", prose(sentence(why))),
    ]);
  return h(
    "div.layer",
    h("div.row", h("h3", name), h("span.muted", text), pill(tone, word)),
    h("div.seats", seats, h("b.threshold", { style: `left:${(100 * needed) / total}%`, title: "threshold" })),
    hearsAll && [
      names("Missing:", signers.filter((it) => !it.live && !it.waiting), blame),
      byReason("Cannot sign:", (it) => it.waiting, (it) => it.hindrance.message),
      byReason("Not signing:", (it) => it.withholding, (it) => it.last_answer.message),
    ],
  );
}

// Members come heaviest first, which is the order in which to call them.
function names(label, signers, tone) {
  const named = signers.map(({ key, name }) => keyLink(key, name));
  return signers.length > 0 && h(`p.absent.${tone}`, label, named);
}

/** Whether a device or a member signs, as a pill. */
export function signerState({ live, waiting, hindrance, withholding }, hearsAll) {
  if (withholding) return pill("bad", "Not signing");
  if (waiting) return pill("warn", HINDRANCES[hindrance.cause] ?? "Not ready");
  return live ? pill("good", "Online") : pill(hearsAll ? "warn" : "plain", hearsAll ? "Missing" : "Not heard");
}

/** A row for each member in office, the heaviest first. `seats` are this node's own. */
export function memberList({ epoch, hears_all, members }, seats = []) {
  const answer = ({ last_answer: last }) =>
    last
      ? [`${last.answer}, ${duration(last.seconds_ago)} ago`, last.refusal && h("div.why.muted", prose(sentence(last.message)))]
      : "not asked";
  const share = ({ asked, signed }) => asked > 0 && `${percent(signed, asked)} of ${count(asked)}`;
  const columns = [
    ["Key", "", ({ key }) => [keyLink(key, short(key)), seats.some((it) => it.key === key) && [" ", pill("accent", "Yours")]]],
    ["Weight", "number", ({ weight }) => `${count(weight)} (${percent(weight, members.total)})`],
    hears_all && ["Last answer", "number.wide", answer],
    hears_all && ["Requests signed", "number", share],
    ["State", "number", (it) => signerState(it, hears_all)],
  ];
  const note = hears_all
    ? "These are the answers to this device's latest proposals. It usually asks only as many members as it needs."
    : "Only a device asks members to sign, so look at a device's dashboard for their answers.";
  return card("full.presence", "Members", `epoch ${epoch}`, table(columns.filter(Boolean), members.signers), h("p.caption", note));
}
