//! All that a signer must remember, as one value that is written whole.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Chain, Seal};
use primitives::{BasaltHeight, BlockId, Digest, Epoch, GenesisHash, Key, Millis, SealNumber};
use store::StoreError;

use crate::frontier::Frontier;
use crate::marks::Marks;
use crate::pause::Pauses;
use crate::pledges::Pledges;
use crate::sign_state::SignState;
use crate::tips::Tips;

/// No record is longer. A proposal, a lock and a seal take up to 16 KiB each, and the pledges 26 KiB.
pub const MAX_RECORD_BYTES: usize = 76 * 1024;

/// The first byte of an encoded record that has neither a floor nor a member's tips. Release 0.3.0 can read such a one.
const PLAIN: u8 = 2;

/// That of a record which is followed by both.
const EXTENDED: u8 = 3;

/// That of an anchor that begins with its operator's orders, and goes on with a record or with nothing. Release 0.4.0 takes it for none.
const WITH_ORDERS: u8 = 4;

/// Puts the operator's `orders`, if there are any, in front of what an anchor holds.
pub(crate) fn join_orders(orders: &[u8], rest: Vec<u8>) -> Vec<u8> {
    if orders.is_empty() {
        return rest;
    }
    [borsh::to_vec(&(WITH_ORDERS, orders)).expect("orders are short"), rest].concat()
}

/// The reverse.
pub(crate) fn split_orders(bytes: &[u8]) -> (Vec<u8>, &[u8]) {
    let Some((&WITH_ORDERS, mut rest)) = bytes.split_first() else { return (Vec::new(), bytes) };
    Vec::deserialize(&mut rest).map_or((Vec::new(), bytes), |orders| (orders, rest))
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record<P = Pauses, E = Option<Epoch>, A = u32, H = Option<BasaltHeight>> {
    pub(crate) network: GenesisHash,
    /// `None` unless the record has at some time held all that binds its device. What it holds binds the device either way.
    pub(crate) identity: Option<Identity>,
    /// How often it has been written while its device was warm.
    pub(crate) writes: u64,
    pub(crate) votes: Option<SignState>,
    /// The device votes for a statement only beyond it. `None` while the device may still lack a lock that it once had.
    pub(crate) frontier: Option<Frontier>,
    pub(crate) pledges: Pledges,
    /// Only a device has them.
    pub(crate) marks: Option<Marks>,
    /// The seal that the marks name. If the few nodes that had it lost their stores, nobody could otherwise reach those marks again.
    pub(crate) seal: Option<Seal>,
    /// Version 1 had a time here.
    pub(crate) pauses: P,
    /// The newest set whose deadline the device may have stated while that set was in office. Version 1 had nothing here.
    pub(crate) emergency: E,
    /// The last round of the seal after its frontier's in which it votes nil. It is above 0 only after reboots in a stall that has left a
    /// lock. Version 1 had nothing here.
    pub(crate) rounds_ahead: A,
    /// Its mark on Basalt when the record was last of version 1, which did not note whose deadlines that passed.
    pub(crate) upgraded_at: H,
    /// The newest set that had made a seal while this record was warm. The device can never again pledge under an earlier set, since any
    /// five witnesses include a signer of that seal. So the record holds all those pledges, however old this copy is. Version 1 had nothing here.
    pub(crate) whole_in: E,
    /// The block whose [recovery seal](crate::floor) the device may have helped to make. It is encoded after the rest.
    #[borsh(skip)]
    pub(crate) floor: Option<BlockId>,
}

/// The record of release 0.2.0.
pub(crate) type Version1 = Record<Millis, (), (), ()>;

/// Two records with one identity are two moments of one unbroken history.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    pub(crate) device: Key,
    /// Drawn anew whenever the device becomes warm.
    pub(crate) random: Digest,
}

impl Record {
    pub(crate) fn blank(network: GenesisHash) -> Self {
        let frontier = Some(Frontier::START);
        Self {
            network,
            identity: None,
            writes: 0,
            votes: None,
            frontier,
            pledges: Pledges::default(),
            marks: None,
            seal: None,
            pauses: Pauses::default(),
            emergency: None,
            rounds_ahead: 0,
            upgraded_at: None,
            whole_in: None,
            floor: None,
        }
    }

    /// A record that keeps nothing of this one but its operator's pauses.
    pub(crate) fn emptied(&self) -> Self {
        Self { pauses: self.pauses.clone(), ..Self::blank(self.network) }
    }

    pub(crate) fn has_only_pauses(&self) -> bool {
        self.encode() == self.emptied().encode()
    }

    /// The last round of the seal `number` in which the device votes nil, if it has a frontier and there is such a round.
    pub(crate) fn last_forgotten_round(&self, number: SealNumber) -> Option<u32> {
        self.frontier?.last_forgotten_round(number, self.rounds_ahead)
    }

    /// The newest set on whose deadline a pledge may rest with this device's word. **Saved withdrawals can be lost if this is too low.**
    ///
    /// A word from before the upgrade counted for every set whose deadline it passed, even one that this device has yet to see seated.
    /// Deadlines never fall, so it counted for none from the first whose deadline lies above the mark of that time.
    pub(crate) fn newest_emergency(&self, chain: &Chain) -> Option<Epoch> {
        let before_the_upgrade = self.upgraded_at.and_then(|mark| {
            match chain.offices().iter().find(|it| it.signers.deadline() > mark) {
                Some(first) => first.epoch().0.checked_sub(1).map(Epoch),
                None => Some(Epoch(u32::MAX)),
            }
        });
        self.emergency.max(before_the_upgrade)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        self.encode_with(None)
    }

    /// Only the anchor has a member's `tips`.
    pub(crate) fn encode_with(&self, tips: Option<&Tips>) -> Vec<u8> {
        let bytes = if self.floor.is_none() && tips.is_none() {
            borsh::to_vec(&(PLAIN, self))
        } else {
            borsh::to_vec(&(EXTENDED, self, self.floor, tips))
        };
        bytes.expect("a record is bounded and holds no floats")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
        Self::decode_with_tips(bytes).map(|(record, _)| record)
    }

    pub(crate) fn decode_with_tips(bytes: &[u8]) -> Result<(Self, Option<Tips>), StoreError> {
        let record = match split_orders(bytes).1.split_first() {
            Some((&EXTENDED, rest)) => {
                borsh::from_slice(rest).ok().map(|(record, floor, tips)| (Self { floor, ..record }, tips))
            }
            Some((&PLAIN, rest)) => borsh::from_slice(rest).ok().map(|record| (record, None)),
            Some((1, rest)) => borsh::from_slice(rest).ok().map(|old| (Self::of_version_1(old), None)),
            _ => None,
        };
        record.ok_or_else(|| {
            StoreError::Unreadable("the signing record has a format that this build does not know".into())
        })
    }

    fn of_version_1(old: Version1) -> Self {
        let Record { network, identity, writes, votes, frontier, pledges, marks, seal, pauses, .. } = old;
        let pauses = Pauses::expiring_at(pauses);
        // A pledge may be from release 0.1.0, which kept no marks.
        let emergency = pledges.blocks().next().and(marks).map(|it| it.seal.0);
        Self {
            network,
            identity,
            writes,
            votes,
            frontier,
            pledges,
            marks,
            seal,
            pauses,
            emergency,
            rounds_ahead: 0,
            upgraded_at: marks.map(|it| it.basalt),
            whole_in: None,
            floor: None,
        }
    }
}
