// The vault's addresses, and the recycle that empties the old ones.

import { card, copyable, detailsCard, figures, h, meter, pill, prose, searchLink, table } from "./dom.js";
import { btc, count, date, duration, exactly, moment, plural, short } from "./format.js";

// Of the time from an election to its deadline. It is the week's warning of `LarkspurDeadlineNear`.
const NEAR_DEADLINE = 1 / 4;
const ROLES = { current: ["good", "Current"], incoming: ["accent", "Incoming"], retired: ["plain", "Retired"] };
const NOT_FOR_DEPOSITS = "The vault's addresses are not for deposits, and a payment to one cannot be reclaimed. Get your own with `larkspur wallet deposit`.";

const epochs = (all) => (all.length > 1 ? `epochs ${all[0]} to ${all.at(-1)}` : `epoch ${all[0]}`);

export function addresses(vault, status, { params, speed }) {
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
        ["Address", "wide", ({ address }) => searchLink(address, short(address, 5))],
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
    h("p.caption", h("span", prose(NOT_FOR_DEPOSITS))),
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

/** What a search finds for one of the vault's addresses. */
export const addressDetails = ({ address, epoch, role, coins, value, deadline }) =>
  detailsCard([
    ["Vault address", [copyable("address", h("code", address)), h("div.muted", prose(NOT_FOR_DEPOSITS))]],
    ["Signer set", [`epoch ${epoch} `, pill(...ROLES[role])]],
    ["Holds", `${exactly(value)} in ${plural(coins, "coin")}`],
    ["Deadline", `Basalt block ${count(deadline)}`],
  ]);
