//! A hacked node, which can give its signer any message under any peer's name.

use primitives::{GenesisHash, SecretKey};
use replica::Bytes;
use replica::wire::Direct;

use crate::as_coordinator;

/// If `message` is one of those that gather signatures: the same in the name of `device`, and signed with its hot key if the thief has that.
pub fn pose_as(device: &SecretKey, has_hot_key: bool, network: GenesisHash, message: &[u8]) -> Option<Bytes> {
    let Direct::Cosign { message, origin, .. } = Direct::decode(message).ok()? else { return None };
    Some(match origin {
        Some(it) if has_hot_key => as_coordinator(device, network, (it.office, it.basalt), message),
        origin => Direct::Cosign { from: device.key(), message, origin }.encode(),
    })
}
