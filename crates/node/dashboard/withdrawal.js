// One withdrawal's page: where it is, when it will arrive, in which transaction, and why it is late.

import { card, copyable, h, meter, searchLink } from "./dom.js";
import { STATES, btc, count, duration, moment, plural, sentence } from "./format.js";

const SAVED_DEPTH = 12;
const CONFIRMED_DEPTH = 6;

const blockPath = (height) => `blocks?from=${height}&limit=1`;

export async function withdrawal({ get, status }, id) {
  const back = h("a.back", { href: "#/" }, "← Overview");
  try {
    const request = await get(/^\d{1,15}$/.test(id) ? `withdrawals/${id}` : `requests/${encodeURIComponent(id)}`);
    // A depth counts the block itself, is 0 until there is one, and reaches 12 only once the request is saved.
    const blockAt = async (depth) =>
      request.depth >= depth && (await get(blockPath(request.height + depth - 1))).items[0];
    const blocks = await Promise.all([blockAt(1), blockAt(SAVED_DEPTH)]);
    return [back, progress(request), details(request, blocks, status)];
  } catch (error) {
    if (error.retryable !== false) throw error;
    if (error.cancelled)
      return [back, card("hero.full", "Request", null, h("p.answer", "Cancelled"), h("p.detail", sentence(error.message)))];
    const advice =
      error.code === "not_found" ? error.what_to_do : "An id is 64 hex digits; a number is a place in the queue.";
    return [back, card("hero.full", "Withdrawal", null, h("p.answer", "Not found"), h("p.detail", advice))];
  }
}

function progress(request) {
  const { state, provisional, withdrawal } = request;
  const isWithdrawal = withdrawal || state === "submitted";
  const steps = Object.keys(STATES).slice(0, isWithdrawal ? 5 : 3);
  const reached = steps.indexOf(state);
  // In an emergency a withdrawal can be paid before it is saved.
  const passed = (step) => steps.indexOf(step) <= reached && !(step === "saved" && provisional);
  const done = reached === steps.length - 1 && !provisional;
  const tone = done ? "good" : provisional || withdrawal?.delay || request.waiting ? "warn" : "moving";
  return card(
    "hero.full",
    withdrawal ? `Withdrawal #${count(withdrawal.seq)} · ${btc(withdrawal.amount)}` : "Request",
    null,
    h(`p.answer.${tone}`, h("i", { "aria-hidden": true }), STATES[state], provisional && ", but not saved"),
    h("p.detail", outlook(request)),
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

function outlook({ state, provisional, waiting, withdrawal }) {
  if (provisional) return "It is being paid in an emergency, with no seal, so a reorg can still undo it.";
  if (waiting?.cause === "fee_too_low")
    return `It is waiting. ${sentence(waiting.message)} Its sender can wait for the price to fall, offer more, or cancel it.`;
  if (waiting) return `It is waiting. ${sentence(waiting.message)}`;
  if (state === "submitted") return "It waits for the next Larkspur block.";
  if (!withdrawal) return "This request is not a withdrawal, so nothing is paid on Basalt.";
  if (state === "paid") return `The recipient got exactly ${btc(withdrawal.amount)}.`;
  const place = withdrawal.ahead ? `with ${plural(withdrawal.ahead, "withdrawal")} ahead of it` : "first in the queue";
  if (withdrawal.delay) return `It is late. ${sentence(withdrawal.delay.message)} It keeps its place, ${place}.`;
  return `Expected in about ${duration(withdrawal.expected_seconds)}, ${place}.`;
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

function details({ id, state, withdrawal }, [recorded, deep], { now_ms }) {
  const link = (path, text) => h("a", { href: `/v1/${path}` }, text);
  const when = ({ height, time_ms }) => [
    `${moment(time_ms)}, ${duration(Math.max(0, now_ms - time_ms) / 1000)} ago, in `,
    link(blockPath(height), `block ${count(height)}`),
  ];
  const address = `${location.origin}/#/withdrawal/${id}`;
  const payment = withdrawal?.payment;
  const rows = [
    ["Request id", copyable("request id", link(`requests/${id}`, h("code", id)))],
    withdrawal?.reference && ["Reference", copyable("reference", searchLink(withdrawal.reference))],
    withdrawal && [
      "Recipient",
      copyable("recipient", withdrawal.address ? searchLink(withdrawal.address) : h("code", withdrawal.script)),
    ],
    withdrawal && ["Amount", `${btc(withdrawal.amount)} (${count(withdrawal.amount)} sat)`],
    withdrawal && ["Fee", `${count(withdrawal.fee)} sat, paid by the account`],
    withdrawal && ["Account", copyable("account", searchLink(withdrawal.account))],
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
  return card(
    "full",
    "Details",
    null,
    h(
      "dl.details",
      rows.filter(Boolean).map(([name, value]) => [h("dt", name), h("dd", value)]),
    ),
  );
}
