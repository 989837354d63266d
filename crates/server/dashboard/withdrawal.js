// One request's page. For a withdrawal: where it is, when it will arrive, in which transaction, and why it is late.

import { answer, back, card, copyable, detailsCard, h, meter, searchLink, verdict } from "./dom.js";
import { BY_CHANCE, STATES, btc, count, duration, exactly, kindName, moment, plural, sentence } from "./format.js";

const SAVED_DEPTH = 12;
const CONFIRMED_DEPTH = 6;
const NEWEST_UNSAVED = 25;

const blockPath = (height) => `blocks?from=${height}&limit=1`;
const noneIfPruned = (error) => (error.code === "pruned" ? { items: [] } : Promise.reject(error));

/** Until a block records a request, only its `account` leads to its terms. The node names that of one which is held up. */
export async function withdrawal({ get, status }, id, account) {
  try {
    const request = await get(/^\d{1,15}$/.test(id) ? `withdrawals/${id}` : `requests/${encodeURIComponent(id)}`);
    // A depth counts the block itself, is 0 until there is one, and reaches 12 only once the request is saved.
    const blockAt = async (depth) =>
      request.depth >= depth && (await get(blockPath(request.height + depth - 1)).catch(noneIfPruned)).items[0];
    const blocks = await Promise.all([blockAt(1), blockAt(SAVED_DEPTH)]);
    const terms = await termsOf(get, request, blocks[0], account ?? request.waiting?.account);
    return [back(), progress(request, terms), details(request, terms, blocks, status)];
  } catch (error) {
    if (error.retryable !== false) throw error;
    if (error.cancelled) return [back(), verdict("Request", "Cancelled", sentence(error.message))];
    if (error.final) return [back(), verdict("Request", "It will never be paid", sentence(error.message))];
    if (error.code === "pruned") return [back(), verdict("Withdrawal", "This node cannot say", `${sentence(error.message)} ${error.what_to_do}`)];
    const advice =
      error.code === "not_found" ? error.what_to_do : "An id is 64 hex digits; a number is a place in the queue.";
    return [back(), verdict("Withdrawal", "Not found", advice)];
  }
}

/** Who asks for what, as far as this node can tell. */
async function termsOf(get, { id, state, height, withdrawal }, block, account) {
  const recorded = block?.requests?.find((it) => it.id === id);
  if (withdrawal) return { ...withdrawal, kind: "withdraw", to: withdrawal.address, spender: recorded?.spender };
  if (recorded) {
    // Only the index knows a transfer's fee.
    const path = `accounts/${recorded.account}/history?last_height=${height}`;
    const entries = state === "saved" ? await get(path).then(({ items }) => items, () => []) : [];
    return { ...recorded, ...recorded.transfer, fee: entries.find((it) => it.request?.id === id)?.fee };
  }
  const signed = account && (await get(`accounts/${encodeURIComponent(account)}/request?id=${id}`));
  if (!signed) return {};
  const [kind, action] = signed.action.length ? [signed.action] : Object.entries(signed.action)[0];
  if (kind === "appoint" || kind === "revoke") return { ...signed, appointment: action, kind };
  // The signed request has only the recipient's script.
  const listed = kind === "withdraw" && (await get(`accounts/${signed.account}/requests?unsaved=true&limit=${NEWEST_UNSAVED}`));
  return { ...signed, to: listed.items?.find((it) => it.id === id)?.to, ...action, kind };
}

function progress(request, terms) {
  const { state, provisional, withdrawal } = request;
  // Every request takes the first three steps, so those are all that one of an unknown kind shows.
  const steps = Object.keys(STATES).slice(0, terms.kind === "withdraw" ? 5 : 3);
  const reached = steps.indexOf(state);
  // In an emergency a withdrawal can be paid before it is saved.
  const passed = (step) => steps.indexOf(step) <= reached && !(step === "saved" && provisional);
  const done = reached === steps.length - 1 && !provisional;
  const tone = done ? "good" : provisional || withdrawal?.delay || request.waiting ? "warn" : "moving";
  return card(
    "hero.full",
    [kindName(terms.kind), withdrawal && ` #${count(withdrawal.seq)}`, terms.amount > 0 && ` · ${btc(terms.amount)}`].filter(Boolean).join(""),
    null,
    answer(tone, STATES[state] + (provisional ? ", but not saved" : ""), outlook(request, terms)),
    h(
      "ol.steps",
      steps.map((step) =>
        h(
          `li.${passed(step) ? "reached" : ""}`,
          meter(filled(request, step, passed(step))),
          h("b", STATES[step]),
          h("span.muted", note(request, step, passed(step))),
        ),
      ),
    ),
  );
}

