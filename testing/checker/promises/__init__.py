"""Each check is a generator of `(reason, details)` for what it finds wrong, and returns what it looked at."""

from . import answers, books, committees, costs, deposits, events, forwards, keys, layers, nonces, payments, rewinds, seen

CHECKS = {
    "basalt is valid": books.basalt_is_valid,
    "paid once, in order": payments.once_and_in_order,
    "no rival could pay twice": payments.rivals_exclude_each_other,
    "one request for a nonce": nonces.one_request_for_each_nonce,
    "not before depth 12": payments.not_before_depth_12,
    "both layers": layers.both_layers,
    "one committee": committees.one_committee,
    "nothing stranded": books.nothing_stranded,
    "safe to forget": keys.safe_to_forget,
    "fees are exact": books.fees_are_exact,
    "no fee above its maximum": nonces.fees_stay_within_their_maximum,
    "prices follow the baton": books.prices_follow_the_baton,
    "posted prices are fair": costs.posted_prices_are_fair,
    "fees follow the market": costs.fees_follow_the_market,
    "sweeps arrive whole": costs.sweeps_burn_only_fee_outputs,
    "dust within its budget": costs.fee_outputs_are_worth_sending,
    "fees within the limit": costs.fees_stay_within_the_limit,
    "the books balance": books.books_balance,
    "deposits are credited": deposits.credited_in_full_and_no_sooner,
    "credits are exact": deposits.each_deposit_is_reported,
    "forwards are exact": forwards.forwards_are_exact,
    "undone credits": rewinds.undone_credits_are_explained,
    "the baton goes first": deposits.baton_goes_first,
    "answers are true": answers.answers_are_true,
    "no answer from the past": answers.none_from_the_past,
    "never going backwards": seen.never_going_backwards,
    "event streams": events.streams_lose_and_repeat_nothing,
    "alarms": answers.alarms,
}
