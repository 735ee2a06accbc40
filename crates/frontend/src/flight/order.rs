//! What passes between the coordinator and a worker that sends a part of a result in its place.
//!
//! The client shows the worker a [`SignedTicket`]. The worker opens a tunnel, and shows that ticket and the client's
//! login to the coordinator in a `DoExchange`. It gets an [`Order`] when the part's turn has come, and answers with any
//! message once it has sent the whole part. If the exchange fails meanwhile, as by a cancel, so does the client's call.

use arrow::datatypes::{DataType, Schema};
use arrow_flight::sql::Any;
use arrow_flight::{FlightData, Ticket};
use arrow_ipc::CompressionType;
use aws_lc_rs::hmac;
use crossdock_protocol::{Error, ErrorKind, Result, ResultPart, Secret};
use prost::Message;
use serde::{Deserialize, Serialize};

/// A key in the header of a worker's tunnel.
pub const FROM_A_WORKER: &str = "from_a_worker";
/// ADBC asks for all parts at once. Those whose turn has not come cost little.
pub const PARTS_FOR_EACH_WORKER: u32 = 1024;
pub const MAX_CALLS_FOR_PARTS: u32 = 2 * PARTS_FOR_EACH_WORKER;
const TICKET_TYPE: &str = "crossdock.ResultPartAtAWorker";

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub part: ResultPart,
    /// As the rows are spooled.
    pub types: Vec<DataType>,
    /// As they are to be sent.
    pub schema: Schema,
    pub compression: Option<i8>,
}

impl Order {
    pub fn compression(&self) -> Option<CompressionType> {
        self.compression.map(CompressionType)
    }

    pub fn encode(&self) -> Result<FlightData> {
        Ok(FlightData::new().with_app_metadata(postcard::to_stdvec(self).map_err(unreadable)?))
    }

    pub fn decode(message: &FlightData) -> Result<Self> {
        postcard::from_bytes(&message.app_metadata).map_err(unreadable)
    }
}

/// The signature lets a worker turn strangers away by itself, and believe the port. All else is the coordinator's to judge.
#[derive(Serialize, Deserialize)]
pub struct SignedTicket {
    pub coordinator_port: u16,
    /// What the coordinator knows the part by.
    pub ticket: Vec<u8>,
}

#[derive(Clone)]
pub struct TicketKey(hmac::Key);

impl TicketKey {
    pub fn new(secret: &Secret) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, format!("{TICKET_TYPE}:{}", secret.reveal()).as_bytes()))
    }

    pub fn sign(&self, ticket: &SignedTicket) -> Result<Ticket> {
        let content = postcard::to_stdvec(ticket).map_err(unreadable)?;
        let value = [hmac::sign(&self.0, &content).as_ref(), &content].concat();
        Ok(Ticket::new(Any { type_url: TICKET_TYPE.to_owned(), value: value.into() }.encode_to_vec()))
    }

    pub fn verify(&self, ticket: &Any) -> Result<SignedTicket> {
        let content = ticket.value.split_first_chunk::<32>().filter(|(signature, content)| {
            ticket.type_url == TICKET_TYPE && hmac::verify(&self.0, content, *signature).is_ok()
        });
        let refusal =
            || ErrorKind::Forbidden.with("a worker takes only the tickets that its coordinator has signed");
        postcard::from_bytes(content.ok_or_else(refusal)?.1).map_err(unreadable)
    }
}

fn unreadable(error: postcard::Error) -> Error {
    ErrorKind::Protocol.with(format!("cannot pass on a part of a result: {error}"))
}
