//! What keys, signatures and hashes share: they are written in hex, and ordered by their bytes.

/// Defines a wrapper of at least eight bytes.
macro_rules! hex_bytes {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        hex_bytes! { $(#[$attribute])* $name, $length, debug_digits = 2 * $length }
    };
    ($(#[$attribute:meta])* $name:ident, $length:literal, debug_digits = $digits:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

        // A derived order would call `memcmp` at every step through a map, where the first word nearly always decides.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let word = |it: &Self| it.0.first_chunk().copied().map(u64::from_be_bytes);
                word(self).cmp(&word(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl $name {
            /// The raw bytes.
            pub const fn as_bytes(&self) -> &[u8; $length] {
                &self.0
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}({self:.digits$})", stringify!($name), digits = $digits)
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}
pub(crate) use hex_bytes;

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use crate::{BlockHash, Key};

    #[test]
    fn a_log_shows_a_whole_key_but_only_the_start_of_a_hash() {
        assert_eq!(format!("{:?}", Key([0xab; 32])), format!("Key({})", "ab".repeat(32)));
        assert_eq!(format!("{:?}", BlockHash([0xab; 32])), "BlockHash(abababababab)");
    }

    proptest! {
        #[test]
        fn keys_are_ordered_as_their_bytes_however_many_they_share(a in any::<[u8; 32]>(), mut b in any::<[u8; 32]>(), shared in 0..=32_usize) {
            b[..shared].copy_from_slice(&a[..shared]);
            prop_assert_eq!(Key(a).cmp(&Key(b)), a.cmp(&b));
        }
    }
}
