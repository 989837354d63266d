// A deposit's page, and the lists of the deposits of a transaction, a credit or an address.

import { answer, back, card, copyable, detailsCard, h, meter, pill, searchLink, table, verdict } from "./dom.js";
import { BY_CHANCE, btc, count, duration, exactly, plural, sentence, short } from "./format.js";

const CONFIRMED_DEPTH = 6;
// An exchange can pay hundreds of accounts in one transaction.
const MOST_IN_FULL = 3;
const PAGE = 200;
const FIRST_GENESIS_OF_RULES_3 = 6;

const STATES = {
  unconfirmed: ["plain", "In the mempool"],
  received: ["accent", "Received"],
  confirming: ["accent", "In the vault"],
  credited: ["saved", "Credited"],
  saved: ["good", "Saved"],
  not_forwarded: ["warn", "Not forwarded"],
  reclaimed: ["plain", "Reclaimed"],
  lost: ["bad", "Lost"],
};
const STEPS = ["unconfirmed", "received", "confirming", "credited", "saved"];

/** A deposit that repays an advance is credited like any other. */
const isHeldUp = ({ problem, delay }) => delay || (problem && problem.cause !== "repays_advance");

/** A node that saw only a payment's reclaim does not know its size. */
const size = ({ paid, amount }, ...digits) => ((paid ?? amount) === null ? "amount unknown" : btc(paid ?? amount, ...digits));

export async function deposit({ get, genesis }, txid, vout) {
  try {
    const found = (await get(`deposits/${encodeURIComponent(txid)}`)).filter((it) => !vout || it.vout === +vout);
    if (found.length) return [back(), ...depositCards(found, vout, genesis)];
    return [back(), notFound("That output is not a deposit.")];
  } catch (error) {
    if (error.retryable !== false) throw error;
    if (error.code === "pruned") return [back(), verdict("Deposit", "This node cannot say", error.what_to_do)];
    return [back(), notFound(error.code === "not_found" ? error.what_to_do : "A transaction id is 64 hex digits.")];
  }
}

const notFound = (advice) => verdict("Deposit", "Not found", advice);

/** An older set's credit merges all of an account's payments in one forward. Only the feed says which those are. */
export async function credit(context, account, height, output) {
  const found = new Map();
  for (let page = { cursor: `${height}-0-0`, more: true }; page.more && parseInt(page.cursor) <= +height; ) {
    page = await context.get(`accounts/${account}/deposit-feed?cursor=${page.cursor}&limit=${PAGE}`);
    for (const it of page.items) if (it.vault_output === output && !it.undone) found.set(`${it.txid}:${it.vout}`, it);
  }
  const entries = [...found.values()];
  if (entries.length < 2) return deposit(context, ...(entries.length ? [...found.keys()][0] : output).split(":"));
  const columns = [
    ["Deposit", "", link],
    ["Customer", "number", ({ customer }) => customer > 0 && String(customer)],
    ["Paid", "number.wide", ({ paid }) => paid !== null && btc(paid, 8, 8)],
    ["Fee", "number.wide", ({ fee }) => fee !== null && `${count(fee)} sat`],
    ["Credit", "number", ({ amount }) => btc(amount, 8, 8)],
  ];
  return [back(), card("full", `${plural(entries.length, "deposit")} in one credit`, null, table(columns, entries))];
}

/** Whose a deposit address is, and what was paid to it. */
export async function addressCards({ get, status }, address, { account, epoch, max_fee, customers }, from) {
  const customer = customers?.first ?? null;
  const { items, next } = await get(`accounts/${account}/deposits?address=${encodeURIComponent(address)}&limit=${PAGE}${from ? `&from=${from}` : ""}`);
  const older = next !== null && h("a", { href: `#/search/${address}/${next}` }, "Older →");
  const none = older || from ? "This page has none." : status.pruned ? "The recent blocks that this node keeps have none." : "No payment to it is mined yet.";
  return [
    detailsCard([
      ["Deposit address", copyable("address", h("code", address))],
      ["Account", copyable("account", searchLink(account))],
      customer > 0 && ["Customer", String(customer)],
      ["Signer set", `epoch ${epoch}`],
      ["Fee limit", `${count(max_fee)} sat`],
    ]),
    items.length ? depositList("Deposits to this address", items, older) : card("full", "Deposits to this address", older, h("p.detail", none)),
  ];
}

const link = ({ txid, vout }) => h("a", { href: `#/deposit/${txid}/${vout}` }, h("code", `${short(txid, 4)}:${vout}`));

export const depositCards = (deposits, inFull, genesis) =>
  inFull || deposits.length <= MOST_IN_FULL
    ? deposits.flatMap((it) => [progress(it), details(it, genesis)])
    : [depositList("Deposits in this transaction", deposits)];

