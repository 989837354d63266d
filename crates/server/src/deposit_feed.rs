//! What an event stream has said of one account's deposits. It sends their states and keeps no cursor, so a reorg needs no rewinding.
//!
//! It works in rounds, a page at a time. A round reads what Basalt's newest blocks have changed, and then every other deposit that is not
//! final. The first reads the whole account. So no number of payments can hide another, although they can delay its events.
//! Each page also reads on in the log of sealed credits. A deposit that such a credit names is reported as saved from there alone.

use std::collections::{BTreeMap, BTreeSet};

use api::{BlockRef, Deposit, DepositCause, DepositState, MAX_PAGE, Status};
use bitcoin::{BlockHash, OutPoint, Txid};
use deposits::status::saved::LogPlace;
use primitives::{BasaltHeight, Bech32Key, Epoch, Height, Key, Sats};

/// What one followed deposit takes, in maps that are two thirds full.
const DEPOSIT_BYTES: usize = (2 * size_of::<OutPoint>() + size_of::<Reported>()) * 3 / 2;

pub(crate) struct DepositFeed {
    pub(crate) account: Key,
    /// The Basalt height below which the reader wants no changes.
    pub(crate) first: BasaltHeight,
    /// The deposits that a reorg can still change, and those that a later round may meet again.
    reported: BTreeMap<OutPoint, Reported>,
    /// The changes below this block have been read, unless a reorg has replaced it.
    mark: Option<Mark>,
    /// The credits before this place have been read.
    place: Option<LogPlace>,
    round: Option<Round>,
    /// Basalt's height, the tip and the sealed block in the last status.
    read_at: Option<(Option<BasaltHeight>, BlockRef, BlockRef)>,
    is_round_due: bool,
}

/// A block of Basalt's best chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Mark {
    pub(crate) height: BasaltHeight,
    pub(crate) block: Option<BlockHash>,
}

struct Round {
    /// The next round's mark.
    buried: Mark,
    /// Where the next page of changes starts, until all are read.
    next: Option<u64>,
    /// The deposits that may have changed, and that this round has yet to read.
    unread: BTreeSet<OutPoint>,
}

/// What to read next.
#[derive(Clone)]
pub(crate) struct Query {
    pub(crate) first: BasaltHeight,
    /// It is unknown until the first answer.
    pub(crate) place: Option<LogPlace>,
    pub(crate) part: Part,
}

/// What to read of this node's own view.
#[derive(Clone)]
pub(crate) enum Part {
    /// A page of the changes since `mark`, or since `first` if that block is no longer on the best chain.
    Changes { mark: Option<Mark>, from: Option<u64> },
    /// Those of these that are still mined.
    Outputs(Vec<OutPoint>),
}

pub(crate) struct Answer {
    /// Newest first, each with the height of its last change.
    pub(crate) deposits: Vec<(BasaltHeight, Deposit)>,
    /// Those that were asked for and that a sealed credit names. The log brings them, with this answer or a later one.
    pub(crate) in_log: Vec<OutPoint>,
    pub(crate) next: Option<u64>,
    /// Whether the query had a mark that is still on the best chain.
    pub(crate) has_mark: bool,
    pub(crate) buried: Mark,
    /// The next deposits in the log, oldest first.
    pub(crate) saved: Vec<Deposit>,
    /// The place after them.
    pub(crate) place: LogPlace,
    pub(crate) has_more_saved: bool,
}

/// Enough of a deposit to notice that it has changed, and to say that it is undone.
struct Reported {
    changed_at: BasaltHeight,
    is_final: bool,
    provisional: bool,
    summary: (DepositState, Option<Txid>, Option<DepositCause>),
    paid: Option<Sats>,
    address: Option<(Epoch, Sats)>,
    customer: Option<u32>,
    /// Its `basalt_height` and `reclaim_from`. A reorg can move them between two looks.
    heights: [Option<BasaltHeight>; 2],
}

impl DepositFeed {
    pub(crate) fn new(account: Key, first: BasaltHeight) -> Self {
        let (reported, mark, place, round, read_at) = Default::default();
        Self { account, first, reported, mark, place, round, read_at, is_round_due: true }
    }

    pub(crate) fn handle_status(&mut self, status: &Status) {
        let at = Some((status.basalt_height, status.tip, status.sealed));
        self.is_round_due |= std::mem::replace(&mut self.read_at, at) != at;
    }

    /// The next round's mark and its first block of credits, if that round has nothing to read but the changes since.
    pub(crate) fn quiet_since(&self) -> Option<(Mark, Height)> {
        let is_quiet = self.round.is_none() && self.reported.values().all(|it| it.is_final);
        self.mark.zip(self.place.map(|it| it.height)).filter(|_| is_quiet)
    }

    /// There are no such changes.
    pub(crate) fn skip_round(&mut self) {
        self.is_round_due = false;
    }

    pub(crate) fn query(&self) -> Option<Query> {
        let changes = |from| Part::Changes { mark: self.mark, from };
        let part = match &self.round {
            None => self.is_round_due.then(|| changes(None))?,
            Some(Round { next: Some(next), .. }) => changes(Some(*next)),
            Some(round) => Part::Outputs(round.unread.iter().take(MAX_PAGE).copied().collect()),
        };
        Some(Query { first: self.first, place: self.place, part })
    }

