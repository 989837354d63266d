"""A client that sends back the greatest `Larkspur-Seen` is never given an older answer, at any node and with no allowance.

That holds if each header covers its answer, and each answer covers the header that was sent.
"""

from .answers import FINAL


def allowed_states(run, seq, sealed, basalt):
    """What a client that has seen these two heights may still be told of a withdrawal."""
    is_saved = run.queue[seq].height <= sealed
    for tx in run.paid_by[seq : seq + 1]:
        mined = run.mined_at[tx.txid]
        if (is_saved or tx.lock_time) and mined <= basalt and mined not in run.undone:
            return ("paid",)
    return FINAL if is_saved else ("not_found", "submitted", "recorded", *FINAL)


def never_going_backwards(run):
    places = {withdrawal.id: seq for seq, withdrawal in enumerate(run.queue)}
    answers = [line for line in run.probe if "demand" in line]
    for line in answers:
        if line["seen"] is None:
            yield "no Larkspur-Seen", str(line)
            continue
        (sealed, basalt), (sealed_before, basalt_before) = line["seen"], line["demand"]
        if sealed < sealed_before or (basalt < basalt_before and basalt_before not in run.undone):
            yield "behind what the client had seen", str(line)
        for about in line.get("requests", []):
            seq = places.get(about["id"])
            if seq is None:
                continue
            height, where = run.queue[seq].height, f"{line['node']} at {line['ms']}, {line['demand']} to {line['seen']}: {about}"
            # Only in an emergency does a payment come before its withdrawal is saved.
            says_saved = about["state"] == "saved" or (about["state"] in FINAL and basalt < run.first_deadline)
            if (says_saved and height > sealed) or (about.get("basalt_height") or 0) > basalt:
                yield "the header does not cover its answer", where
            if about["state"] not in allowed_states(run, seq, sealed_before, basalt_before):
                yield "went backwards", where
    return f"{len(answers)} answers from {len({line['node'] for line in answers})} nodes"
