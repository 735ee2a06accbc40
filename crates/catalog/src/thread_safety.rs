//! Spares the compiler from proving, again and again, that our largest types are `Send` and `Sync`.

/// Declares the types `Send` and `Sync`, so that a proof stops at them and does not visit the thousands of types inside.
/// The compiler repeats such a proof for nearly every `async_trait` method that mentions one: see journal/build-time.md.
///
/// The declarations are left out when a crate's own tests are compiled, and the compiler must then prove them.
#[macro_export]
macro_rules! prove_thread_safe_once {
    ($($name:ty),+) => {$(
        // SAFETY: the constant below compiles only if the compiler can derive this by itself.
        #[cfg(not(test))]
        unsafe impl Send for $name {}
        // SAFETY: likewise.
        #[cfg(not(test))]
        unsafe impl Sync for $name {}

        #[cfg(test)]
        const _: fn() = || {
            fn is_thread_safe<T: Send + Sync>() {}
            is_thread_safe::<$name>();
        };
    )+};
}
