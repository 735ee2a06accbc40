//! Runs loops over columns with the widest vectors that the processor has.
//!
//! The executable requires only AVX2, which cannot multiply 64-bit integers or take their minimum. So each loop is
//! compiled a second time for AVX-512, from the same source. `journal/wide-vectors.md` has the measurements.
//!
//! A build with assertions picks one of the two copies at random for each call. So every test runs both, and
//! mixes their results as a cluster of unlike machines would.
//!
//! Pass `move` closures. The compiler must assume that a store changes whatever a closure has only borrowed.

/// Calls `kernel`, which should be `#[inline(always)]`. Only code that is inlined into it gets the wide vectors.
#[inline(always)]
pub fn vectorized<R>(kernel: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    if *avx512::IS_AVAILABLE && (!cfg!(debug_assertions) || avx512::wins_coin_toss()) {
        // SAFETY: the processor has every feature that the function is compiled for.
        return unsafe { avx512::call(kernel) };
    }
    kernel()
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::hash::{BuildHasher, RandomState};
    use std::sync::LazyLock;

    /// Asking for VBMI2 leaves out the first processors with AVX-512, which lower their clock when it is used.
    pub static IS_AVAILABLE: LazyLock<bool> = LazyLock::new(|| {
        is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("avx512vbmi2")
    });

    pub fn wins_coin_toss() -> bool {
        RandomState::new().hash_one(()) & 1 == 1
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2")]
    #[inline]
    pub fn call<R>(kernel: impl FnOnce() -> R) -> R {
        kernel()
    }
}

/// The result for each value.
#[inline]
pub fn map_values<T: Copy, U>(values: &[T], compute: impl Fn(T) -> U) -> Vec<U> {
    map_pairs(values, values, move |value, _| compute(value))
}

/// The result for each pair of two equally long slices.
#[inline]
pub fn map_pairs<L: Copy, R: Copy, U>(left: &[L], right: &[R], compute: impl Fn(L, R) -> U) -> Vec<U> {
    let mut results = Vec::with_capacity(left.len());
    extend_from_pairs(&mut results, left, right, compute);
    results
}

/// Appends the result for each value.
#[inline]
pub fn extend_mapped<T: Copy, U>(results: &mut Vec<U>, values: &[T], compute: impl Fn(T) -> U) {
    extend_from_pairs(results, values, values, move |value, _| compute(value));
}

/// `Vec::extend` would do, if it were sure to be inlined.
#[inline]
fn extend_from_pairs<L: Copy, R: Copy, U>(
    results: &mut Vec<U>,
    left: &[L],
    right: &[R],
    compute: impl Fn(L, R) -> U,
) {
    results.reserve(left.len());
    let room = &mut results.spare_capacity_mut()[..left.len()];
    let right = &right[..left.len()];
    vectorized(
        #[inline(always)]
        move || {
            for row in 0..room.len().min(left.len()).min(right.len()) {
                room[row].write(compute(left[row], right[row]));
            }
        },
    );
    // SAFETY: the three slices are equally long, so the loop has initialised this many more elements.
    unsafe { results.set_len(results.len() + left.len()) }
}

/// Replaces each value by its result.
#[inline]
pub fn update_values<T: Copy>(values: &mut [T], compute: impl Fn(T) -> T) {
    vectorized(
        #[inline(always)]
        move || {
            for value in values {
                *value = compute(*value);
            }
        },
    );
}
