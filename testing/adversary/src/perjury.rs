//! Members that vouch for anything, and builds that know nothing of vouching.

use primitives::{BasaltHeight, GenesisHash, SecretKey};
use replica::Bytes;
use replica::wire::Direct;
use signer::Vouch;

/// If `message` asks the members about a block: what a liar with these `keys` answers.
pub fn vouch_blindly(keys: &[SecretKey], network: GenesisHash, message: &[u8]) -> Option<Vec<Bytes>> {
    let Direct::AskMembers { challenge, block } = Direct::decode(message).ok()? else { return None };
    let vouch = |key| Direct::Vouch(Vouch::sign(network, key, challenge, block, BasaltHeight::ZERO)).encode();
    Some(keys.iter().map(vouch).collect())
}

/// Whether `message` is a vote for a recovery seal.
pub fn is_recovery_vote(message: &[u8]) -> bool {
    matches!(Direct::decode(message), Ok(Direct::RecoveryVote { .. }))
}

/// Whether `message` belongs to a usual seal.
pub fn is_about_sealing(message: &[u8]) -> bool {
    matches!(Direct::decode(message), Ok(Direct::Sealing(_)))
}

/// Whether `message` is one of those about vouches and floors, which release 0.3.0 skips.
pub fn is_about_vouching(message: &[u8]) -> bool {
    matches!(
        Direct::decode(message),
        Ok(Direct::AskMembers { .. }
            | Direct::Vouch(_)
            | Direct::NoVouch(_)
            | Direct::AskFloors(_)
            | Direct::Floor(_)
            | Direct::OfferFloor(_)
            | Direct::RecoveryVote { .. })
    )
}
