"""A client that sends back the greatest `Larkspur-Seen` is never given an older answer, at any node and with no allowance.

That holds if each header covers its answer, and each answer covers the header that was sent.
"""

from .answers import FINAL


def never_going_backwards(run):
    places = {withdrawal.id: seq for seq, withdrawal in enumerate(run.queue)}
    first_deadline = min(signers.deadline for signers in run.signer_sets.values())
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
            says_saved = about["state"] == "saved" or (about["state"] in FINAL and basalt < first_deadline)
            if (says_saved and height > sealed) or (about.get("basalt_height") or 0) > basalt:
                yield "the header does not cover its answer", where
            if height <= sealed_before:
                mined = run.paid_at[seq] if seq < len(run.paid_at) else None
                was_paid = mined is not None and mined <= basalt_before and mined not in run.undone
                if about["state"] not in (["paid"] if was_paid else FINAL):
                    yield "went backwards", where
    return f"{len(answers)} answers from {len({line['node'] for line in answers})} nodes"
