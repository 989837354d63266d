// What a search finds: a request by its id or number, a deposit by its transaction, output or address, an account, a key, a vault address, or a list of payments.

import { PAGE, accountCards, older, payments } from "./account.js";
import { addressCards, depositCards } from "./deposit.js";
import { back, card, h, verdict } from "./dom.js";
import { keyDetails } from "./election.js";
import { sentence } from "./format.js";
import { addressDetails } from "./vault.js";
import { withdrawal } from "./withdrawal.js";

const HASH = /^(?:0x)?([0-9a-f]{64})(?::(\d{1,9}))?$/i;
const ADDRESS = /^(bcrt1|bc1|tb1)\w+$|^[123mn][1-9a-z]{25,34}$/i;
const BECH32 = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";

export async function results(context, text, from) {
  let lacksIndex, isPruned, typo;
  const find = (path, onMalformed) =>
    context.get(path).catch((error) => {
      if (error.retryable !== false) throw error;
      lacksIndex ||= error.code === "no_index";
      isPruned ||= error.code === "pruned";
      if (error.code === "malformed" || error.code === "non_standard_recipient") typo ??= onMalformed?.(error.message);
      if (error.final) return { id: hash };
    });
  const explain = (message) => sentence(message.replace("Invalid URL: ", ""));

  // Text can have several meanings: a reference may look like a number or a txid. All that match are shown.
  const [, hash, vout] = text.match(HASH) ?? [];
  const number = text.replace(/[#,]/g, "").match(/^\d{1,15}$/)?.[0];
  const address = text.match(/^bitcoin:\/*([^?]*)/i)?.[1] ?? text.match(ADDRESS)?.[0];
  const list = async (title, query, onMalformed) => {
    const page = await find(`search?${new URLSearchParams({ ...query, limit: PAGE, ...(from && { from }) })}`, onMalformed);
    return page && { title, ...page };
  };
  const [byName, account, allDeposits, owner, ofTransaction, ...lists] = await Promise.all([
    (number || (hash && !vout)) && find(hash ? `requests/${hash}` : `withdrawals/${number}`),
    /^lark1/i.test(text) && find(`accounts/${encodeURIComponent(text)}`, explain),
    hash && !from && find(`deposits/${hash}`),
    address && find(`deposit-addresses/${encodeURIComponent(address)}`, explain),
    hash && list("In this Basalt transaction", { txid: hash }),
    address && list("Withdrawals to this address", { recipient: address }, explain),
    list("With this reference", { reference: text }),
  ]);
  const request = byName || (vout && (await paidBy(find, ofTransaction, +vout)));
  const deposits = (allDeposits || []).filter((it) => !vout || it.vout === +vout);
  // The transaction's deposits have cards of their own, but a payout to a deposit address has withdrawals too.
  if (!vout && ofTransaction?.items?.some((it) => !deposits.length || it.request)) lists.unshift(ofTransaction);
  // A credit is named by the output that brought it to the vault, which is no deposit of its own.
  const isCreditOf = (it) => it.deposit === `${hash.toLowerCase()}:${+vout}`;
  if (vout && !deposits.length && ofTransaction?.items)
    lists.unshift({ ...ofTransaction, title: "Credits from this output", items: ofTransaction.items.filter(isCreditOf) });

  const cards = [
    account && (await accountCards(find, account, from, context.status)),
    // An account is shown even while the node cannot say who is in office.
    account?.advertised && !from && (await keyCard(find, inHex(account.key), true).catch(() => null)),
    owner && (await addressCards(context, address, owner, from)),
    depositCards(deposits, vout, context.genesis),
    lists.map((it) => it?.items?.length > 0 && card("full", it.title, older(text, it), h("p.detail", h("code", text)), payments(it.items))),
    request && !from && (await withdrawal(context, request.id)).slice(1),
  ];
  const found = cards.flat().filter(Boolean);
  if (found.length) return [back(), ...found];
  const other = hash && !vout ? await keyCard(find, hash.toLowerCase()) : address && !typo && (await vaultCard(find, address.toLowerCase()));
  return [back(), other || nothing(text, { typo: typo ?? slip(text), lacksIndex, isPruned, hash })];
}

async function keyCard(find, key, isProducer) {
  const [election, signers] = await Promise.all([find("election"), find("signers")]);
  return election && signers && keyDetails(key, election, signers, isProducer);
}

async function vaultCard(find, address) {
  const own = (await find("vault"))?.addresses.find((it) => it.address === address);
  return own && addressDetails(own);
}

/** An account's key as the lists of signers write it. The node has already read its checksum. */
function inHex(account) {
  const bits = [...account.slice("lark1".length)].map((letter) => BECH32.indexOf(letter).toString(2).padStart(5, "0")).join("");
  return BigInt(`0b${bits.slice(0, 256)}`).toString(16).padStart(64, "0");
}

/** The withdrawal that an output of a payout pays. Its outputs are in the order of the queue, so any one gives the others. */
async function paidBy(find, ofTransaction, vout) {
  const known = ofTransaction?.items[0]?.request?.withdrawal;
  const seq = known?.payment && known.seq + vout - known.payment.vout;
  const request = seq >= 0 && (await find(`withdrawals/${seq}`));
  return request?.withdrawal?.payment?.txid === known?.payment?.txid && request;
}

/** What is wrong with text that is nearly an id. Addresses and accounts have checksums, which the node reads. */
function slip(text) {
  const digits = text.replace(/^0x|:\d+$/gi, "");
  if (/…|\.\.\./.test(text)) return "It is abbreviated. Copy the whole of it.";
  if (digits.length < 56 || digits.length > 72 || HASH.test(text)) return;
  const odd = digits.replace(/[0-9a-f]/gi, "");
  if (odd.length <= 2) return `An id has 64 hex digits, and this has ${odd ? `a “${odd[0]}”` : digits.length}.`;
}

function nothing(text, { typo, lacksIndex, isPruned, hash }) {
  const searched = h("div", h("code", text));
  if (typo) return verdict("Search", "That looks mistyped", searched, typo);
  if (isPruned) return verdict("Search", "This node cannot say", searched, "It keeps only recent blocks. Ask a node that keeps them all.");
  const advice = lacksIndex
    ? "This node keeps no index, so it finds a request only by its id or its number."
    : "Until it is saved, a request can be found only by its id, its number or its account. One that is not found may still be paid.";
  const ofDeposits = hash
    ? " A deposit may be known only to the node that gave out its address."
    : " To find a deposit, search for its transaction, its address or its account.";
  return verdict("Search", lacksIndex ? "This node cannot say" : "Not found", searched, advice, ofDeposits);
}
