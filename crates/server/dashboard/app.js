// Reads the public API once a second, and shows the page that the address names.

import { credit, deposit } from "./deposit.js";
import { back, copy, h, pill, prose, render, verdict } from "./dom.js";
import { count, duration, plural, sentence } from "./format.js";
import { overview } from "./overview.js";
import { results } from "./search.js";
import { whoCanSign } from "./signers.js";
import { withdrawal } from "./withdrawal.js";

const REFRESH_MS = 1000;
const SAMPLES_KEPT = 360;
const TIMEOUT_MS = 5000;
const NO_ANSWER = new Error("this node does not answer");
const SYNC_STATES = {
  ready: ["good", "Live"],
  catching_up: ["warn", "Catching up"],
  cut_off: ["bad", "Cut off"],
  halted: ["bad", "Halted"],
  busy: ["warn", "Busy"],
  returning: ["warn", "Refreshing"],
  unreachable: ["bad", "No answer"],
  broken: ["bad", "Page error"],
};
const PAGES = [
  [/^#\/search\/([^/]+)(?:\/(\d+))?$/, (context, text, from) => results(context, decoded(text), from)],
  [/^#\/(?:withdrawal|request)\/([^/]+)(?:\/(\w+))?$/, withdrawal],
  [/^#\/deposit\/([^/]+)(?:\/(\d+))?$/, deposit],
  [/^#\/credit\/(\w+)\/(\d+)\/(\w+:\d+)$/, credit],
];

const [page, notices, summary, search, about] = ["page", "notices", "summary", "search", "about"].map((id) =>
  document.getElementById(id),
);
let genesis;
let samples = [];
let shownAt;
let round = 0;

/** A link that was typed by hand may have a `%` that escapes nothing. */
function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

/** Fails with the API's own error, or else with `NO_ANSWER`. */
async function get(path) {
  const response = await fetch(`v1/${path}`, { signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(() => {});
  const body = await response?.json().catch(() => {});
  if (response?.ok && body !== undefined) return body;
  throw body?.what_to_do ? body : NO_ANSWER;
}

async function history() {
  const fresh = await get(`history?after_ms=${samples.at(-1)?.at_ms ?? 0}`);
  const unseen = fresh.filter((sample) => !(sample.at_ms <= samples.at(-1)?.at_ms));
  return (samples = [...samples, ...unseen].slice(-SAMPLES_KEPT));
}

/** The function that draws the page which the address names, and its arguments. */
function route() {
  for (const [pattern, draw] of PAGES) {
    const parts = location.hash.match(pattern)?.slice(1);
    if (parts) return [draw, ...parts];
  }
  return [overview];
}

async function load() {
  let status;
  try {
    status = await get("status");
    // A node that doubts only which set is in office still shows accounts and payments.
    const answers = status.sync_state === "ready" || status.alarms?.some((it) => it.name === "seating_undecided" && it.message === status.reason);
    if (!answers) return { status, signers: status.role?.kind === "device" && (await get("signers")) };
    genesis ??= await get("genesis");
    const [draw, ...parts] = route();
    return { status, content: await draw({ get, history, status, genesis }, ...parts) };
  } catch (error) {
    if (error === NO_ANSWER) return { status: { ...status, sync_state: "unreachable", reason: error.message } };
    if (error.retryable === false) return { status, content: [back(), deadEnd(error)] };
    if (!error.what_to_do) return { status: { ...status, sync_state: "broken", reason: `this page could not be drawn: ${error.message}` } };
    return { status: { ...status, sync_state: error.code === "not_ready" ? "catching_up" : "busy", reason: error.message } };
  }
}

/** For an error that asking again would not mend. */
function deadEnd({ code, message, what_to_do }) {
  const word = code === "pruned" || code === "no_index" ? "This node cannot say" : "This link is broken";
  return verdict("Link", word, `${sentence(message)} ${what_to_do}`);
}

function nothingToShow({ sync_state }) {
  const outlook =
    sync_state === "halted"
      ? "It has also stopped signing, so that no more money moves on its word."
      : "The page will fill in by itself; meanwhile, try another node.";
  return verdict("No figures", "This node cannot say", `It shows nothing rather than what may be out of date. ${outlook}`);
}

// Outside the operator's port, only a device tells its role.
function describe({ role, version, pruned }) {
  const runs = `runs version ${version.release}${pruned ? `, and keeps only the blocks above ${count(pruned.height)}` : ""}`;
  if (!role) return `It ${runs}.`;
  const seats = role.seats.map(({ number, name }) => (name ? `${number} (${name})` : number));
  const where = seats.length ? ` in seat${seats.length > 1 ? "s" : ""} ${seats.join(", ")}` : "";
  return `Its role is ${role.kind.replace("_", " ")}${where}, and it ${runs}.`;
}

const notice = (tone, title, message, more) => h(`p.notice.${tone}`, h("b", `${title}. `), prose(sentence(message)), more);

function show({ status, content, signers }) {
  const [tone, word] = SYNC_STATES[status.sync_state];
  render(
    summary,
    pill(`${tone}.dot`, word),
    status.tip && [
      h("span.network", status.network, genesis?.speed > 1 && `, at ${count(genesis.speed)}× speed`),
      h("span", "block ", h("b", count(status.tip.height))),
      h("span", "sealed ", h("b", count(status.sealed.height))),
      h("span", "Basalt ", h("b", status.basalt_height === null ? "?" : count(status.basalt_height))),
      h("span.wide", plural(status.peers, "peer")),
    ],
  );

  if (status.version) render(about, describe(status));

  // A halted node gives one of its alarms as the reason.
  const alarms = (status.alarms ?? []).filter(({ message }) => content || !status.reason?.includes(message));
  // A halt, or who is missing now, matters more than an old page that says that all is well.
  if (signers || status.sync_state === "halted") shownAt = undefined;
  const age = shownAt && ` What you see is ${duration((Date.now() - shownAt) / 1000)} old.`;
  render(
    notices,
    !content && notice(tone, word, status.reason, age),
    status.basalt_problem && notice("bad", "Basalt", status.basalt_problem),
    !content && status.delay && notice("warn", "Payments are late", status.delay.message),
    status.sync_state === "ready" && status.role?.missing_seat && notice("bad", "No seat", status.role.missing_seat),
    genesis?.speed > 1 &&
      h(
        "p.clocks.muted",
        `Chain time runs at ${count(genesis.speed)}× speed here, so a chain day lasts ${duration(86400 / genesis.speed)}. `,
        "Every other time and duration is wall time.",
      ),
    alarms.map((alarm) => notice(alarm.stops_signing ? "bad" : "warn", "Alarm", alarm.message)),
  );

  document.title = content ? "Larkspur" : `${word} · Larkspur`;
  if (content) shownAt = Date.now();
  if (content || !shownAt) render(page, content ?? [nothingToShow(status), ...(signers ? whoCanSign(signers, status) : [])]);
  const isStale = !content && Boolean(shownAt);
  document.body.classList.toggle("stale", isStale);
  // Old sums are still of use, but who was online then says nothing of now.
  if (isStale) page.querySelectorAll(".presence").forEach((card) => card.remove());
}

// A newer round, begun by a change of address, ends the one before it.
async function refresh() {
  const mine = ++round;
  while (mine === round && !document.hidden) {
    const view = await load();
    if (mine === round) show(view);
    await new Promise((resume) => setTimeout(resume, REFRESH_MS));
  }
}

search.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = `#/search/${encodeURIComponent(search.elements.id.value.replace(/\s/g, ""))}`;
  search.reset();
});
page.addEventListener("click", ({ target }) => target.matches("button.copy") && copy(target));

function openPage() {
  render(page, route()[0] !== overview && verdict("Search", "Looking…", "This node first makes sure that it is up to date."));
  shownAt = undefined;
  refresh();
}

addEventListener("hashchange", () => {
  scrollTo(0, 0);
  openPage();
});
document.addEventListener("visibilitychange", () => {
  if (document.hidden) return;
  if (shownAt) show({ status: { sync_state: "returning", reason: "this tab was in the background" } });
  refresh();
});
openPage();
