// An account's page, and the table of payments that searches use too.

import { depositList } from "./deposit.js";
import { card, copyable, figures, h, pill, prose, searchLink, table } from "./dom.js";
import { btc, count, kindName, minute, sentence, short, stateInBrief } from "./format.js";

export const PAGE = 25;
// The page asks again every second, and must stay within a client's quota.
const FEED_PAGES = 3;

/** `find` gives nothing in place of a final error. With `from`, only the history goes on. */
export async function accountCards(find, account, from, { sealed, pruned }) {
  const path = `accounts/${account.key}`;
  const [history, requests, newest, pending] = await Promise.all([
    find(`${path}/history?limit=${PAGE}${from ? `&from=${from}` : ""}`),
    !from && find(`${path}/requests?unsaved=true&limit=${PAGE}`),
    !from && find(`${path}/deposits`),
    !from && pendingDeposits(find, path, sealed.height),
  ]);
  const entries = await withDeposits(find, path, history?.items ?? [], sealed.height);
  const waiting = (requests?.items ?? []).map(({ status, ...it }) => ({ ...it, account: account.key, request: status }));
  const more = waiting.length === PAGE && `the newest ${PAGE}; larkspur wallet payments lists all`;
  const unsaved = [...(newest?.items ?? []).filter(({ state }) => state !== "saved"), ...(pending?.items ?? [])];
  const arriving = [...new Map(unsaved.map((it) => [`${it.txid}:${it.vout}`, it])).values()];
  const others = pending?.hasMore
    ? "there may be more; the account's deposit feed lists all"
    : newest?.next > 0 && `all that wait, and those of the newest ${newest.items.length} that ended with no credit`;
  return [
    balance(account, !history && `this node keeps ${pruned ? "only recent blocks" : "no index"}, so it cannot list the history`),
    waiting.length > 0 && card("full", "Payments that are not saved", more, payments(waiting, account.key)),
    (arriving.length > 0 || pending?.hasMore) && depositList("Deposits that are not saved", arriving, others),
    history?.items.length > 0 && card("full", "History", older(account.key, history), payments(entries, account.key)),
  ].filter(Boolean);
}

// The feed's entries for each sealed block of an account, which never change.
const feedAt = new Map();

/** Only the feed knows what a credit's payments were charged, and which those are if it names none. */
async function withDeposits(find, path, entries, sealed) {
  const heights = entries.filter((it) => it.deposit && it.height <= sealed && !feedAt.has(`${path}/${it.height}`)).map((it) => it.height);
  const items = [];
  let page = { cursor: `${Math.min(...heights)}-0-0`, more: heights.length > 0 };
  const lacks = (height) => page.more && parseInt(page.cursor) <= height;
  for (let pages = 0; pages < FEED_PAGES && heights.some(lacks); pages++) {
    const next = await find(`${path}/deposit-feed?cursor=${page.cursor}`);
    if (!next) break;
    items.push(...(page = next).items);
  }
  for (const height of heights.filter((it) => !lacks(it))) {
    const found = items.filter((it) => it.height === height && !it.undone);
    if (found.length && found.every((it) => it.kind !== "unattributed")) feedAt.set(`${path}/${height}`, found);
  }
  const isOf = ({ payment, deposit }, { txid, vout, vault_output }) => (payment ? payment === `${txid}:${vout}` : deposit === vault_output);
  return entries.map((it) => ({ ...it, deposits: feedAt.get(`${path}/${it.height}`)?.filter((paid) => isOf(it, paid)) }));
}

/** The feed lists these apart from the saved ones, however old they are. The cursor skips its entries. */
async function pendingDeposits(find, path, sealed) {
  const items = [];
  let next = null;
  for (let pages = 0; pages < FEED_PAGES; pages++) {
    const page = await find(`${path}/deposit-feed?cursor=${sealed}-0-0${next ? `&pending_from=${next}` : ""}`);
    items.push(...(page?.pending ?? []));
    next = page?.pending_next;
    if (!next) break;
  }
  return { items, hasMore: Boolean(next) };
}

