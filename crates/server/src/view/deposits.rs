//! Where each deposit is, and what its owner should do if it is stuck.

use api::{
    Deposit, DepositCause, DepositProblem, DepositState as State, DepositsQuery, ErrorCode, MAX_PAGE, Page,
};
use bitcoin::{BlockHash, Txid};
use books::basalt::BasaltTx;
use chain::{BURIED_DEPTH, Credit};
use deposits::records::Uncredited;
use deposits::status::deposits::{DepositState, DepositStatus, Reader};
use deposits::status::deposits_list::Payee;
use deposits::status::doubt::Doubt;
use policy::tx::forward::ForwardFees;
use policy::view::pool::AGED_AFTER_BLOCKS;
use primitives::{BasaltHeight, Bech32Key, Height, Key, Sats};

use super::View;
use super::deposit_delay::{DepositDelays, immature};
use crate::deposit_feed::{Answer, Mark, Part, Query};
use crate::error::{HttpError, Result};

const RECLAIM: &str =
    "take it back with `larkspur wallet reclaim`, or bring it in with `larkspur wallet redeposit`";
const DO_NOT_WAIT: &str = "Do not put it off, because the address's signers can spend it too, and guard their keys only for a time.";
const REPLACE_NOW: &str = "Have its sender replace it now, because it cannot be refunded once it is mined.";
const NO_REFUND: &str = "It has gone to the vault's reserve, and cannot be refunded. Next time, pay the account's own deposit address, which needs no memo.";

/// What the answers about many deposits have in common.
pub(crate) struct Deposits<'a> {
    view: &'a View<'a>,
    /// Whether both chains have the same log of credits. Only then does a credit's number show that it is recorded.
    backs_credits: bool,
    fees: Option<ForwardFees>,
    delays: DepositDelays,
}

impl From<Doubt> for HttpError {
    fn from(Doubt { message, what_to_do, is_for_good }: Doubt) -> Self {
        let code = if is_for_good { ErrorCode::Pruned } else { ErrorCode::NotReady };
        match what_to_do {
            Some(what_to_do) => Self::advise(code, message, what_to_do),
            None => Self::new(code, message),
        }
    }
}

impl View<'_> {
    pub(crate) fn deposits(&self) -> Deposits<'_> {
        Deposits {
            view: self,
            backs_credits: self.custody.basalt().backs_credits(self.chain),
            fees: self.custody.basalt().forward_fees(self.chain),
            delays: DepositDelays::new(self),
        }
    }

    /// The same for an answer that would leave out any deposit of `account` which this node does not know.
    pub(crate) fn deposits_of(&self, account: Key) -> Result<Deposits<'_>> {
        self.deposit_reader()?.check_account(account)?;
        Ok(self.deposits())
    }

    /// The answer for a transaction in which this node knows no deposit. It is a refusal if the node may have missed a saved one.
    pub(crate) fn no_deposit(&self, txid: Txid) -> HttpError {
        if let Err(refusal) = self.deposits().describe_all(txid, &[]) {
            return refusal;
        }
        HttpError::advise(
            ErrorCode::NotFound,
            "that transaction has no saved deposit, and this node has seen no other in it, but a payment to an address that it does not watch must first be announced",
            "If it pays a deposit address, announce it with `larkspur wallet announce` or POST /v1/deposits.",
        )
    }

    pub(super) fn deposit_reader(&self) -> Result<Reader<'_>> {
        let reader = self.custody.deposits().reader(self.chain);
        reader.ok_or_else(|| {
            HttpError::new(ErrorCode::NotReady, "this node is still reading Basalt for deposits")
        })
    }

    pub(crate) fn basalt_block(&self) -> Option<BlockHash> {
        self.custody.basalt().block()
    }
}

