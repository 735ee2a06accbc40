//! Creates a cluster on empty stores.
//!
//! No coordinator does this. Stores whose volumes failed to mount look exactly like new ones, so only an operator can
//! say that they are new.

use crossdock_protocol::{ClusterId, Epoch, Error, ErrorKind, Result};
use crossdock_storage::{Storage, TABLES_FOLDER};
use uuid::Uuid;

use crate::root::Root;
use crate::root_store::RootStore;
use crate::stores::Marks;

/// Writes the first root. It fails with `AlreadyExists`, and writes nothing, if any store holds a part of a cluster that
/// has been served. Until then it may be repeated.
pub async fn bootstrap(storage: &Storage) -> Result<ClusterId> {
    let roots = RootStore::new(storage);
    if let Some(mark) = Marks::read(storage).await?.checkpoints().next() {
        return Err(in_use(format!("the stores already hold cluster {}", mark.cluster)));
    }
    match roots.latest().await?.map(|latest| latest.root) {
        Some(root) if root.epoch == Epoch(0) => return Ok(root.cluster),
        Some(root) => return Err(in_use(format!("the stores already hold cluster {}", root.cluster))),
        None => {}
    }
    if let Some(file) = storage.list(TABLES_FOLDER).await?.first() {
        return Err(in_use(format!("the stores already hold files of tables, such as {}", file.path)));
    }
    storage.store(0).check_conditional_writes().await?;
    let root = Root::first(ClusterId(Uuid::new_v4()));
    roots.write_first(&root, None).await?;
    Ok(root.cluster)
}

fn in_use(message: String) -> Error {
    let hint = "Nothing was changed. A cluster is created only once, on empty stores.";
    ErrorKind::AlreadyExists.with(message).with_hint(hint)
}
