//! The payments that users ask for, and the requests that they sign and keep sending for each.

use std::collections::BTreeSet;

use bitcoin::{Amount, ScriptBuf, TxOut};
use chain::testing::account;
use chain::{Action, Once, Reference, Request, RequestStatus, SAVED_DEPTH, duplicate_id};
use primitives::{GenesisHash, Height, RequestId, Sats};

use crate::topology::OPENING_BALANCE;
use crate::{Cluster, HostId};

/// More than a request pays at the fee cap, with the reserve empty.
const HIGHEST_FEE: Sats = Sats(200_000);

/// How a user signs a request.
#[derive(Clone, Copy)]
pub(crate) enum Signing {
    /// Under the account's next nonce.
    Nonce,
    /// Named, with this last height at first. Whenever it is sent again, it has no limit.
    Named(Height),
}

/// An opening account, as its owner sees it.
pub(crate) struct Payer {
    network: GenesisHash,
    number: usize,
    next_nonce: u64,
    requests: u64,
    /// What is left once all that it has asked for is recorded, but for the fees.
    balance: Sats,
}

/// Each goes to a recipient of its own, so a payment shows which withdrawal it is for.
pub(crate) struct Withdrawal {
    pub(crate) payer: usize,
    pub(crate) payment: TxOut,
    pub(crate) reference: Reference,
    /// Exactly one of them must be paid.
    tries: Vec<Try>,
}

struct Try {
    /// As it is sent again.
    request: Request,
    id: RequestId,
    /// Whether a reorg could take it past the last height with which it was first sent.
    may_expire: bool,
    /// The host at which its user saw it 12 deep, and the number of that host's disk.
    seen_deep: Option<(HostId, u32)>,
}

impl Payer {
    pub(crate) fn new(network: GenesisHash, number: usize) -> Self {
        Self { network, number, next_nonce: 0, requests: 0, balance: OPENING_BALANCE }
    }

    /// Sets `amount` and the fee of one more request aside. `None` if the account cannot afford them.
    pub(crate) fn reserve(&mut self, amount: Sats) -> Option<()> {
        let fees = HIGHEST_FEE.saturating_mul(self.requests + 1);
        self.balance = self.balance.checked_sub(amount).filter(|&left| left >= fees)?;
        self.requests += 1;
        Some(())
    }

    /// Adds a try to `withdrawal`. Returns it as it is first sent, with `first_offer`, and as it is sent again.
    pub(crate) fn sign(
        &mut self,
        withdrawal: &mut Withdrawal,
        signing: Signing,
        first_offer: Sats,
    ) -> [Request; 2] {
        let (first, again) = match signing {
            Signing::Nonce => (Once::Nonce(self.next_nonce), Once::Nonce(self.next_nonce)),
            Signing::Named(last_height) => {
                (Once::Named { last_height }, Once::Named { last_height: Height::MAX })
            }
        };
        self.next_nonce += u64::from(matches!(signing, Signing::Nonce));
        let Withdrawal { payment, reference, tries, .. } = withdrawal;
        let signed = [(first, first_offer), (again, Sats::MAX)].map(|(once, max_fee)| {
            let action = Action::Withdraw {
                script: payment.script_pubkey.clone(),
                amount: payment.value.into(),
                max_fee,
            };
            Request::sign_as(self.network, &account(self.number), once, action, reference.clone())
        });
        let request = signed[1].clone();
        tries.push(Try { id: request.id(), request, may_expire: first != again, seen_deep: None });
        signed
    }
}

impl Withdrawal {
    pub(crate) fn new(payer: usize, script_pubkey: ScriptBuf, amount: Sats, reference: Reference) -> Self {
        let payment = TxOut { value: Amount::from_sat(amount.0), script_pubkey };
        Self { payer, payment, reference, tries: Vec::new() }
    }

    /// The id of the try that is saved, or else of the first.
    pub(crate) fn id(&self, saved: &BTreeSet<RequestId>) -> RequestId {
        self.tries.iter().find(|it| saved.contains(&it.id)).unwrap_or(&self.tries[0]).id
    }

    /// The tries that a block must still record. One with a nonce must use it up even if another is paid.
    fn open_tries(&self, saved: &BTreeSet<RequestId>) -> impl Iterator<Item = &Try> {
        self.tries.iter().filter(|it| match it.request.once {
            Once::Nonce(_) => !saved.contains(&it.id) && !saved.contains(&duplicate_id(it.id)),
            Once::Named { .. } | Once::Revocation => !saved.contains(&self.id(saved)),
        })
    }

    /// Whether it is saved, and so is the nonce of each try.
    pub(crate) fn is_settled(&self, saved: &BTreeSet<RequestId>) -> bool {
        saved.contains(&self.id(saved)) && self.open_tries(saved).next().is_none()
    }

    /// Notes which unsaved tries are 12 deep on a host's chain.
    pub(crate) fn look_at(&mut self, cluster: &Cluster, saved: &BTreeSet<RequestId>, host: HostId) {
        let Some(replica) = cluster.replica(host) else { return };
        for it in self.tries.iter_mut().filter(|it| it.seen_deep.is_none() && !it.may_expire) {
            let status = (!saved.contains(&it.id)).then(|| replica.chain().request_status(it.id)).flatten();
            if matches!(status, Some(RequestStatus::Recorded { depth: SAVED_DEPTH.., .. })) {
                it.seen_deep = Some((host, cluster.disk_number(host)));
            }
        }
    }

    /// Sends `host` the open tries again. A user who has seen one 12 deep leaves it to the network, unless the disk on
    /// which it was seen is gone: that may have held the only copy.
    pub(crate) fn resend(&self, cluster: &mut Cluster, saved: &BTreeSet<RequestId>, host: HostId) {
        for it in self.open_tries(saved) {
            if it.seen_deep.is_none_or(|(witness, disk)| cluster.disk_number(witness) != disk) {
                cluster.call(host, |replica, _| _ = replica.submit(it.request.clone()));
            }
        }
    }
}
