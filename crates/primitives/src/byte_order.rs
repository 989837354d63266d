//! The order of keys and hashes, which is that of their bytes.

/// Orders a wrapper of at least eight bytes. A derived order would call `memcmp` at every step through a map, where the first word
/// nearly always decides.
macro_rules! ordered_by_bytes {
    ($name:ident) => {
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
    };
}
pub(crate) use ordered_by_bytes;

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use crate::Key;

    proptest! {
        #[test]
        fn keys_are_ordered_as_their_bytes_however_many_they_share(a in any::<[u8; 32]>(), mut b in any::<[u8; 32]>(), shared in 0..=32_usize) {
            b[..shared].copy_from_slice(&a[..shared]);
            prop_assert_eq!(Key(a).cmp(&Key(b)), a.cmp(&b));
        }
    }
}
