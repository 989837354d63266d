//! A hacked node, which can give its signer any message under any peer's name.

use primitives::Key;

use crate::Bytes;
use crate::wire::Direct;

/// If `message` is one of those that gather signatures: the same, as the holder of `key` would have sent it.
pub fn pose_as(key: Key, message: &[u8]) -> Option<Bytes> {
    let Direct::Cosign { message, .. } = Direct::decode(message).ok()? else { return None };
    Some(Direct::Cosign { from: key, message }.encode())
}
