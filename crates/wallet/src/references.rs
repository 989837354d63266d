//! Requests that have a reference. The chain records each reference once, so signing one again is always safe. The wallet
//! looks for an earlier request in order to report it, and to keep one reference from naming two payments.

use chain::{DEFAULT_LIFETIME_BLOCKS, Once, Reference, Request};
use primitives::Height;

use super::fate::{Records, Use, asks_for, taken_by};
use super::order::Order;
use super::send::GOING_ON;
use super::{Wallet, with_retries};
use crate::output::explain;

impl Wallet {
    pub(super) async fn send_with_reference(
        &self,
        order: &Order,
        reference: &Reference,
    ) -> anyhow::Result<()> {
        let mut dead = None;
        loop {
            let records = self.records().await?;
            let earlier = self.earlier_use(order, &records, reference).await?;
            let fresh = match order.options.nonce {
                None if order.action.is_payment() => Once::Named { last_height: self.last_height().await? },
                nonce => Once::Nonce(nonce.unwrap_or(records.account.next_nonce)),
            };
            let (request, mut leeway) = self.sign_order(order, &records, earlier.as_ref(), fresh).await?;
            let Ok(lock) = leeway.lock(self.outbox().await?, std::slice::from_ref(&request))? else {
                continue;
            };
            let request = self.outbox().await?.keep(request)?;
            drop(lock);
            if earlier.is_some() {
                eprintln!("{GOING_ON}");
            }
            let Err(error) = self.deliver(&request, order.options.wait).await else { return Ok(()) };
            // The request that has won may be this very payment, which the next turn then shows.
            if !explain(&error).is_final || dead.replace(request.id()) == Some(request.id()) {
                return Err(self.failure_of(&error, &request).await?.into());
            }
        }
    }

    /// The request to go on with. It fails if the reference is cancelled, or names another payment.
    async fn earlier_use(
        &self,
        order: &Order,
        records: &Records,
        reference: &Reference,
    ) -> anyhow::Result<Option<Request>> {
        let is_same = async |it: &Request| {
            anyhow::Ok(asks_for(it, &order.repeating(it)) && (!order.is_all || self.was_for_all(it).await?))
        };
        let nonce = order.options.nonce;
        match self.use_of(records, reference, nonce).await? {
            Use::Made(other) | Use::Open(other) if !is_same(&other).await? => Err(taken_by(&other).into()),
            Use::Open(it) if nonce.is_some() && nonce != it.nonce() => Ok(None),
            Use::Made(it) | Use::Open(it) => Ok(Some(it)),
            Use::Unused => Ok(None),
            Use::Cancelled(error) => Err(error.into()),
        }
    }

    /// The last height for a named request. A node that is catching up gives a status too, so ask it something else first.
    pub(super) async fn last_height(&self) -> anyhow::Result<Height> {
        Ok(with_retries(async || self.node.status().await).await?.tip.height.plus(DEFAULT_LIFETIME_BLOCKS))
    }

    /// How to sign `earlier` again, or its cancellation: with its nonce, or else for no less time than either it or a new request has.
    pub(super) async fn renewed(&self, earlier: &Request) -> anyhow::Result<Once> {
        let Some(signed) = earlier.last_height() else { return Ok(earlier.once) };
        Ok(Once::Named { last_height: signed.max(self.last_height().await?) })
    }
}
