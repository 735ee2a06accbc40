//! The thread that fills the page cache.

use std::sync::Arc;

use crossdock_datafile::PageCache;
use crossdock_protocol::Result;
use crossdock_resources::{Resources, Scratch};
use tokio::runtime::Handle;

use crate::memory::{Account, Budget};

/// The thread ends when the cache is dropped.
pub(crate) fn start_cache(budget: &Budget, scratch: Arc<Scratch>, io: Handle) -> Result<PageCache> {
    let (cache, filler) = PageCache::new(budget.page_cache_bytes as usize);
    let resources = Resources::new(budget.page_cache_bytes as usize / 4, scratch, io);
    // With an account, its allocations wait at the ceiling as an attempt's do, and no attempt is blamed for them.
    let account = Account::open()?;
    let fill = move || {
        account.charge(|| {
            filler.run(&resources);
            Ok(())
        })
    };
    std::thread::Builder::new().name("pages".into()).spawn(fill)?;
    Ok(cache)
}
