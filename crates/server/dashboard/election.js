// The election under way and the one before it, and where a pool or any other key stands.

import { answer, card, copyable, detailsCard, figures, h, keyLink, meter, pill, prose, table } from "./dom.js";
import { count, day, duration, percent, plural, sentence } from "./format.js";
import { signerState } from "./signers.js";

// With fewer, an election's rate is mostly luck.
const BLOCKS_FOR_A_RATE = 30;
// A member that mines at less than this part of its earlier rate is listed as having slowed down.
const SLOWED = 3 / 4;

export function race({ epoch, blocks_counted, epoch_blocks, seats, leaders, unenrolled, election_rates }, signers, { role }, { params, speed }) {
  const sitting = new Set(signers.members.signers.map((signer) => signer.key));
  const { open, closed } = election_rates;
  const isMeasured = open.blocks >= BLOCKS_FOR_A_RATE;
  const blockSeconds = isMeasured ? open.seconds / blocks_counted : params.block_seconds;
  const left = ((epoch_blocks - blocks_counted) * blockSeconds) / speed;
  const newcomers = leaders.slice(0, seats).filter(({ key }) => !sitting.has(key)).length;
  const most = Math.max(...[...leaders, ...unenrolled].map(({ weight }) => weight));
  const row = ({ key, weight }) => {
    const isOwn = role?.pool?.keys.some((it) => it.key === key);
    const mark = isOwn ? pill("accent", "Yours") : !sitting.has(key) && pill("plain", "New");
    return h("li", keyLink(key), mark || meter(weight / most), h("span", count(weight)));
  };
  const list = (title, candidates) => candidates.length > 0 && [h("h3", title), h("ol.leaders", candidates.map(row))];
  return card(
    "",
    `Election for epoch ${epoch}`,
    `closes in about ${duration(Math.ceil(left))}`,
    meter(blocks_counted / epoch_blocks),
    h(
      "p.caption",
      h("span", `${count(blocks_counted)} of ${count(epoch_blocks)} blocks counted; not final`),
      h("span", `${newcomers ? plural(newcomers, "newcomer") : "no newcomer"} so far`),
    ),
    list(`Would win the ${plural(seats, "seat")}, with their blocks`, leaders.slice(0, seats)),
    list("Runners-up", leaders.slice(seats)),
    list("Cannot win until their signers enrol", unenrolled),
    figures(
      [`Winners' blocks a ${day(speed)}`, isMeasured ? count(open.rate) : "too early"],
      ["Usual", count(open.usual_rate)],
      ["Void below", count(open.min_rate)],
    ),
    closed && lastElection(closed, signers, speed),
  );
}

function lastElection({ epoch, rate, min_rate, void: isVoid }, office, speed) {
  const verdict = isVoid ? ["warn", "Void"] : office.epoch >= epoch ? ["good", "In office"] : ["plain", "Elected"];
  const text = `${count(rate)} a ${day(speed)}, ${count(min_rate)} needed`;
  const winners = !isVoid && [office, office.elected].find((set) => set?.epoch === epoch)?.members.signers;
  return h(
    "div.recycle",
    h("div.row", h("h3", `Epoch ${epoch}`), h("span.muted", text), pill(...verdict)),
    winners && h("p.absent", "Won by", winners.map(({ key }) => keyLink(key))),
  );
}

