//! Compares the bytes of strings.

/// Strings of the usual lengths are compared without a call.
#[inline]
pub fn same_bytes(left: &[u8], right: &[u8]) -> bool {
    match left.len() {
        length @ 16..=64 if length == right.len() => {
            // The last pieces overlap, so that no branch depends on the length.
            let same_at = |start: usize| {
                let start = start.min(length - 16);
                left[start..start + 16] == right[start..start + 16]
            };
            same_at(0) & same_at(16) & same_at(32) & same_at(48)
        }
        _ => left == right,
    }
}
