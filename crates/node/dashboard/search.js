// What a search finds: a request by its id or number, a deposit by its transaction, or a list by account, recipient, transaction or reference.

import { depositCards, depositList } from "./deposit.js";
import { card, copyable, figures, h, pill, searchLink, table } from "./dom.js";
import { btc, count, short, stateInBrief } from "./format.js";
import { withdrawal } from "./withdrawal.js";

const PAGE = 25;
const KINDS = {
  deposit: "Deposit",
  transfer: "Transfer",
  withdraw: "Withdrawal",
  advertise: "Advertisement",
  cancel: "Cancellation",
  vote: "Vote",
  approve: "Approval",
  stamp: "Stamp",
};

export async function results(context, text, from) {
  let lacksIndex;
  const find = (path) =>
    context.get(path).catch((error) => {
      if (error.retryable !== false) throw error;
      lacksIndex ||= error.code === "no_index";
      if (error.cancelled) return { id: text };
    });

  // Text can have several meanings: a reference may look like a number or a txid. All that match are shown.
  const encoded = encodeURIComponent(text);
  const isHash = /^[0-9a-f]{64}$/i.test(text);
  const number = text.replace(/[#,]/g, "");
  const isNumber = /^\d{1,15}$/.test(number);
  const request = (isHash || isNumber) && (await find(isHash ? `requests/${text}` : `withdrawals/${number}`));
  const account = /^lark1/i.test(text) && (await find(`accounts/${encoded}`));
  const lists = [
    account && ["History of the account", `accounts/${encoded}/history?`],
    isHash && ["In this Basalt transaction", `search?txid=${encoded}&`],
    !isHash && text.length > 25 && ["Withdrawals to this address", `search?recipient=${encoded}&`],
    ["With this reference", `search?reference=${encoded}&`],
  ];
  const deposits = isHash && !request && !from && (await find(`deposits/${text}`));
  const ofAccount = account && !from && (await find(`accounts/${encoded}/deposits`));
  const unsaved = (ofAccount?.items || []).filter(({ state }) => state !== "saved");
  const cards = unsaved.length ? [depositList("Deposits that are not saved", unsaved)] : [];
  for (const [title, path] of lists.filter(Boolean)) {
    const page = await find(`${path}limit=${PAGE}${from ? `&from=${from}` : ""}`);
    // The transaction's deposits have cards of their own, but a payout to a deposit address has withdrawals too.
    if (page?.items.some((it) => !deposits || it.request)) cards.push(list(title, text, page));
  }

  const back = h("a.back", { href: "#/" }, "← Overview");
  if (request && !from) {
    const [, ...found] = await withdrawal(context, request.id);
    return [back, ...cards, ...found];
  }
  if (deposits) return [back, ...depositCards(deposits), ...cards];
  if (account) return [back, balance(account, lacksIndex), ...cards];
  const advice = lacksIndex
    ? "This node keeps no index, so it finds a request only by its id or its number."
    : "Until it is saved, a request can be found only by its id or its number. One that is not found may still be paid.";
  const ofDeposits = isHash
    ? " A deposit may be known only to the node that gave out its address."
    : " To find a deposit, search for its transaction or its account.";
  const verdict = lacksIndex ? "This node cannot say" : "Not found";
  if (!cards.length) cards.push(card("hero.full", "Search", null, h("p.answer", verdict), h("p.detail", advice, ofDeposits)));
  return [back, ...cards];
}

const balance = ({ key, latest, saved, next_nonce }, lacksIndex) =>
  card(
    "full",
    "Account",
    lacksIndex && "this node keeps no index, so it cannot list the history",
    h("p.detail", copyable("account", h("code", key))),
    figures(["Balance", btc(latest.balance)], ["Saved balance", btc(saved.balance)], ["Next nonce", count(next_nonce)]),
  );

const link = (text, ends = 7) => searchLink(text, short(text, ends));

function kind({ kind, request }) {
  if (!request) return KINDS[kind];
  const number = request.withdrawal ? ` #${count(request.withdrawal.seq)}` : "";
  return h("a", { href: `#/withdrawal/${request.id}` }, KINDS[kind] + number);
}

function recipient({ account, to, deposit, request }) {
  const name = deposit ? account : (to ?? request?.withdrawal?.address);
  return name && link(name);
}

function list(title, text, { items, next }) {
  const columns = [
    ["What", "", kind],
    ["From", "wide", ({ account, deposit }) => link(deposit?.split(":")[0] ?? account)],
    ["To", "wide", recipient],
    ["Reference", "wide", ({ reference }) => reference && link(reference, 10)],
    ["Block", "number.wide", ({ height }) => count(height)],
    ["Amount", "number", ({ amount }) => amount > 0 && btc(amount, 8, 8)],
    ["State", "number", ({ request: it }) => (it ? pill(...stateInBrief(it)) : pill("good", "Saved"))],
  ];
  const older = next !== null && h("a", { href: `#/search/${encodeURIComponent(text)}/${next}` }, "Older →");
  return card("full", title, older, h("p.detail", h("code", text)), table(columns, items));
}