export function depositList(title, deposits, aside) {
  const state = (it) => (isHeldUp(it) && STEPS.includes(it.state) ? pill("warn", "Held up") : pill(...STATES[it.state]));
  const columns = [
    ["Deposit", "", link],
    ["Account", "wide", ({ account }) => account && searchLink(account, short(account, 7))],
    ["Confirmations", "number.wide", ({ confirmations }) => count(confirmations)],
    ["Amount", "number", (it) => size(it, 8, 8)],
    ["State", "number", state],
  ];
  return card("full", title, aside, table(columns, deposits));
}

function progress(deposit) {
  const { state, confirmations } = deposit;
  // A payment with a memo goes straight to the vault.
  const steps = STEPS.filter((step) => step !== "received" || deposit.epoch !== null || deposit.spent_by);
  const reached = (step) => steps.indexOf(step) <= steps.indexOf(state);
  const filled = (step) =>
    step === "confirming" && state === step ? Math.min(confirmations / CONFIRMED_DEPTH, 1) : +reached(step);
  const tone = state === "lost" ? "bad" : isHeldUp(deposit) ? "warn" : ["saved", "reclaimed"].includes(state) ? "good" : "moving";
  const step = (name) =>
    h(`li.${reached(name) ? "reached" : ""}`, meter(filled(name)), h("b", STATES[name][1]), h("span.muted", note(deposit, name)));
  return card(
    "hero.full",
    `Deposit · ${size(deposit)}`,
    null,
    answer(tone, STATES[state][1], outlook(deposit)),
    steps.includes(state) && h("ol.steps", steps.map(step)),
  );
}

function outlook({ state, problem, delay, amount, repaid, expected_seconds, confirmations }) {
  const late = delay ? `It is held up: ${delay.message}.` : "";
  if (problem) return `${sentence(problem.message)} ${problem.what_to_do} ${late}`;
  if (delay) return late;
  if (state === "reclaimed")
    return `Its owner has taken it back on Basalt${confirmations >= CONFIRMED_DEPTH ? "" : ", in a block that a reorg could still undo"}.`;
  if (state === "saved" && repaid) return `Of its ${btc(amount)}, ${btc(repaid)} repaid the account's advance.`;
  if (state === "saved") return `The account got exactly ${btc(amount)}.`;
  if (state === "credited") return `The account has ${btc(amount)} more, which is final once that block is sealed.`;
  return `It should be credited in about ${duration(expected_seconds)}. ${BY_CHANCE}`;
}

const note = ({ state, confirmations }, step) =>
  ({
    unconfirmed: "sent on Basalt",
    received: "mined at the account's own address",
    confirming:
      state === "confirming"
        ? `${Math.min(confirmations, CONFIRMED_DEPTH)} of ${CONFIRMED_DEPTH} confirmations`
        : plural(CONFIRMED_DEPTH, "confirmation"),
    credited: "in a Larkspur block",
    saved: "sealed; no reorg takes the credit back",
  })[step];

function details(deposit, genesis) {
  const { txid, vout, account, state, paid, amount, max_fee, epoch, basalt_height, spent_by, reclaim_from } = deposit;
  const address = `${location.origin}${location.pathname}#/deposit/${txid}/${vout}`;
  // A credit knows only the block that brought its payment to the vault.
  const hasForwardsBlock = state === "saved" && spent_by;
  const caveat = genesis?.version < FIRST_GENESIS_OF_RULES_3 && ", or the payment's if its signer set is older than version 3 of the rules";
  const rows = [
    ["Basalt transaction", copyable("transaction id", h("a", { href: `v1/deposits/${txid}` }, h("code", txid)))],
    ["Output", String(vout)],
    basalt_height !== null && !hasForwardsBlock && ["Basalt block", count(basalt_height)],
    account && ["Account", copyable("account", searchLink(account))],
    deposit.customer > 0 && ["Customer", String(deposit.customer)],
    deposit.provisional === true && ["Provisional", "This is one node's view, and others may not share it"],
    paid !== null && ["Paid", exactly(paid)],
    paid !== null && amount !== null && ["Fee", `${count(paid - amount)} sat`],
    amount !== null && ["Credit", exactly(amount)],
    epoch !== null && ["Deposit address", `of epoch ${epoch}, with a fee limit of ${count(max_fee)} sat`],
    spent_by && state === "reclaimed" && ["Reclaim", copyable("reclaim", h("code", spent_by))],
    spent_by && state === "lost" && ["Theft", copyable("theft", h("code", spent_by))],
    spent_by && amount !== null && ["Forward", copyable("forward", searchLink(spent_by))],
    basalt_height !== null && hasForwardsBlock && ["Forward's block", count(basalt_height) + (caveat || "")],
    reclaim_from !== null && ["If it is not forwarded", `it can be reclaimed from Basalt block ${count(reclaim_from)}`],
    ["Link to this page", copyable("link", h("a", { href: address }, h("code", address)))],
  ];
  return detailsCard(rows);
}