impl Deposits<'_> {
    /// All of a transaction's mined or saved deposits. If it gives none, only [`View::no_deposit`] may say that there are none.
    pub(crate) fn mined(&self, txid: Txid) -> Result<Vec<Deposit>> {
        let known = self.view.custody.deposits().of_transaction(self.view.chain, txid);
        if known.is_empty() { Ok(Vec::new()) } else { self.describe_all(txid, &known) }
    }

    pub(crate) fn unconfirmed(&self, tx: &BasaltTx) -> Result<Vec<Deposit>> {
        let known = self.view.custody.deposits().unconfirmed(self.view.chain, tx);
        if known.is_empty() { Ok(Vec::new()) } else { self.describe_all(tx.txid, &known) }
    }

    fn describe_all(&self, txid: Txid, deposits: &[DepositStatus]) -> Result<Vec<Deposit>> {
        self.view.deposit_reader()?.check_transaction(txid, deposits)?;
        Ok(deposits.iter().map(|it| self.describe(it)).collect())
    }

    /// The mined and the saved ones, newest first.
    pub(crate) fn of_account(&self, account: Key, query: &DepositsQuery) -> Result<Page<Deposit>> {
        let (reader, payee) = (self.view.deposit_reader()?, self.payee(account, query)?);
        reader.check_page(payee, query.from)?;
        let (items, next) = reader.list(payee, query.from, query.length());
        reader.check_entries(&items)?;
        Ok(Page { items, next }.map(|it| self.describe(&it)))
    }

    fn payee(&self, account: Key, query: &DepositsQuery) -> Result<Payee> {
        let address = match (query.customer, &query.address) {
            (None, None) => return Ok(Payee::Account(account)),
            (Some(customer), None) => return Ok(Payee::Customer(account, customer)),
            (_, Some(address)) => books::coins::Address::of(&api::script_of(address)?),
        };
        let watched = self.view.watched(address)?;
        if watched.account != account {
            let message =
                format!("that is a deposit address of another account, {}", Bech32Key(watched.account));
            return Err(HttpError::new(ErrorCode::NotFound, message));
        }
        if query.customer.is_some_and(|it| watched.customer != Some(it)) {
            return Err(HttpError::new(ErrorCode::NotFound, "that is no deposit address of that customer"));
        }
        Ok(Payee::Address(watched))
    }

    /// The next part of what an event stream must look at.
    pub(crate) fn for_feed(
        &self,
        account: Key,
        opened_at: Height,
        Query { first, place, part }: Query,
    ) -> Result<Answer> {
        let (custody, reader) = (self.view.custody, self.view.deposit_reader()?);
        let mark_at = |height| Mark { height, block: custody.basalt().block_at(height) };
        let has_mark = matches!(part, Part::Changes { mark: Some(it), .. } if it == mark_at(it.height));
        let (mut found, next) = match part {
            Part::Changes { mark, from } => {
                let since = mark.filter(|_| has_mark).map_or(first, |mark| mark.height.max(first));
                reader.check_since(since)?;
                reader.changed(account, since, from, MAX_PAGE)
            }
            Part::Outputs(outputs) => {
                (outputs.into_iter().filter_map(|it| reader.of_output(it, account)).collect(), None)
            }
        };
        reader.check_entries(&found)?;
        let in_log = found.extract_if(.., |it| matches!(it.state, DepositState::Saved { .. }));
        let in_log = Vec::from_iter(in_log.map(|it| it.outpoint));
        let place = place.unwrap_or_else(|| reader.log_place(opened_at, first));
        reader.check_log(place.height)?;
        let saved = reader.saved_since(account, place, MAX_PAGE);
        let tip = self.view.basalt_height().unwrap_or_default();
        Ok(Answer {
            deposits: found.iter().map(|it| (it.changed_at, self.describe(it))).collect(),
            in_log,
            next,
            has_mark,
            buried: mark_at(BasaltHeight(tip.0.saturating_sub(BURIED_DEPTH))),
            saved: saved.deposits.iter().map(|it| self.describe(it)).collect(),
            place: saved.next,
            has_more_saved: saved.has_more,
        })
    }

    pub(super) fn describe(&self, status: &DepositStatus) -> Deposit {
        let (state, since) = self.state(status);
        let (confirmations, problem) =
            (self.confirmations(since), self.problem(status).or_else(|| self.advance(status, state)));
        let (amount, spent_by, reclaim_from) = match status.state {
            DepositState::Arrived { output, amount, .. }
            | DepositState::Saved { output, amount, .. }
            | DepositState::Kept { output, amount, .. } => {
                (Some(amount), (output != status.outpoint).then_some(output.txid), None)
            }
            DepositState::AwaitingForward { reclaim_from } | DepositState::NotForwarded { reclaim_from } => {
                (None, None, Some(reclaim_from))
            }
            DepositState::Reclaimed { by, .. } | DepositState::Stolen { by, .. } => (None, Some(by), None),
            DepositState::Unconfirmed { .. } | DepositState::Uncredited(_) => (None, None, None),
        };
        let blocks_to_go = match state {
            State::Unconfirmed => Some(BURIED_DEPTH.saturating_add(status.announcement.is_some().into())),
            State::Received => Some(BURIED_DEPTH),
            State::Confirming => Some(BURIED_DEPTH.saturating_sub(confirmations)),
            _ => None,
        };
        let mature_at = self.mature_at(status);
        let is_over = matches!(state, State::Reclaimed | State::Lost) && confirmations >= BURIED_DEPTH;
        let forwarder = status.announcement.filter(|_| problem.is_none()).map(|it| it.epoch);
        // A coinbase is late only by the blocks since it has matured.
        let waited = mature_at.map_or(confirmations, |height| self.confirmations(Some(height)));
        let delay = self.delays.of(state, waited, forwarder).or_else(|| match status.state {
            DepositState::Arrived { output, .. } => self.delays.of_sweep(output),
            _ => None,
        });
        let blocks_to_go = blocks_to_go.filter(|_| problem.is_none() && delay.is_none());
        let tip = self.view.basalt_height().unwrap_or_default();
        let to_mature = mature_at.map_or(0, |height| height.0.saturating_sub(tip.0));
        Deposit {
            txid: status.outpoint.txid,
            vout: status.outpoint.vout,
            account: status.account.map(Bech32Key),
            customer: status.announcement.and_then(|it| it.deposit.customer),
            state,
            is_final: (state == State::Saved || is_over) && !status.is_provisional,
            provisional: status.is_provisional,
            confirmations,
            paid: status.paid,
            amount,
            repaid: status.repaid,
            basalt_height: status.mined_at,
            epoch: status.announcement.map(|it| it.epoch).or(status.reclaimed_from),
            max_fee: status.announcement.map(|it| it.deposit.max_fee),
            spent_by,
            reclaim_from,
            expected_seconds: blocks_to_go.map(|it| self.seconds_to_credit(it.saturating_add(to_mature))),
            delay: mature_at.filter(|_| to_mature > 0).map(immature).or(delay),
            problem,
        }
    }

    /// The state, and the height of the transaction that led to it.
    fn state(&self, status: &DepositStatus) -> (State, Option<BasaltHeight>) {
        match &status.state {
            DepositState::Unconfirmed { .. } => (State::Unconfirmed, None),
            DepositState::AwaitingForward { .. } if self.is_left_to_its_owner(status) => {
                (State::NotForwarded, status.mined_at)
            }
            DepositState::AwaitingForward { .. } => (State::Received, status.mined_at),
            DepositState::NotForwarded { .. } => (State::NotForwarded, status.mined_at),
            DepositState::Reclaimed { height, .. } => (State::Reclaimed, Some(*height)),
            DepositState::Stolen { height, .. } => (State::Lost, Some(*height)),
            DepositState::Saved { height, .. } | DepositState::Kept { height, .. } => (State::Saved, *height),
            DepositState::Uncredited(_) => (State::Lost, status.mined_at),
            DepositState::Arrived { credit: None, .. } => (State::Confirming, None),
            DepositState::Arrived { credit: Some(credit), .. } => {
                let has = |last: Option<&Credit>| {
                    self.backs_credits && last.is_some_and(|last| credit.number <= last.number)
                };
                let state =
                    match (has(self.view.chain.last_sealed_credit()), has(self.view.chain.last_credit())) {
                        (true, _) if status.is_released => State::Saved,
                        (true, _) | (false, true) => State::Credited,
                        (false, false) => State::Confirming,
                    };
                (state, Some(credit.basalt_height))
            }
        }
    }

    /// The height from which it can go on, if it is a coinbase's and has yet to be forwarded or credited.
    fn mature_at(&self, status: &DepositStatus) -> Option<BasaltHeight> {
        match status.state {
            DepositState::AwaitingForward { .. } => self.view.custody.basalt().mature_at(&status.outpoint),
            DepositState::Arrived { output, credit: None, .. } => {
                self.view.custody.basalt().mature_at(&output)
            }
            _ => None,
        }
    }

    fn is_aged(&self, status: &DepositStatus) -> bool {
        self.confirmations(status.mined_at) > AGED_AFTER_BLOCKS
    }

    /// Whether it is aged, and cannot pay for a forward of its own in the present market.
    fn is_left_to_its_owner(&self, status: &DepositStatus) -> bool {
        let payer = status.announcement.zip(self.fees);
        self.is_aged(status) && payer.is_some_and(|(it, fees)| it.deposit.affordable_fee() < fees.alone)
    }

    fn may_yet_be_forwarded(&self, status: &DepositStatus) -> bool {
        let set = status.announcement.and_then(|it| self.view.custody.deposits().forwarding_set(it.epoch));
        set.is_some() && !self.is_left_to_its_owner(status)
    }

    fn confirmations(&self, height: Option<BasaltHeight>) -> u32 {
        self.view
            .basalt_height()
            .zip(height)
            .map_or(0, |(tip, height)| tip.plus(1).0.saturating_sub(height.0))
    }

    fn seconds_to_credit(&self, basalt_blocks: u32) -> u64 {
        let genesis = self.view.genesis;
        let on_basalt = genesis.params.basalt_block_seconds.saturating_mul(basalt_blocks.into());
        on_basalt.saturating_add(genesis.params.block_seconds).div_ceil(genesis.speed.into())
    }

    fn problem(&self, status: &DepositStatus) -> Option<DepositProblem> {
        let reclaim = |from| format!("From {from} on, {RECLAIM}. {DO_NOT_WAIT}");
        match status.state {
            DepositState::Uncredited(why) => Some(uncredited(why, NO_REFUND)),
            DepositState::Unconfirmed { uncredited: Some(why), .. } => Some(uncredited(why, REPLACE_NOW)),
            DepositState::Unconfirmed { set_retired: true, .. } => Some(set_retired(format!(
                "Its sender can still replace it. Otherwise, a week after it is mined, {RECLAIM}."
            ))),
            DepositState::AwaitingForward { reclaim_from } if self.is_left_to_its_owner(status) => {
                Some(too_old(reclaim(reclaim_from)))
            }
            DepositState::Unconfirmed { .. } | DepositState::AwaitingForward { .. } => {
                cannot_pay(status.announcement?.deposit, self.fees?)
            }
            DepositState::NotForwarded { .. } if self.may_yet_be_forwarded(status) => Some(too_old(format!(
                "Its signers will still forward it once they can. If you would rather not wait, {RECLAIM}."
            ))),
            DepositState::NotForwarded { reclaim_from } if self.is_aged(status) => {
                Some(too_old(reclaim(reclaim_from)))
            }
            DepositState::NotForwarded { reclaim_from } => Some(set_retired(reclaim(reclaim_from))),
            DepositState::Arrived { .. } if self.mature_at(status) > self.view.basalt_height() => None,
            DepositState::Arrived { credit: None, .. } => Some(problem(
                DepositCause::AwaitingSweep,
                "it is at an old address of the vault, whose signers have to sweep it to the current one",
                "Wait. It is credited six confirmations after that sweep, at no extra cost.",
            )),
            DepositState::Stolen { by, .. } => Some(problem(
                DepositCause::Stolen,
                format!("the keys of its address's signers have taken it, in transaction {by}"),
                "It cannot be refunded. Pay that address no more, and tell the network's operators.",
            )),
            DepositState::Arrived { .. }
            | DepositState::Saved { .. }
            | DepositState::Kept { .. }
            | DepositState::Reclaimed { .. } => None,
        }
    }

    /// Says that a deposit adds less than its amount to the balance. How much less is known once its credit is sealed.
    fn advance(&self, status: &DepositStatus, state: State) -> Option<DepositProblem> {
        let (account, chain) = (status.account?, self.view.chain);
        let part = match state {
            State::Saved if status.repaid > Sats::ZERO => format!("{} of it has repaid", status.repaid),
            State::Credited if chain.sealed_advance(account) > Sats::ZERO => "it first repays".into(),
            State::Confirming if chain.advance(account) > Sats::ZERO => "it first repays".into(),
            _ => return None,
        };
        Some(problem(
            DepositCause::RepaysAdvance,
            format!("{part} an advance, which the account had from a deposit that Basalt undid"),
            "Count only `amount` less `repaid` as new money, once the deposit is saved.",
        ))
    }
}