    /// Takes the answer to the last [query](Self::query), and returns the deposits that have changed.
    pub(crate) fn update(
        &mut self,
        query: Query,
        Answer { deposits, in_log, next, has_mark, buried, saved, place, has_more_saved }: Answer,
    ) -> Vec<Deposit> {
        let mut round = self.round.take().unwrap_or_else(|| {
            self.is_round_due = false;
            let standing = self.mark.filter(|_| has_mark);
            let unread = self
                .reported
                .iter()
                .filter(|(_, it)| it.may_have_changed(standing))
                .map(|(&outpoint, _)| outpoint);
            Round { buried, next, unread: unread.collect() }
        });
        (round.next, self.place) = (next, Some(place));
        in_log.iter().for_each(|it| _ = round.unread.remove(it));
        let mut changed = Vec::new();
        for (changed_at, deposit) in deposits.into_iter().rev() {
            let (outpoint, now) =
                (OutPoint::new(deposit.txid, deposit.vout), Reported::of(&deposit, changed_at));
            round.unread.remove(&outpoint);
            let before = self.reported.remove(&outpoint);
            changed.extend(before.is_none_or(|it| it.news() != now.news()).then_some(deposit));
            self.reported.extend(now.is_needed_after(round.buried).then_some((outpoint, now)));
        }
        for deposit in saved {
            let outpoint = OutPoint::new(deposit.txid, deposit.vout);
            round.unread.remove(&outpoint);
            self.reported.remove(&outpoint);
            changed.push(deposit);
        }
        if let Part::Outputs(asked) = query.part {
            let undone = asked.into_iter().filter(|outpoint| round.unread.remove(outpoint));
            changed.extend(undone.filter_map(|it| Some(self.reported.remove(&it)?.undone(it, self.account))));
        }
        if round.next.is_some() || !round.unread.is_empty() || has_more_saved {
            self.round = Some(round);
        } else {
            self.reported.retain(|_, it| it.is_needed_after(round.buried));
            self.mark = Some(round.buried);
        }
        changed
    }

    pub(crate) fn bytes(&self) -> usize {
        self.reported.len().saturating_mul(DEPOSIT_BYTES)
    }
}

impl Reported {
    fn of(deposit: &Deposit, changed_at: BasaltHeight) -> Self {
        Self {
            changed_at,
            is_final: deposit.is_final,
            provisional: deposit.provisional,
            summary: (deposit.state, deposit.spent_by, deposit.problem.as_ref().map(|it| it.cause)),
            paid: deposit.paid,
            address: deposit.epoch.zip(deposit.max_fee),
            customer: deposit.customer,
            heights: [deposit.basalt_height, deposit.reclaim_from],
        }
    }

    /// A change of this is an event.
    fn news(&self) -> impl PartialEq + use<> {
        (self.is_final, self.provisional, self.summary, self.paid, self.address, self.customer, self.heights)
    }

    /// A deep reorg undoes any other final state.
    fn is_saved_for_good(&self) -> bool {
        self.is_final && self.summary.0 == DepositState::Saved
    }

    /// `standing` is the last round's mark, unless a reorg has replaced that block.
    fn may_have_changed(&self, standing: Option<Mark>) -> bool {
        let is_below_it = self.is_final && standing.is_some_and(|mark| self.changed_at <= mark.height);
        !is_below_it && !self.is_saved_for_good()
    }

    fn is_needed_after(&self, mark: Mark) -> bool {
        !self.is_saved_for_good() || self.changed_at >= mark.height
    }

