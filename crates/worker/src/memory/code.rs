//! The program's own pages count as resident too. The kernel maps each one's neighbours with it, and keeps them all.

unsafe extern "C" {
    /// The linker defines these. Between them lie only code and constants.
    static __executable_start: u8;
    static etext: u8;
}

/// Those that are still in use come back from the page cache, at the cost of a fault each.
pub(crate) fn release_code() {
    let (start, end) = (&raw const __executable_start, &raw const etext);
    let page_bytes = rustix::param::page_size();
    // The last page may also hold data that has been written to.
    let length = (end.addr() - start.addr()) / page_bytes * page_bytes;
    // SAFETY: these pages were never written to, so they read the same from the file again.
    unsafe { libc::madvise(start.cast_mut().cast(), length, libc::MADV_DONTNEED) };
}
