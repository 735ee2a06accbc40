//! Charges a user for the bodies of HTTP and Flight messages while they are in our memory.

use std::sync::Arc;

use axum::BoxError;
use axum::body::Body;
use bytes::Bytes;
use crossdock_coordinator::{Allowance, Charge};
use crossdock_protocol::Error;
use futures::StreamExt;
use http_body_util::BodyExt;
use parking_lot::Mutex;

/// A request is gathered, decoded, and its parts copied.
const COPIES_OF_A_REQUEST: usize = 3;

/// The body fails with `refusal` if it outgrows the allowance. Keep the charge until the request is answered.
pub(crate) fn incoming<Refusal: Into<BoxError> + 'static>(
    body: Body,
    allowance: &Allowance,
    refusal: fn(Error) -> Refusal,
) -> (Body, Arc<Mutex<Charge>>) {
    let charge = Arc::new(Mutex::new(allowance.nothing()));
    let growing = charge.clone();
    let chunks = body.into_data_stream().map(move |chunk| {
        let (chunk, mut charge) = (chunk?, growing.lock());
        let bytes = charge.bytes() + chunk.len() * COPIES_OF_A_REQUEST;
        charge.resize(bytes).map_err(|error| refusal(error).into())?;
        Ok::<_, BoxError>(chunk)
    });
    (Body::from_stream(chunks), charge)
}

/// Each chunk is charged until the socket has taken it.
pub(crate) fn outgoing(body: Body, allowance: Allowance) -> Body {
    struct Charged {
        chunk: Bytes,
        _charge: Charge,
    }

    impl AsRef<[u8]> for Charged {
        fn as_ref(&self) -> &[u8] {
            &self.chunk
        }
    }

    Body::new(body.map_frame(move |frame| {
        frame.map_data(|chunk| Bytes::from_owner(Charged { _charge: allowance.overdraw(chunk.len()), chunk }))
    }))
}
