// The front page. It opens with the two questions that everyone has, then gives the reasons.

import { chart } from "./chart.js";
import { card, figures, h, meter, pill, table } from "./dom.js";
import { btc, count, date, day, duration, moment, percent, plural, sentence, short, stateInBrief } from "./format.js";
import { deviceChange } from "./federation.js";
import { memberList, whoCanSign } from "./signers.js";

const LATEST = 6;
const LEADERS = 6;
// With fewer, an election's rate is mostly luck.
const BLOCKS_FOR_A_RATE = 30;
// A member that mines at less than this part of its earlier rate is listed as having slowed down.
const SLOWED = 3 / 4;
// Of the time from an election to its deadline. It is the week's warning of `LarkspurDeadlineNear`.
const NEAR_DEADLINE = 1 / 4;
// Signers post a rate near their own estimates, so a smaller gap means nothing.
const PRICE_GAP = 3 / 2;
const ROLES = { current: ["good", "Current"], incoming: ["accent", "Incoming"], retired: ["plain", "Retired"] };

export async function overview({ get, history, status, genesis }) {
  const [samples, vault, signers, election, federation, latest] = await Promise.all([
    history(),
    get("vault"),
    get("signers"),
    get("election"),
    get("federation"),
    newestByState(get, status),
  ]);
  return [
    money(vault),
    payments(status, samples.at(-1), vault),
    election.void && voidElection(election, status, genesis),
    deviceChange(federation, status),
    prices(status, vault),
    queue(samples),
    wait(samples),
    ...whoCanSign(signers, status),
    race(election, signers, genesis),
    addresses(vault, status, genesis),
    newest(latest),
    memberList(signers),
  ];
}

const noneIfPruned = (error) => (error.code === "pruned" ? { items: [] } : Promise.reject(error));

// Under load the end of the queue is all at depth 1, which shows nothing of how withdrawals move.
async function newestByState(get, { withdrawals: { recorded, saved, accepted, paid } }) {
  const newest = [1, 2].flatMap((back) => [recorded, saved, accepted, paid].map((end) => end - back));
  const wanted = new Set([...new Set(newest.filter((seq) => seq >= 0))].slice(0, LATEST));
  for (let seq = recorded - 1; wanted.size < LATEST; seq--) wanted.add(seq);
  const numbers = [...wanted].filter((seq) => seq >= 0).sort((a, b) => b - a);
  const starts = numbers.filter((seq) => !numbers.includes(seq - 1));
  const pages = await Promise.all(starts.map((from) => get(`withdrawals?from=${from}&limit=${LATEST}`).catch(noneIfPruned)));
  const bySeq = new Map(pages.flatMap((page) => page.items).map((request) => [request.withdrawal.seq, request]));
  return numbers.map((seq) => bySeq.get(seq)).filter(Boolean);
}

const answer = (tone, headline, detail) => [
  h(`p.answer.${tone}`, h("i", { "aria-hidden": true }), headline),
  h("p.detail", detail),
];

function money({ holdings, owed, secure_reserve: reserve }) {
  const whole = Math.max(holdings, owed, 1);
  const verdict =
    holdings >= owed
      ? answer(
          "good",
          "Yes, all of it",
          `The vault holds ${(owed ? (100 * holdings) / owed : 100).toFixed(2)}% of what Larkspur owes.`,
        )
      : answer("bad", "No", `The vault holds ${btc(owed - holdings)} less than Larkspur owes.`);
  return card(
    "hero",
    "Is the money all there?",
    null,
    verdict,
    h(
      "div.stack",
      h("i.accent", { style: `flex:${Math.min(owed, holdings) / whole}` }),
      h(`i.${holdings >= owed ? "good" : "bad"}`, { style: `flex:${Math.abs(holdings - owed) / whole}` }),
    ),
    figures(
      ["In the vault", btc(holdings, 2)],
      ["Owed", btc(owed, 2), "accent"],
      ["Fee reserve", btc(reserve, reserve < 1e8 ? 5 : 2), "good"],
    ),
  );
}

export function payments({ withdrawals: { recorded, saved, accepted, paid }, delay, deposit_delay }, sample, { holdings, owed }) {
  const stages = [
    ["Recorded", recorded - Math.max(saved, accepted), "recorded"],
    ["Saved", saved - accepted, "saved"],
    ["Pending", accepted - paid, "pending"],
  ].map(([label, number, tone]) => [label, Math.max(0, number), tone]);
  // A sample from before the last payout speaks of a withdrawal that has since been paid.
  const waited = sample?.withdrawals.paid === paid && sample.oldest_wait_seconds;
  const oldest = waited
    ? `The oldest in the queue has waited ${duration(waited)} for Basalt.`
    : "Nothing holds the queue up.";
  const [tone, outlook] =
    holdings >= owed ? ["warn", "Nothing is lost."] : ["bad", "The vault is short, so not all that is owed can be paid."];
  const verdict = delay
    ? answer(tone, "No, they are late", `${sentence(delay.message)} ${outlook}`)
    : deposit_delay
      ? answer(tone, "Deposits are late", `${sentence(deposit_delay.message)} ${outlook}`)
      : holdings >= owed
        ? answer("good", "Yes, in order", oldest)
        : answer(tone, "Do not count on it", outlook);
  return card(
    "hero",
    "Are payments flowing?",
    null,
    verdict,
    h(
      "div.stack",
      stages.map(([, number, tone]) => number > 0 && h(`i.${tone}`, { style: `flex:${number}` })),
    ),
    figures(...stages.map(([label, number, tone]) => [label, count(number), tone]), ["Paid so far", count(paid)]),
  );
}