fn cannot_pay(
    deposit: policy::tx::deposit::Deposit,
    ForwardFees { alone, least, .. }: ForwardFees,
) -> Option<DepositProblem> {
    let can_pay: Sats = Some(deposit.affordable_fee()).filter(|&can_pay| can_pay < alone)?;
    let (cause, reason) = if deposit.max_fee < deposit.amount {
        (DepositCause::FeeAboveLimit, format!("its address allows at most {can_pay}"))
    } else {
        (DepositCause::TooSmall, format!("it holds only {}", deposit.amount))
    };
    let or_company = if can_pay >= least { ", or enough other deposits share its forward" } else { "" };
    Some(problem(
        cause,
        format!("forwarding it alone would cost {alone}, and {reason}"),
        format!(
            "Wait until the market fee rate falls{or_company}. If it is still there after a week, {RECLAIM}."
        ),
    ))
}

fn too_old(what_to_do: String) -> DepositProblem {
    let message = format!("it was not forwarded within {AGED_AFTER_BLOCKS} Basalt blocks");
    problem(DepositCause::TooOld, message, what_to_do)
}

fn set_retired(what_to_do: String) -> DepositProblem {
    problem(
        DepositCause::SetRetired,
        "its address is so old that its signers no longer forward deposits",
        what_to_do,
    )
}

fn uncredited(why: Uncredited, what_to_do: &str) -> DepositProblem {
    let (cause, message) = match why {
        Uncredited::NoMemo => {
            (DepositCause::NoMemo, "it pays the vault's own address, and no memo names an account for it")
        }
        Uncredited::MemoTooLarge => (DepositCause::MemoTooLarge, "its memo names more than it pays"),
        Uncredited::BelowFee => (DepositCause::TooSmall, "the deposit fee takes all of it"),
    };
    problem(cause, message, what_to_do)
}

fn problem(cause: DepositCause, message: impl Into<String>, what_to_do: impl Into<String>) -> DepositProblem {
    DepositProblem { cause, message: message.into(), what_to_do: what_to_do.into() }
}

#[cfg(test)]
mod tests;
