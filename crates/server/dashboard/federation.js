// The replacement of a device, from its first approval until it takes office.

import { card, figures, h, pill } from "./dom.js";
import { duration, short } from "./format.js";

const keyOf = (key) => h("code", { title: key }, short(key, 4));

export function deviceChange({ changes, proposed }, { now_ms }) {
  const incoming = changes.filter((it) => it.in_office === null);
  if (incoming.length + proposed.length === 0) return null;
  return card(
    "full",
    "Replacing a device",
    incoming.length > 0 ? pill("warn", "Approved") : pill("plain", "Proposed"),
    incoming.map((it) => approved(it, now_ms)),
    proposed.map(gathering),
  );
}

function approved({ change: { number, seat, key }, replaces, due_ms }, now_ms) {
  const wait = Math.ceil((due_ms - now_ms) / 1000);
  const election = wait > 0 ? `the first valid election that closes at least ${duration(wait)} from now` : "the next valid election";
  return h("p", `Change ${number}: `, keyOf(key), ` replaces device ${seat}, `, keyOf(replaces), `, with ${election}.`);
}

function gathering({ change: { number, seat, key }, devices, devices_needed, weight, weight_needed }) {
  return [
    h("p", `Change ${number}: `, keyOf(key), ` is proposed in place of device ${seat}.`),
    figures(
      ["Devices that approve", `${devices.length}, needs ${devices_needed}`],
      ["Weight that approves", `${weight}, needs ${weight_needed}`],
    ),
  ];
}