// What an operator who has been paged needs, to decide whether the hashrate has quit or is being silenced.
export function voidElection({ election_rates: { closed }, void: { since, voters, voted, needed, total, self_vote_ms, objection } }, { now_ms }, { speed }) {
  const lost = ({ elected_rate, rate }) => elected_rate - rate;
  const slowed = voters.filter((voter) => voter.rate < SLOWED * voter.elected_rate).sort((a, b) => lost(b) - lost(a));
  const wait = Math.ceil((self_vote_ms - now_ms) / 1000);
  const ownVote =
    self_vote_ms === null
      ? "This node casts no vote by itself, or says so only on its operator's port."
      : objection
        ? `This node did not vote by itself at the last close, because ${objection}.`
        : wait > 0
          ? `This node will vote by itself at the first close that is at least ${duration(wait)} from now, if its own blocks have been reaching the chain.`
          : "This node votes by itself at each close from now on, if its own blocks have been reaching the chain.";
  return card(
    "full",
    "Why was nobody elected?",
    `elections have been void since that of epoch ${since}`,
    answer(
      "warn",
      `Blocks came at ${percent(closed.rate, closed.usual_rate)} of the usual rate`,
      `The committee in office stays, and payments go on. ${ownVote}`,
    ),
    figures(
      [`Winners' blocks a ${day(speed)}`, count(closed.rate)],
      ["Usual", count(closed.usual_rate)],
      ["Voted for a lower rate", percent(voted, total)],
      ["Votes needed", `over ${percent(needed - 1, total)}`],
    ),
    slowed.length
      ? table(
          [
            ["Stopped or slowed", "", ({ key }) => keyLink(key)],
            ["Weight", "number", ({ weight }) => percent(weight, total)],
            [`A ${day(speed)}, when elected`, "number", ({ elected_rate }) => count(elected_rate)],
            ["Now", "number", ({ rate }) => count(rate)],
          ],
          slowed,
        )
      : h("p.muted", "No member has slowed down much, so the missing blocks were an earlier committee's."),
  );
}

const prospect = (rank, seats) => (rank <= seats ? pill("good", "Would win a seat") : pill("warn", "Would win no seat"));

/** Only the operator's port of a pool's own node has this. */
export function ownPool({ epoch, seats, last_seat_weight, keys, signatures }) {
  const columns = [
    ["Key", "", ({ key, reason }) => [keyLink(key), reason && h("div.why.muted", sentence(reason))]],
    ["Blocks", "number", ({ weight }) => count(weight)],
    ["Rank", "number", ({ rank }) => rank],
    ["If it closed now", "number", ({ eligible, rank }) => (eligible ? prospect(rank, seats) : pill("bad", "Not eligible"))],
  ];
  const lastSeat = last_seat_weight ? `the last seat has ${plural(last_seat_weight, "block")}` : "a seat is still free";
  return card("full.presence", "Your pool", `in the election for epoch ${epoch}, ${lastSeat}`, table(columns, keys), signatures && delivery(signatures));
}

function delivery({ arrive, reason, devices, devices_needed, runs_twice }) {
  const reached = `acknowledged by ${plural(devices, "device")}, needs ${devices_needed}`;
  return h(
    "div.recycle",
    h("div.row", h("h3", "Your signatures"), h("span.muted", reached), arrive ? pill("good", "They arrive") : pill("bad", "They are lost")),
    reason && h("p", prose(sentence(reason))),
    runs_twice && h("p", "The devices hear your key from two processes. Stop one of them."),
  );
}

/** What a search finds for a key in hex. Unless it is known to be a producer's, one with no seat and no place in the lists gives nothing. */
export function keyDetails(key, { epoch, seats, leaders, unenrolled }, office, isProducer) {
  const among = (list) => list?.find((it) => it.key === key);
  const [device, leader, barred] = [office.devices.signers, leaders, unenrolled].map(among);
  const seat = (set, title) => {
    const member = among(set?.members.signers);
    return member && [title, `a member of epoch ${set.epoch}, with ${percent(member.weight, set.members.total)} of the weight`];
  };
  const rank = leaders.indexOf(leader) + 1;
  const standing = leader
    ? [`rank ${rank}, with ${plural(leader.weight, "block")} `, prospect(rank, seats)]
    : barred
      ? `It has ${plural(barred.weight, "block")}, and cannot win until its signer enrols.`
      : "It is not among the leaders, so it would win no seat if the election closed now.";
  const offices = [device && ["In office", device.name ?? "a device"], seat(office, "In office"), seat(office.elected, "Elected")];
  // A member of an earlier set signs the payouts until the baton has left it.
  offices.push(seat(office.baton_holder, "Holds the baton"));
  if (!isProducer && !leader && !barred && !offices.some(Boolean)) return null;
  const signer = device ?? [office, office.baton_holder, office.elected].map((set) => among(set?.members.signers)).find(Boolean);
  const reason = signer?.withholding ? signer.last_answer : signer?.waiting && signer.hindrance;
  const presence = signer && ["Its signer", [signerState(signer, office.hears_all), reason && h("div.why.muted", prose(sentence(reason.message)))]];
  return detailsCard([["Key", copyable("key", h("code", key))], ...offices, presence, !device && [`Election for epoch ${epoch}`, standing]]);
}
