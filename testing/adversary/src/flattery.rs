//! A stranger with no key and no chain, who tells a node that what it holds is the newest there is.

use std::sync::Arc;

use primitives::{BasaltHeight, BlockId, Epoch, GenesisHash, Height, Key, SealNumber, SecretKey, Signature};
use replica::wire::{Direct, Recall, RollCall, Status};
use replica::{Bytes, SyncState};
use seal::Message;
use signer::{Assurance, Certificate, Origin, Vote, Word};

/// The stranger's reply to `message`. It returns a status as that of a peer that is ready and holds a lease, and answers a
/// roll call with words of its own making.
pub fn flatter(message: &[u8]) -> Option<Bytes> {
    let reply = match Direct::decode(message).ok()? {
        Direct::Status(theirs) => Direct::Status(Status {
            echo: Some(theirs.timestamp),
            wants_reply: false,
            sync_state: SyncState::Ready,
            has_lease: true,
            is_signer: false,
            knows_keys: true,
            ..theirs
        }),
        Direct::RollCall(RollCall::Ask(challenge)) => {
            let (seal, height, signature) = (SealNumber(0), Height(0), Signature([7; 64]));
            let words = (0..15)
                .map(|device| Word {
                    device,
                    assurance: Assurance::Full,
                    office: Epoch::ZERO,
                    seal,
                    sealed: height,
                    height,
                    block: primitives::BlockHash([7; 32]),
                    seating: seal,
                    basalt: BasaltHeight::ZERO,
                    certificate: Certificate { key: Key([7; 32]), start: Default::default(), signature },
                    signature,
                })
                .collect();
            Direct::RollCall(RollCall::Answer { challenge, path: Vec::new(), words })
        }
        _ => return None,
    };
    Some(reply.encode())
}

/// The message by which a stranger shows `settlement`, which takes no key either.
pub fn show_settlement(settlement: books::settlement::Settlement) -> Bytes {
    Direct::Settlement(settlement.into()).encode()
}

/// What a peer receives if `device` sends it `message`, in that office and at that height.
pub fn as_coordinator(
    device: &SecretKey,
    network: GenesisHash,
    at: (Epoch, BasaltHeight),
    message: cosign::protocol::message::Message,
) -> Bytes {
    let origin = Some(Origin::forged(device, network, at, &message).into());
    Direct::Cosign { from: device.key(), message, origin }.encode()
}

/// `message` with the claim that `block` is final for its sender, if it is a status.
pub fn claim_final(message: &[u8], block: BlockId) -> Option<Bytes> {
    let Direct::Status(status) = Direct::decode(message).ok()? else { return None };
    Some(Direct::Status(Status { sealed: block, ..status }).encode())
}

/// Whether `message` may hand its receiver a seal.
pub fn may_bring_a_seal(message: &[u8]) -> bool {
    matches!(Direct::decode(message), Ok(Direct::Batch(_) | Direct::Seal(_)))
}

/// What becomes of `message` at a device that keeps its votes to itself, and tells others of its lock without the attestations.
pub fn spoil_lock(message: Bytes, network: GenesisHash, secret: &SecretKey) -> Option<Bytes> {
    match Direct::decode(&message) {
        Ok(Direct::Sealing(_)) => None,
        Ok(Direct::Recall(Recall::Answer { echo, mut sworn })) => {
            sworn
                .testimony
                .lock
                .iter_mut()
                .for_each(|lock| Arc::make_mut(lock).candidate.attestations.clear());
            Some(
                Direct::Recall(Recall::Answer { echo, sworn: sworn.signed_by(secret, network).into() })
                    .encode(),
            )
        }
        _ => Some(message),
    }
}

/// What becomes of `message` at a device that keeps the rounds going with nil votes, and shows the voters nothing else.
pub fn hide_lock(message: Bytes, network: GenesisHash, secret: &SecretKey) -> Option<Bytes> {
    match Direct::decode(&message) {
        Ok(Direct::Sealing(Message::Vote(Vote { device, number, round, phase, .. }))) => {
            let nil = Vote::sign(network, (device, secret), (number, round, phase), None);
            Some(Direct::Sealing(Message::Vote(nil)).encode())
        }
        Ok(Direct::Sealing(_)) => None,
        _ => Some(message),
    }
}
