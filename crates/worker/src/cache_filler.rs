//! The thread that fills the column cache.

use std::sync::Arc;

use crossdock_datafile::{CachedColumns, ColumnCache};
use crossdock_protocol::Result;
use crossdock_resources::{Resources, Scratch};
use tokio::runtime::Handle;

use crate::memory::{Account, Budget};

/// The thread ends when the result and its clones are dropped.
pub(crate) fn start(
    cache: Arc<ColumnCache>,
    budget: &Budget,
    scratch: Arc<Scratch>,
    io: Handle,
) -> Result<CachedColumns> {
    let (columns, filler) = CachedColumns::new(cache);
    let resources = Resources::new(budget.column_cache_bytes as usize / 8, scratch, io);
    // With an account, its allocations wait at the ceiling as an attempt's do, and no attempt is blamed for them.
    let account = Account::open()?;
    let fill = move || {
        account.charge(|| {
            filler.run(&resources);
            Ok(())
        })
    };
    std::thread::Builder::new().name("columns".into()).spawn(fill)?;
    Ok(columns)
}
