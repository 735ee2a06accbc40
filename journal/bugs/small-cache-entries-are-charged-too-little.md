# Small entries of the catalog's caches were charged too little

Uncounted memory. Fixed.

**How it showed.** We emptied each cache after 30 appends, and counted what the allocator got back. With one column, versions held 1.8 times their charge,
manifests 1.4 times and sets of files 1.3 times. With 200 columns, parsed metadata held 1.3 times.

**Cause.** The charges left out what every entry holds whatever its size, and the indexes of a parsed schema.

**Fix.** Those are charged, by constants taken from that count.

**Left.** Footers, tails, deleted keys, columns and reused results have no such test.

**Cost.** A full cache holds fewer entries.

**Test.** `no_cache_holds_much_more_than_it_is_charged` in `crates/catalog/src/cache_charges.rs`

**Found by** that test, when it first ran.