    fn undone(self, OutPoint { txid, vout }: OutPoint, account: Key) -> Deposit {
        let (epoch, max_fee) = self.address.unzip();
        Deposit {
            txid,
            vout,
            account: Some(Bech32Key(account)),
            customer: self.customer,
            state: DepositState::Unconfirmed,
            is_final: false,
            provisional: true,
            confirmations: 0,
            paid: self.paid,
            amount: None,
            repaid: Sats::ZERO,
            basalt_height: None,
            epoch,
            max_fee,
            spent_by: None,
            reclaim_from: None,
            expected_seconds: None,
            delay: None,
            problem: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use api::DepositProblem;

    use super::*;

    fn answer(deposits: Vec<(BasaltHeight, Deposit)>, has_mark: bool, buried: Mark) -> Answer {
        let (in_log, next, saved, place, has_more_saved) = Default::default();
        Answer { deposits, in_log, next, has_mark, buried, saved, place, has_more_saved }
    }

    fn provisional(account: Key) -> Deposit {
        let (changed_at, is_final, provisional, paid, address, customer, heights) = Default::default();
        let summary = (DepositState::Lost, None, None);
        Reported { changed_at, is_final, provisional, summary, paid, address, customer, heights }
            .undone(OutPoint::null(), account)
    }

    #[test]
    fn a_deposit_is_reported_again_when_its_sighting_is_sealed() {
        let (account, height) = (Key([1; 32]), BasaltHeight(10));
        let mut feed = DepositFeed::new(account, BasaltHeight(0));

        let reports = [true, true, false, false].map(|is_provisional| {
            feed.is_round_due = true;
            let deposits = vec![(height, Deposit { provisional: is_provisional, ..provisional(account) })];
            let answer = answer(deposits, true, Mark { height, block: None });
            feed.update(feed.query().unwrap(), answer).len()
        });

        assert_eq!(reports, [1, 0, 1, 0]);
    }

    #[test]
    fn a_saved_deposit_is_asked_for_and_reported_until_its_sighting_has_named_its_customer() {
        let (account, height) = (Key([1; 32]), BasaltHeight(10));
        let saved = Deposit { state: DepositState::Saved, ..provisional(account) };
        let named = Deposit { customer: Some(7), ..saved.clone() };
        let sighted = Deposit { provisional: false, is_final: true, ..named.clone() };
        let mut feed = DepositFeed::new(account, BasaltHeight(0));

        let reports = [saved.clone(), saved, named, sighted].map(|deposit| {
            feed.is_round_due = true;
            let buried = Mark { height: BasaltHeight(20), block: None };
            let answer = answer(vec![(height, deposit)], true, buried);
            (feed.update(feed.query().unwrap(), answer).len(), feed.quiet_since().is_none())
        });

        assert_eq!(reports, [(1, true), (0, true), (1, true), (1, false)]);
    }

    #[test]
    fn a_deposit_is_reported_again_when_a_reorg_has_moved_it() {
        let account = Key([1; 32]);
        let mut feed = DepositFeed::new(account, BasaltHeight(0));

        let reports = [4, 4, 8].map(BasaltHeight).map(|height| {
            feed.is_round_due = true;
            let deposits = vec![(height, Deposit { basalt_height: Some(height), ..provisional(account) })];
            let answer = answer(deposits, true, Mark { height: BasaltHeight(1), block: None });
            feed.update(feed.query().unwrap(), answer).len()
        });

        assert_eq!(reports, [1, 0, 1]);
    }

    #[test]
    fn a_final_deposit_that_is_not_saved_is_reported_once_a_deep_reorg_has_undone_it() {
        let account = Key([1; 32]);
        for (state, buried, has_mark) in [
            (DepositState::Lost, 9, true),
            (DepositState::Lost, 20, false),
            (DepositState::Reclaimed, 20, false),
        ] {
            let (mut feed, mut told) = (DepositFeed::new(account, BasaltHeight(0)), Vec::new());
            let mut mined =
                vec![(BasaltHeight(10), Deposit { state, is_final: true, ..provisional(account) })];
            let buried = Mark { height: BasaltHeight(buried), block: None };

            for _ in 0..2 {
                feed.is_round_due = true;
                while let Some(query) = feed.query() {
                    let answer = answer(std::mem::take(&mut mined), has_mark, buried);
                    told.extend(feed.update(query, answer).iter().map(|it| it.state));
                }
            }

            assert_eq!(told, [state, DepositState::Unconfirmed]);
        }
    }

    #[test]
    fn a_followed_deposit_that_is_saved_waits_for_the_log_and_is_reported_once() {
        let (account, buried) = (Key([1; 32]), Mark { height: BasaltHeight(20), block: None });
        let saved = Deposit { state: DepositState::Saved, is_final: true, ..provisional(account) };
        let (mut feed, mut told) = (DepositFeed::new(account, BasaltHeight(0)), Vec::new());
        let nothing = || answer(Vec::new(), true, buried);
        let answers = [
            answer(vec![(BasaltHeight(10), provisional(account))], true, buried),
            Answer { has_more_saved: true, ..nothing() },
            Answer { in_log: vec![OutPoint::null()], has_more_saved: true, ..nothing() },
            Answer { saved: vec![saved], ..nothing() },
            nothing(),
        ];

        for answer in answers {
            feed.is_round_due = true;
            told.push(Vec::from_iter(feed.update(feed.query().unwrap(), answer).iter().map(|it| it.state)));
        }

        assert_eq!(
            told,
            [vec![DepositState::Unconfirmed], vec![], vec![], vec![DepositState::Saved], vec![]]
        );
        assert!(feed.quiet_since().is_some());
    }

    #[test]
    fn an_old_theft_that_several_rounds_meet_is_reported_once() {
        let (account, stolen_at) = (Key([1; 32]), BasaltHeight(10));
        let problem =
            DepositProblem { cause: DepositCause::Stolen, message: String::new(), what_to_do: String::new() };
        let theft = Deposit {
            state: DepositState::Lost,
            is_final: true,
            problem: Some(problem),
            ..provisional(account)
        };
        let mut feed = DepositFeed::new(account, BasaltHeight(0));

        let reports = [20, 21].map(|height| {
            feed.is_round_due = true;
            let buried = Mark { height: BasaltHeight(height), block: None };
            let answer = answer(vec![(stolen_at, theft.clone()); 2], true, buried);
            feed.update(feed.query().unwrap(), answer).len()
        });

        assert_eq!(reports, [1, 0]);
    }
}
