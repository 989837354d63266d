//! Each payout is proposed twice: by the script, which nobody in particular can hold up, and with aggregated keys, which is
//! several hundred vB smaller. Both spend the same baton, so it is harmless that both get signed.
//!
//! The session has its nonces sent ahead, so both take one round trip. It wins unless it is much the slower. It runs alone if
//! the coins or the reserve cannot pay for inputs by the script.

use bitcoin::Transaction;
use chain::Millis;
use vault::{Digest, FeeRate, Key, Vault, Way};

use super::doubts::{Doubts, live_seats};
use super::plan::{self, Plan, Task};
use super::session::Session;
use super::stock::Stock;
use crate::context::Context;
use crate::message::{MAX_SESSION_INPUTS, Message, SessionId, Terms};
use crate::payout::Payout;
use crate::timer::Timer;
use crate::view::View;

/// Nearly every payout has fewer inputs than this. One with more takes a second round trip.
const NONCES_AHEAD: usize = 8;
const RESTOCK_EVERY: Millis = Millis(100);
/// How much longer the session gets once the script is signed. One lost race keeps a whole Basalt block's payouts on the script,
/// so an honest signer's hiccup is worth waiting for. It is less than the next coordinator waits before it steps in.
const GRACE: Millis = Millis(200);
/// The grace of a session that pays withdrawals for which the script has no room. Those would wait for a whole block.
const GRACE_TO_PAY_MORE: Millis = Millis(1_000);
/// A payout follows each Larkspur block, so ten signers that take turns to stall spoil one race in twelve.
const LEFT_OUT_FOR_BLOCKS: u64 = 120;
/// The session's fee rate may exceed the script's by this fraction.
const RATE_SLACK_DIVISOR: u64 = 16;

/// What is kept from one race to the next.
#[derive(Default)]
pub(super) struct Races {
    ahead: Stock,
    restocked: Timer,
    losers: Doubts,
}

/// The session for a payout, which usually runs beside one by the script.
pub(super) struct Race {
    pub(super) session: Session,
    pays_more: bool,
    /// Starts when the script is signed.
    grace: Option<Timer>,
}

/// How a race stands.
pub(super) enum Standing {
    Open,
    Won(Transaction),
    Lost,
}

impl Races {
    pub(super) fn receive(&mut self, now: Millis, from: Key, message: &Message) {
        if let Message::Nonces { session, nonces } = message {
            self.ahead.receive(now, from, *session, nonces);
        }
    }

    pub(super) fn is_time_to_restock(&self, cx: &Context) -> bool {
        !self.restocked.is_running(cx.now)
    }

    /// Keeps nonces at hand from all who may have to sign the next payout.
    pub(super) fn restock(&mut self, cx: &mut Context, view: &View, own_key: Key, goes_first: bool) {
        self.restocked.start(cx.now, RESTOCK_EVERY);
        self.ahead.forget_all_but(cx.live);
        let home = view.vault_at(view.books.baton().address);
        let in_use = home.into_iter().chain(view.vault_of(view.destination())).filter(|_| goes_first);
        let live_keys = |vault: &Vault| -> Vec<Key> {
            let seats = live_seats(cx, vault, |_| true);
            seats.into_iter().filter_map(|seat| vault.signers().key_at(seat)).collect()
        };
        let signers: Vec<Key> = in_use.flat_map(live_keys).collect();
        self.ahead.order(cx, own_key, SessionId(Digest::of("nonces ahead", &cx.now)), signers, NONCES_AHEAD);
    }

    /// The best payout that a session could sign.
    pub(super) fn plan(&self, cx: &Context, view: &View, task: Task) -> Option<Plan> {
        // Only the emergency leaf may rely on an unsealed block.
        if task.relies_on.height > view.chain.sealed().height {
            return None;
        }
        let way_after = |kept| -> Option<Way> {
            self.losers.aggregated_way(cx, view.vault_at(view.baton_after(kept).address)?)
        };
        let plan = plan::best(view, task, way_after).ok()?;
        (plan.payout.spend.tx.input.len() <= MAX_SESSION_INPUTS).then_some(plan)
    }

    /// Starts a session, if there is a way and it would be a better payout than `script`.
    pub(super) fn start(
        &mut self,
        cx: &mut Context,
        view: &View,
        own_key: Key,
        task: Task,
        script: Option<&Payout>,
    ) -> Option<Race> {
        let Plan { terms, payout } = self.plan(cx, view, task)?;
        let pays_more = script.is_some_and(|script| payout.paid > script.paid);
        (pays_more || script.is_none_or(|script| is_cheaper(view, &payout, script))).then(|| {
            // The next payout may start the moment that this one is signed, so its nonces must be on their way by now.
            self.restocked.stop();
            let session =
                Session::start(cx, view, own_key, payout.spend, Terms::Payout(terms), &mut self.ahead);
            Race { session, pays_more, grace: None }
        })
    }

    /// `script_is_signed` says whether the other payout is waiting to be broadcast.
    pub(super) fn advance(&mut self, cx: &mut Context, race: &mut Race, script_is_signed: bool) -> Standing {
        if script_is_signed && race.grace.is_none() {
            race.grace = Some(Timer::started(cx.now, if race.pays_more { GRACE_TO_PAY_MORE } else { GRACE }));
        }
        let culprits = match race.session.advance(cx) {
            Some(Ok(tx)) => return Standing::Won(tx),
            Some(Err(culprits)) => culprits,
            None if race.grace.is_some_and(|grace| !grace.is_running(cx.now)) => race.session.absent(),
            None => return Standing::Open,
        };
        tracing::info!(txid = %race.session.spend.txid, ?culprits, "a payout's session lost to the script");
        let genesis = cx.chain.genesis();
        let left_out_for = genesis.real_time(genesis.params.block_seconds).times(LEFT_OUT_FOR_BLOCKS);
        self.losers.blame(cx, &race.session.spend.vault, culprits, left_out_for);
        Standing::Lost
    }
}

/// A replacement pays at least the fee of what it replaces. So after a payout by the script, a much smaller one saves nothing,
/// and only raises the rate that each later one must beat. The script then goes on until Basalt has mined it.
fn is_cheaper(view: &View, aggregated: &Payout, script: &Payout) -> bool {
    let rate = |payout: &Payout| FeeRate::of(payout.spend.fee, payout.spend.size).sat_per_kvb();
    aggregated.paid == script.paid
        && plan::pending_fees(view, aggregated) <= plan::pending_fees(view, script)
        && rate(aggregated) <= rate(script) + rate(script) / RATE_SLACK_DIVISOR
}