const filled = ({ depth }, step, reached) => (reached ? 1 : step === "saved" ? Math.min(depth / SAVED_DEPTH, 0.95) : 0);

function outlook({ state, provisional, waiting, withdrawal }, { kind, amount }) {
  if (provisional) return "It is being paid in an emergency, with no seal, so a reorg can still undo it.";
  if (waiting?.cause === "fee_too_low")
    return `It is waiting. ${sentence(waiting.message)} Its sender can wait for the price to fall, offer more, or cancel it.`;
  if (waiting) return `It is waiting. ${sentence(waiting.message)}`;
  if (state === "submitted") return "It waits for the next Larkspur block.";
  if (kind === "transfer")
    return state === "saved"
      ? `The recipient's account got exactly ${btc(amount)}.`
      : `The recipient's account has ${btc(amount)} more, which is final once that block is sealed.`;
  if (!withdrawal) return "This request is not a withdrawal, so nothing is paid on Basalt.";
  if (state === "paid") return `The recipient got exactly ${btc(withdrawal.amount)}.`;
  const place = withdrawal.ahead ? `with ${plural(withdrawal.ahead, "withdrawal")} ahead of it` : "first in the queue";
  if (withdrawal.delay) return `It is late. ${sentence(withdrawal.delay.message)} It keeps its place, ${place}.`;
  return `Expected in about ${duration(withdrawal.expected_seconds)}, ${place}. ${BY_CHANCE}`;
}

function note({ height, depth, withdrawal }, step, reached) {
  const payment = withdrawal?.payment;
  return {
    submitted: "signed and checked",
    recorded: height && reached ? `in block ${count(height)}, now ${count(depth)} deep` : "in a Larkspur block",
    saved: reached
      ? "sealed; it cannot be undone"
      : depth < SAVED_DEPTH - 1
        ? `at depth ${SAVED_DEPTH}, once sealed`
        : "waiting for the seal",
    pending: reached ? "signed by both layers" : "both layers sign",
    paid: reached && payment ? plural(payment.confirmations, "confirmation") : "mined on Basalt",
  }[step];
}

function details({ id, state, withdrawal }, terms, [recorded, deep], { now_ms }) {
  const link = (path, text) => h("a", { href: `v1/${path}` }, text);
  const when = ({ height, time_ms }) => [
    `${moment(time_ms)}, ${duration(Math.max(0, now_ms - time_ms) / 1000)} ago, in `,
    link(blockPath(height), `block ${count(height)}`),
  ];
  const address = `${location.origin}${location.pathname}#/${withdrawal ? "withdrawal" : "request"}/${id}`;
  const payment = withdrawal?.payment;
  const rows = [
    ["Request id", copyable("request id", link(`requests/${id}`, h("code", id)))],
    terms.reference && ["Reference", copyable("reference", searchLink(terms.reference))],
    terms.account && ["From", copyable("account", searchLink(terms.account))],
    terms.spender && ["Signed by the spender", copyable("spender", h("code", terms.spender))],
    terms.appointment && ["Spender", copyable("spender", h("code", terms.appointment.spender))],
    terms.appointment?.daily_limit > 0 && ["Daily limit", exactly(terms.appointment.daily_limit)],
    terms.to && ["To", copyable("recipient", searchLink(terms.to))],
    !terms.to && terms.script && ["To the script", copyable("recipient", h("code", terms.script))],
    terms.amount > 0 && ["Amount", exactly(terms.amount)],
    terms.fee >= 0 && ["Fee", `${count(terms.fee)} sat, paid by the account`],
    terms.max_fee >= 0 && ["Fee limit", `${count(terms.max_fee)} sat`],
    recorded && ["Recorded", when(recorded)],
    deep && [`Reached depth ${SAVED_DEPTH}`, when(deep)],
    withdrawal?.expected_seconds && ["Expected", `around ${moment(now_ms + 1000 * withdrawal.expected_seconds)}`],
    payment && [
      "Basalt transaction",
      [
        copyable("transaction id", searchLink(payment.txid)),
        state === "pending" && h("div.muted", "A longer payout may replace it before it is mined."),
        state === "paid" &&
          payment.confirmations < CONFIRMED_DEPTH &&
          h("div.muted", `Until it has ${CONFIRMED_DEPTH} confirmations, a reorg can move the payment to another transaction.`),
      ],
    ],
    payment && ["Output", String(payment.vout)],
    state === "paid" && payment && ["Basalt block", count(payment.basalt_height)],
    ["Link to this page", copyable("link", h("a", { href: address }, h("code", address)))],
  ];
  return detailsCard(rows);
}
