// The front page. It opens with the two questions that everyone has, then gives the reasons.

import { chart } from "./chart.js";
import { answer, card, figures, h, pill, table } from "./dom.js";
import { ownPool, race, voidElection } from "./election.js";
import { deviceChange } from "./federation.js";
import { btc, count, duration, percent, plural, sentence, short, stateInBrief } from "./format.js";
import { memberList, whoCanSign } from "./signers.js";
import { addresses } from "./vault.js";

const LATEST = 6;
// Signers post a rate near their own estimates, so a smaller gap means nothing.
const PRICE_GAP = 3 / 2;
const NO_BOOKS = "This node cannot show the vault's books yet. That is usual for some seconds after a change of committee.";

export async function overview({ get, history, status, genesis }) {
  const [samples, vault, signers, election, federation, latest] = await Promise.all([
    history(),
    // After a change of committee, the node takes some seconds to derive the new address.
    get("vault").catch((error) => (error.code === "not_ready" ? null : Promise.reject(error))),
    get("signers"),
    get("election"),
    get("federation"),
    newestByState(get, status),
  ]);
  return [
    vault ? money(vault) : card("hero", "Is the money all there?", null, answer("plain", "Not known just now", NO_BOOKS)),
    payments(status, samples.at(-1), vault),
    election.void && voidElection(election, status, genesis),
    deviceChange(federation, status),
    status.role?.pool && ownPool(status.role.pool),
    prices(status, vault),
    queue(samples),
    wait(samples),
    ...whoCanSign(signers, status),
    race(election, signers, status, genesis),
    vault ? addresses(vault, status, genesis) : card("", "Vault addresses", null, h("p.muted", NO_BOOKS)),
    newest(latest, status),
    memberList(signers, status.role?.seats),
  ];
}

// Under load the end of the queue is all at depth 1, which shows nothing of how withdrawals move.
async function newestByState(get, { withdrawals: { recorded, saved, accepted, paid }, joining }) {
  const noneIfOld = (error) => (error.code === "pruned" || (joining && error.code === "not_ready") ? { items: [] } : Promise.reject(error));
  const newest = [1, 2].flatMap((back) => [recorded, saved, accepted, paid].map((end) => end - back));
  const wanted = new Set([...new Set(newest.filter((seq) => seq >= 0))].slice(0, LATEST));
  for (let seq = recorded - 1; wanted.size < LATEST; seq--) wanted.add(seq);
  const numbers = [...wanted].filter((seq) => seq >= 0).sort((a, b) => b - a);
  const starts = numbers.filter((seq) => !numbers.includes(seq - 1));
  const pages = await Promise.all(starts.map((from) => get(`withdrawals?from=${from}&limit=${LATEST}`).catch(noneIfOld)));
  const bySeq = new Map(pages.flatMap((page) => page.items).map((request) => [request.withdrawal.seq, request]));
  return numbers.map((seq) => bySeq.get(seq)).filter(Boolean);
}

function money({ holdings, owed, secure_reserve: reserve }) {
  const whole = Math.max(holdings, owed, 1);
  const verdict =
    holdings >= owed
      ? answer("good", "Yes, all of it", owed ? `The vault holds ${percent(holdings, owed)} of what Larkspur owes.` : "Larkspur owes nothing.")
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

export function payments({ withdrawals: { recorded, saved, accepted, paid }, delay, deposit_delay }, sample, vault) {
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
  const isShort = vault && vault.holdings < vault.owed;
  const [tone, outlook] = isShort ? ["bad", "The vault is short, so not all that is owed can be paid."] : ["warn", vault ? "Nothing is lost." : ""];
  const verdict = delay
    ? answer(tone, "No, they are late", `${sentence(delay.message)} ${outlook}`)
    : deposit_delay
      ? answer(tone, "Deposits are late", `${sentence(deposit_delay.message)} ${outlook}`)
      : isShort
        ? answer(tone, "Do not count on it", outlook)
        : answer(vault ? "good" : "moving", vault ? "Yes, in order" : "None is late", oldest);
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
  const market = vault?.market_rate ?? null;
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
      vault && ["Market fee rate", market === null ? "no estimate" : perVbyte(market)],
      vault && ["Deposit", `${count(vault.forward_fee)} sat`],
      ["Withdrawal to P2WPKH", `${count(withdrawal_fee)} sat`],
      ["Transfer", `${count(transfer_fee)} sat`],
      ["New account", `${count(account_fee)} sat`],
    ),
    vault &&
      h(
        "div.recycle",
        h(
          "div.row",
          h("h3", "Left of the daily fee limit"),
          h("span", `payouts ${left(vault.limit_left_for_payouts)}`),
          h("span", `sweeps and consolidations ${left(vault.limit_left_for_sweeps)}`),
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

function newest(requests, { withdrawals }) {
  return card(
    "",
    "Latest withdrawals",
    "the newest in each state",
    !requests.length
      ? h("p.muted", withdrawals.recorded ? "They are in old blocks, which this node does not have." : "None has been recorded yet.")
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