export function prices({ prices: { base_rate, backlog, rate, withdrawal_fee, transfer_fee, account_fee }, fees }, vault) {
  const perVbyte = (perThousand) => `${count(+(perThousand / 1000).toFixed(2))} sat/vB`;
  const left = (sats) => `${btc(sats, 4)} of ${btc(fees.daily_fee_limit / 2, 4)}`;
  const market = vault.market_rate;
  const isApart = market > PRICE_GAP * base_rate || base_rate > PRICE_GAP * market;
  const why = [
    rate > base_rate && `a backlog of ${count(backlog)} has raised the price from ${perVbyte(base_rate)}`,
    market === null
      ? "this node cannot tell whether the price is still the market's"
      : isApart && `the market is now ${market > base_rate ? "above" : "below"} the price, which only a payout with six confirmations changes`,
  ].filter(Boolean);
  return card(
    "full",
    "What does it cost?",
    why.join("; ") || "the price follows Basalt's market fee rate",
    figures(
      ["Price", perVbyte(rate)],
      ["Market fee rate", vault.market_rate === null ? "no estimate" : perVbyte(vault.market_rate)],
      ["Deposit", `${count(vault.forward_fee)} sat`],
      ["Withdrawal to P2WPKH", `${count(withdrawal_fee)} sat`],
      ["Transfer", `${count(transfer_fee)} sat`],
      ["New account", `${count(account_fee)} sat`],
    ),
    h(
      "div.recycle",
      h(
        "div.row",
        h("h3", "Left of the daily fee limit"),
        h("span", `payouts ${left(vault.limit_left_for_payouts)}`),
        h("span", `sweeps ${left(vault.limit_left_for_sweeps)}`),
        h("span.muted", "it refills over 144 Basalt blocks"),
      ),
    ),
  );
}

function queue(samples) {
  const beyondPaid =
    (state) =>
    ({ withdrawals }) =>
      Math.max(0, withdrawals[state] - withdrawals.paid);
  const legend = ["recorded", "saved", "pending"].map((tone) => h("span", h(`i.swatch.${tone}`), tone));
  const layers = [
    ["recorded", beyondPaid("recorded")],
    ["saved", beyondPaid("saved")],
    ["pending", beyondPaid("accepted")],
  ];
  return card("", "Withdrawals in the queue", legend, chart(samples, layers, count));
}

function wait(samples) {
  const worst = Math.max(0, ...samples.map((sample) => sample.oldest_wait_blocks));
  const aside = worst ? `at worst, ${plural(worst, "Basalt block")} missed` : "none missed a Basalt block";
  return card(
    "",
    "Longest wait since depth 12",
    aside,
    chart(samples, [["pending", (sample) => sample.oldest_wait_seconds]], duration),
  );
}

function race({ epoch, blocks_counted, epoch_blocks, seats, leaders, election_rates }, signers, { params, speed }) {
  const sitting = new Set(signers.members.signers.map((signer) => signer.key));
  const { open, closed } = election_rates;
  const isMeasured = open.blocks >= BLOCKS_FOR_A_RATE;
  const blockSeconds = isMeasured ? open.seconds / blocks_counted : params.block_seconds;
  const left = ((epoch_blocks - blocks_counted) * blockSeconds) / speed;
  const newcomers = leaders.slice(0, seats).filter(({ key }) => !sitting.has(key)).length;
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
    h(
      "ol.leaders",
      leaders
        .slice(0, LEADERS)
        .map(({ key, weight }) =>
          h(
            "li",
            h("code", { title: key }, short(key, 4)),
            meter(weight / leaders[0].weight),
            h("span", percent(weight, open.blocks)),
          ),
        ),
    ),
    figures(
      [`Winners' blocks a ${day(speed)}`, isMeasured ? count(open.rate) : "too early"],
      ["Usual", count(open.usual_rate)],
      ["Void below", count(open.min_rate)],
    ),
    closed && lastElection(closed, signers.epoch, speed),
  );
}

function lastElection({ epoch, rate, min_rate, void: isVoid }, office, speed) {
  const verdict = isVoid ? ["warn", "Void"] : office >= epoch ? ["good", "In office"] : ["plain", "Elected"];
  const text = `${count(rate)} a ${day(speed)}, ${count(min_rate)} needed`;
  return h("div.recycle", h("div.row", h("h3", `Epoch ${epoch}`), h("span.muted", text), pill(...verdict)));
}

