//! Tells the clients that a coordinator has passed on to its successor from those that a load balancer still sends it.
//!
//! The first know no other address, so the port lingers for them. If it did for the others too, it would never close.

use std::collections::HashSet;
use std::sync::Arc;

use axum::http::HeaderMap;
use parking_lot::Mutex;

/// In the answer to a `POST`, the id of its statement.
pub const STATEMENT_ID: &str = "crossdock-statement-id";
pub const STARTED_TRANSACTION_ID: &str = "x-trino-started-transaction-id";

/// The ids of statements and transactions. A cheap handle; clones share everything.
#[derive(Clone, Default)]
pub struct PassedOn(Arc<Mutex<HashSet<String>>>);

impl PassedOn {
    pub fn has(&self, id: &str) -> bool {
        self.0.lock().contains(id)
    }

    /// Takes the headers of an answer that the successor has given to such a client.
    pub fn note(&self, answer: &HeaderMap) {
        let ids = [STATEMENT_ID, STARTED_TRANSACTION_ID].map(|name| answer.get(name)?.to_str().ok());
        self.0.lock().extend(ids.into_iter().flatten().map(str::to_owned));
    }
}
