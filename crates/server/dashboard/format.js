// Numbers as people read them, always with their unit.

export const count = (number) => number.toLocaleString("en-US");

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export function btc(sats, mostDecimals = 8, fewestDecimals = 2) {
  const digits = { minimumFractionDigits: fewestDecimals, maximumFractionDigits: mostDecimals };
  return `${(sats / 1e8).toLocaleString("en-US", digits)} BTC`;
}

/** It rounds down to a tenth, so that 100% means all. */
export const percent = (part, whole) => `${whole ? Math.floor((1000 * part) / whole) / 10 : 0}%`;

export function duration(seconds) {
  if (seconds < 90) return `${+seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  if (seconds < 5400) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${+(seconds / 3600).toFixed(1)} h`;
  return `${Math.round(seconds / 86400)} days`;
}

/** Rates are counted in chain time, which differs from wall time on a network that is sped up. */
export const day = (speed) => (speed > 1 ? "chain day" : "day");

/** A wall time, in the reader's time zone. */
export const moment = (ms) => new Date(ms).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });

export const date = (ms) => new Date(ms).toLocaleDateString("en-GB", { dateStyle: "medium" });

/** The same without seconds or the zone, for a list. */
export const minute = (ms) => new Date(ms).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });

export const exactly = (sats) => `${btc(sats)} (${count(sats)} sat)`;

export const short = (text, ends = 6) =>
  text.length > 2 * ends + 3 ? `${text.slice(0, ends + 2)}…${text.slice(-ends)}` : text;

export const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

/** Why an expected time does not count down. */
export const BY_CHANCE = "Blocks come at random, so that is an average however long it has waited.";

export const STATES = {
  submitted: "Submitted",
  recorded: "Recorded",
  saved: "Saved",
  pending: "Pending on Basalt",
  paid: "Paid",
};

const KINDS = {
  opening: "Opening balance",
  deposit: "Deposit",
  transfer: "Transfer",
  withdraw: "Withdrawal",
  advertise: "Advertisement",
  cancel: "Cancellation",
  duplicate: "Duplicate",
  appoint: "Spender appointed",
  revoke: "Spender revoked",
  vote: "Vote",
  approve: "Approval",
  stamp: "Stamp",
  watch: "Watch",
};

/** A newer node may know more kinds. */
export const kindName = (kind) => KINDS[kind] ?? "Request";

/** The tone and the word of a request's state in a list. */
export const stateInBrief = ({ state, provisional, waiting }) =>
  provisional ? ["warn", "Provisional"] : waiting ? ["warn", "Held up"] : [state, STATES[state].split(" ")[0]];