const balance = ({ key, latest, saved, available, next_nonce, advance }, aside) =>
  card(
    "full",
    "Account",
    aside,
    h("p.detail", copyable("account", h("code", key))),
    figures(
      ["Balance", btc(latest.balance)],
      ["Saved balance", btc(saved.balance)],
      ["Available", btc(available)],
      ["Next nonce", count(next_nonce)],
      advance > 0 && ["Advance to repay", btc(advance)],
    ),
  );

/** The link to the next page of the search for `text`. */
export const older = (text, { next }) => next !== null && h("a", { href: `#/search/${encodeURIComponent(text)}/${next}` }, "Older →");

const link = (text, ends = 5) => searchLink(text, short(text, ends));

function what({ kind, account, height, deposit, payment, request }) {
  if (payment) return h("a", { href: `#/deposit/${payment.replace(":", "/")}` }, kindName(kind));
  if (deposit) return h("a", { href: `#/credit/${account}/${height}/${deposit}` }, kindName(kind));
  if (!request) return kindName(kind);
  if (request.withdrawal) return h("a", { href: `#/withdrawal/${request.id}` }, `Withdrawal #${count(request.withdrawal.seq)}`);
  return h("a", { href: `#/request/${request.id}/${account}` }, kindName(kind));
}

/** The entries as `owner` sees them: each adds to its balance or takes from it. A search has no owner. */
export function payments(entries, owner) {
  const isOwn = ({ account, request }) => request && account === owner;
  const isIncoming = (it) => owner && !isOwn(it);
  const parties = (it) => {
    const to = it.deposit ? it.account : (it.to ?? it.request?.withdrawal?.address);
    const signer = it.signer ?? it.spender ?? it.account;
    const payer = it.payment?.split(":")[0] ?? it.deposits?.[0]?.txid;
    return [
      payer && h("div", "by ", link(payer), it.deposits?.length > 1 && ` and ${count(it.deposits.length - 1)} more`),
      it.request && !isOwn(it) && h("div", "from ", link(it.account)),
      signer !== it.account && h("div", "signed by ", link(signer)),
      it.appointment && h("div", "spender ", link(it.appointment.spender)),
      to && (to !== owner || isOwn(it)) && h("div", "to ", link(to)),
    ];
  };
  const reference = ({ reference }) => reference && link(reference, 8);
  const amount = (it) => {
    const sign = isIncoming(it) ? "+" : owner && it.to !== owner ? "−" : "";
    return it.amount > 0 && h(`div.${isIncoming(it) ? "incoming" : ""}`, sign + btc(it.amount, 8, 8));
  };
  // An incoming transfer's fee is its sender's.
  const fee = (it) => {
    const isKnown = it.deposits?.length && it.deposits.every(({ fee }) => fee !== null);
    if (it.deposit) return isKnown ? `${count(it.deposits.reduce((sum, { fee }) => sum + fee, 0))} sat, deducted` : "see the deposit";
    const charged = it.fee ?? it.request.withdrawal?.fee;
    if (charged === undefined) return it.max_fee !== null && `≤ ${count(it.max_fee)} sat`;
    return it.request && !isIncoming(it) && `${count(charged)} sat`;
  };
  const state = ({ request }) => (request ? pill(...stateInBrief(request)) : pill("saved", "Saved"));
  const why = ({ request, what_to_do, repaid }) => [
    request?.waiting && h("div.why.muted", prose(`${sentence(request.waiting.message)} ${what_to_do ?? ""}`)),
    repaid > 0 && h("div.why.muted", `${btc(repaid)} of it repaid an advance.`),
  ];
  const when = ({ time_ms }) => time_ms && minute(time_ms);
  // A narrow screen has two columns, and the others fold into them.
  const folded = (...parts) => h("div.narrow.muted", parts);
  const columns = [
    entries.some(when) && ["Date", "wide", when],
    ["What", "", (it) => [what(it), folded(h("div", when(it)), parties(it), reference(it)), why(it)]],
    ["From or to", "wide", parties],
    ["Reference", "wide", reference],
    ["Amount", "number", (it) => [amount(it), folded(fee(it) && h("div", "fee ", fee(it)), state(it))]],
    ["Fee", "number.wide", fee],
    entries.some((it) => it.balance > 0) && ["Balance", "number.wide", ({ balance }) => btc(balance, 8, 8)],
    ["State", "number.wide", state],
  ];
  return h("div.payments", table(columns.filter(Boolean), entries));
}
