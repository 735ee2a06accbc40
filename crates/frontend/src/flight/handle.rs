//! A statement and its parameters, as the bytes that a client holds on to between calls.
//!
//! They grant nothing: they say only what to run. They are signed so that we decode only our own.

use std::sync::LazyLock;

use arrow::array::RecordBatch;
use aws_lc_rs::{digest::SHA256_OUTPUT_LEN, hmac};
use bytes::Bytes;
use crossdock_expression::{canonical_type, cast, refuse_finer_times, refuse_invalid_values};
use crossdock_plan::Literal;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::Statement;
use datafusion_common::ScalarValue;
use serde::{Deserialize, Serialize};

static KEY: LazyLock<hmac::Key> =
    LazyLock::new(|| hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>()));

#[derive(Serialize, Deserialize)]
pub struct Handle {
    pub sql: String,
    parameters: Vec<Literal>,
}

impl Handle {
    pub fn new(sql: String) -> Self {
        Self { sql, parameters: Vec::new() }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let decode = || {
            let (body, signature) = bytes.split_last_chunk::<SHA256_OUTPUT_LEN>()?;
            hmac::verify(&KEY, body, signature).ok()?;
            postcard::from_bytes(body).ok()
        };
        decode()
            .ok_or_else(|| ErrorKind::UndefinedStatement.with("this coordinator did not issue that handle"))
    }

    pub fn encode(&self) -> Result<Bytes> {
        let mut bytes =
            postcard::to_stdvec(self).map_err(|error| ErrorKind::Internal.with(error.to_string()))?;
        bytes.extend_from_slice(hmac::sign(&KEY, &bytes).as_ref());
        Ok(bytes.into())
    }

    /// Takes the one row of `batch` as `$1`, `$2` and so on.
    pub fn bind(&mut self, batch: &RecordBatch) -> Result<()> {
        crossdock_session::check_row_size(batch)?;
        let values =
            batch.columns().iter().map(|column| Ok(Literal(ScalarValue::try_from_array(column, 0)?)));
        self.parameters = values.collect::<Result<_>>()?;
        Ok(())
    }

    /// In the engine's own types.
    pub fn parameters_for(&self, statement: &Statement) -> Result<Vec<ScalarValue>> {
        let (given, wanted) = (self.parameters.len(), statement.parameter_count());
        if given > wanted {
            let message = format!("{given} parameters were given, but the statement takes {wanted}");
            return Err(ErrorKind::Protocol.with(message));
        }
        let convert = |Literal(value): &Literal| {
            let given = value.to_array()?;
            refuse_invalid_values(&given)?;
            refuse_finer_times(&given)?;
            Ok(ScalarValue::try_from_array(&cast(&given, &canonical_type(given.data_type()))?, 0)?)
        };
        self.parameters.iter().map(convert).collect()
    }
}
