//! Views that Trino has made in an attached catalog.
//!
//! Nobody here wrote or checked one, and its text may change at any time. So it has its reader's rights, and reads only the
//! catalog that it is in.

use std::sync::Arc;

use crossdock_catalog::Object;
use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_sql::{Context, Dialect, Home, StatementKind, View, any_table_name, visit_table_names};

use crate::Session;

impl Session {
    /// The view that is the reason for `refusal`, which is why `name` could not be read as a table.
    pub(crate) async fn foreign_view(&self, name: &TableRef, refusal: Error) -> Result<View> {
        let Origin::Catalog(catalog) = &name.origin else { return Err(refusal) };
        // The owner of a table that once had the name would lend the view their rights.
        let is_owned = self.catalog.acl(&Object::relation(name)).owner.is_some();
        if refusal.kind != ErrorKind::Unsupported || name.version.is_some() || is_owned {
            return Err(refusal);
        }
        let found =
            self.catalog.outside().attached_source_of(name)?.trino_view(name).await?.ok_or(refusal)?;
        let alias = found.catalog.unwrap_or_else(|| catalog.clone());
        // Nothing says what Trino calls the view's own catalog. A name that means no other here is taken for that.
        let is_known =
            alias == crossdock_sql::DATABASE_NAME || self.catalog.outside().attached(&alias).is_ok();
        let meant = if is_known { alias.clone() } else { catalog.clone() };
        let home = Some(Home { catalog: meant, alias, schema: found.schema });
        let view = View { dialect: Dialect::Trino, home, ..View::new(found.query) };
        let mut charge = self.allowance().nothing();
        let mut query =
            view.parse(|bytes| charge.resize(bytes)).map_err(|error| Error { position: None, ..error })?;
        // These include the names of `WITH` clauses, as if they were our tables. So only files are taken from them.
        let mut reads = view.table_references(&query, &Context::default());
        reads.retain(|read| read.origin != Origin::Cluster);
        if let StatementKind::Sql(syntax) = &mut query.kind {
            visit_table_names(Arc::make_mut(syntax), |written| reads.push(any_table_name(written)));
        }
        match reads.iter().find(|read| read.origin != name.origin) {
            None => Ok(view),
            Some(read) => Err(ErrorKind::Unsupported
                .with(format!("another engine's view {name} reads {read}, and reading outside its catalog is not supported"))
                .with_hint("Attach its catalog under the name that Trino has for it, or create the view here.")),
        }
    }
}
