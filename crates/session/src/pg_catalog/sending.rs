//! Sends the [`Signals`] of a query as its rows leave for the client.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use crossdock_pg_catalog::{Signal, Signals};
use crossdock_plan::{batch_of, schema_of};
use crossdock_protocol::Result;
use futures::{StreamExt, TryStreamExt};

use crate::{Column, Database, Rows, Session, User};

pub(crate) fn describe_signals(signals: &Signals, columns: &mut [Column]) {
    for &(position, _) in signals.columns() {
        columns[position] = Column::new(&columns[position].name, DataType::Boolean);
    }
}

pub(crate) fn send_signals(signals: &Signals, mut rows: Rows, session: &Session) -> Rows {
    if signals.is_empty() {
        return rows;
    }
    describe_signals(signals, &mut rows.columns);
    let (signals, database, user) =
        (signals.columns().to_vec(), session.database.clone(), session.user.clone());
    let send = move |batch| send(signals.clone(), database.clone(), user.clone(), batch);
    Rows { batches: rows.batches.and_then(send).boxed(), ..rows }
}

/// Replaces each session's number in `batch` by whether there was such a session.
async fn send(
    signals: Vec<(usize, Signal)>,
    database: Database,
    user: User,
    batch: RecordBatch,
) -> Result<RecordBatch> {
    // A client can put off asking for the rows until after it has been demoted.
    let user = database.users().refresh(&user)?;
    let mut columns = batch.columns().to_vec();
    for (position, signal) in signals {
        let mut sent = Vec::new();
        for pid in batch.column(position).as_primitive::<Int64Type>() {
            sent.push(match pid {
                Some(pid) => Some(database.signal(&user, pid, signal).await?),
                None => None,
            });
        }
        columns[position] = Arc::new(BooleanArray::from(sent));
    }
    let schema = schema_of(columns.iter().map(|column| column.data_type().clone()));
    batch_of(&schema, columns, batch.num_rows())
}
