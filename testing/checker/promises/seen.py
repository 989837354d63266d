"""A client that sends back the greatest `Larkspur-Seen` is never given an older answer, at any node and with no allowance.

That holds if each header covers its answer, and each answer covers the header that was sent.
"""

from .answers import FINAL


def was_paid(run, seq, sealed, basalt, undone):
    """Whether a client that has seen these two heights may have been told `paid`, of a block whose height is not among the `undone`."""
    for tx in run.paid_by[seq : seq + 1]:
        mined = run.mined_at[tx.txid]
        # An emergency payout needs no seal.
        return (run.queue[seq].height <= sealed or tx.lock_time) and mined <= basalt and mined not in undone
    return False


def never_going_backwards(run):
    places = {withdrawal.id: seq for seq, withdrawal in enumerate(run.queue)}
    answers = [line for line in run.probe if "demand" in line]
    for line in answers:
        if line["seen"] is None:
            yield "no Larkspur-Seen", str(line)
            continue
        (sealed, basalt), (sealed_before, basalt_before) = line["seen"], line["demand"]
        lost = run.undone_since(line.get("sent_ms", 0))
        undone, just_undone = {block["height"] for block in lost}, {block["height"] for block in lost if block["ms"] <= line["ms"]}
        if sealed < sealed_before or (basalt < basalt_before and basalt_before not in just_undone):
            yield "behind what the client had seen", str(line)
        for about in line.get("requests", []):
            seq = places.get(about["id"])
            if seq is None:
                continue
            height, where = run.queue[seq].height, f"{line['node']} at {line['ms']}, {line['demand']} to {line['seen']}: {about}"
            says_saved = about["state"] in FINAL and "provisional" not in about
            # A node that steps back in a reorg can do so between its answer and its header.
            mined = about.get("basalt_height") or 0
            if (says_saved and height > sealed) or (mined > basalt and mined not in just_undone):
                yield "the header does not cover its answer", where
            if (height <= sealed_before and not says_saved) or (about["state"] != "paid" and was_paid(run, seq, *line["demand"], undone)):
                yield "went backwards", where
    return f"{len(answers)} answers from {len({line['node'] for line in answers})} nodes"
