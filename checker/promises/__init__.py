"""Each check is a generator of `(reason, details)` for what it finds wrong, and returns what it looked at."""

from . import answers, books, committees, layers, payments

CHECKS = {
    "basalt is valid": books.basalt_is_valid,
    "paid once, in order": payments.once_and_in_order,
    "no rival could pay twice": payments.rivals_exclude_each_other,
    "not before depth 12": payments.not_before_depth_12,
    "both layers": layers.both_layers,
    "one committee": committees.one_committee,
    "nothing stranded": books.nothing_stranded,
    "the books balance": books.books_balance,
    "answers are true": answers.answers_are_true,
    "no answer from the past": answers.none_from_the_past,
    "alarms": answers.alarms,
}