// What an operator who has been paged needs, to decide whether the hashrate has quit or is being silenced.
function voidElection({ election_rates: { closed }, void: { since, voters, voted, needed, total, self_vote_ms, objection } }, { now_ms }, { speed }) {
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
            ["Stopped or slowed", "", ({ key }) => h("code", { title: key }, short(key, 4))],
            ["Weight", "number", ({ weight }) => percent(weight, total)],
            [`A ${day(speed)}, when elected`, "number", ({ elected_rate }) => count(elected_rate)],
            ["Now", "number", ({ rate }) => count(rate)],
          ],
          slowed,
        )
      : h("p.muted", "No member has slowed down much, so the missing blocks were an earlier committee's."),
  );
}

const epochs = (all) => (all.length > 1 ? `epochs ${all[0]} to ${all.at(-1)}` : `epoch ${all[0]}`);

function addresses(vault, status, { params, speed }) {
  const deadline = (address) => {
    const blocks = address.deadline - status.basalt_height;
    const matters = address.role === "current" || address.coins_worth_sweeping > 0;
    const seconds = (blocks * params.basalt_block_seconds) / speed;
    const at = status.now_ms + 1000 * seconds;
    return [
      h(
        matters && blocks < NEAR_DEADLINE * params.emergency_delay_blocks ? "span.pill.warn" : "span",
        { title: `Basalt height ${address.deadline}` },
        blocks > 0 ? `in ${duration(seconds)}` : "passed",
      ),
      blocks > 0 && h("div.muted", { title: `At the usual pace of blocks, ${moment(at)}` }, `about ${date(at)}`),
    ];
  };
  return card(
    "",
    "Vault addresses",
    `${plural(
      vault.addresses.reduce((sum, { coins }) => sum + coins, 0),
      "coin",
    )} in all`,
    recycle(vault),
    table(
      [
        ["Epoch", "", ({ epoch, role }) => [h("b.epoch", epoch), pill(...ROLES[role])]],
        ["Address", "wide", ({ address }) => h("code", { title: address }, short(address, 5))],
        ["Coins", "number", ({ coins }) => count(coins)],
        ["Value", "number", ({ value }) => btc(value, value < 1e6 ? 8 : 2)],
        ["Deadline", "number", deadline],
      ],
      vault.addresses.toReversed(),
    ),
    figures(
      ["Deposits credited", count(vault.deposits_credited)],
      ["Deposits confirming", count(Math.max(0, vault.deposits - vault.deposits_credited))],
      ["Payouts pending", count(vault.pending_payouts)],
    ),
    h("p.caption", "These addresses are not for deposits, and a payment to one cannot be reclaimed. Get your own with larkspur wallet deposit."),
    h("p.caption", `Payments to the deposit addresses of ${epochs(vault.forwarding)} are forwarded.`),
  );
}

export function recycle({ addresses, recycle: progress }) {
  const retired = addresses.filter(({ role }) => role === "retired");
  const left = retired.reduce((sum, address) => sum + address.coins_worth_sweeping, 0);
  const incoming = addresses.find(({ role }) => role === "incoming");
  const box = (title, text, fraction) =>
    h("div.recycle", h("div.row", h("h3", title), h("span.muted", text)), fraction !== undefined && meter(fraction));
  if (incoming) return box("Handing over", `the baton is on its way to epoch ${incoming.epoch}`, 0);
  if (left) {
    const value = retired.reduce((sum, address) => sum + address.value, 0);
    const swept = progress?.swept ?? 0;
    const delay = retired.find((address) => address.sweep_delay)?.sweep_delay;
    const why = delay
      ? `Sweeps are held up: ${delay.message}.`
      : progress?.done_at > 0 && "These coins came late, or became worth sweeping, after the rest had moved.";
    const text = `${count(swept)} of ${plural(swept + left, "coin")} swept; ${btc(value)} is still at old addresses`;
    return [box("Recycling", text, swept / (swept + left)), why && h("p.caption", why)];
  }
  const dust = retired.reduce((sum, address) => sum + address.value, 0);
  const rest = dust ? `${btc(dust)} stays at old addresses, in coins that are not worth sweeping now` : "every coin is at the current address";
  return progress ? box("Recycle done", `${plural(progress.swept, "coin")} swept; ${rest}`, dust ? undefined : 1) : box("No recycle under way", rest);
}

function newest(requests) {
  return card(
    "",
    "Latest withdrawals",
    "the newest in each state",
    !requests.length
      ? h("p.muted", "None has been recorded yet.")
      : table(
          [
            ["Number", "", ({ id, withdrawal }) => h("a", { href: `#/withdrawal/${id}` }, `#${count(withdrawal.seq)}`)],
            ["To", "wide", ({ withdrawal: { address, script } }) => h("code", short(address ?? script, 5))],
            ["Amount", "number", ({ withdrawal }) => btc(withdrawal.amount, 8, 8)],
            [
              "State",
              "number",
              (it) => (it.state === "recorded" ? pill("recorded", `Depth ${it.depth}`) : pill(...stateInBrief(it))),
            ],
          ],
          requests,
        ),
  );
}
