//! One call in Thrift's binary protocol, without frames, as a Hive Metastore speaks it by default.
//!
//! An answer is decoded without its definition, into JSON: a struct becomes an object whose keys are its fields' numbers.

use std::time::Duration;

use crossdock_protocol::{Error, ErrorKind, Result};
use futures::future::BoxFuture;
use serde_json::{Map, Value};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(120);
const LARGEST_ANSWER_BYTES: u64 = 64 << 20;
/// As JSON, each takes some tens of bytes.
const MAX_VALUES: usize = 4_000_000;
const MAX_DEPTH: usize = 16;

/// The protocol's version, and the kind of a message.
const CALL: u32 = 0x8001_0001;
const REPLY: u32 = 0x8001_0002;
const EXCEPTION: u32 = 0x8001_0003;
const UNKNOWN_METHOD: i32 = 1;

const STOP: u8 = 0;
const BOOL: u8 = 2;
const BYTE: u8 = 3;
const DOUBLE: u8 = 4;
const I16: u8 = 6;
const I32: u8 = 8;
const I64: u8 = 10;
const STRING: u8 = 11;
const STRUCT: u8 = 12;
const MAP: u8 = 13;
const SET: u8 = 14;
const LIST: u8 = 15;

/// The fields of a struct, like the arguments of a call, are numbered from 1.
pub(crate) enum Argument<'a> {
    Short(i16),
    Text(&'a str),
    Texts(&'a [String]),
    Struct(&'a [Argument<'a>]),
}

/// The answer has the result under `"0"`, or else an exception under the number that the method gives to it.
/// The error is `Unsupported` if the server lacks the method.
pub(crate) async fn call(
    server: &str,
    method: &str,
    arguments: &[Argument<'_>],
) -> Result<Map<String, Value>> {
    let mut request = CALL.to_be_bytes().to_vec();
    write_text(method, &mut request);
    request.extend(0i32.to_be_bytes());
    write_fields(arguments, &mut request);

    let silent = |_| ErrorKind::StoreUnavailable.with(format!("{server} gives no answer"));
    let unreachable =
        |error| ErrorKind::StoreUnavailable.with(format!("{server} cannot be reached: {error}"));
    let mut socket =
        timeout(CONNECT_TIMEOUT, TcpStream::connect(server)).await.map_err(silent)?.map_err(unreachable)?;
    let exchange = async {
        socket.write_all(&request).await.map_err(cut_short)?;
        read_answer(BufReader::new(socket.take(LARGEST_ANSWER_BYTES))).await
    };
    timeout(ANSWER_TIMEOUT, exchange).await.map_err(silent)?
}

fn write_text(text: &str, output: &mut Vec<u8>) {
    output.extend((text.len() as i32).to_be_bytes());
    output.extend(text.as_bytes());
}

fn write_fields(fields: &[Argument], output: &mut Vec<u8>) {
    for (field, number) in fields.iter().zip(1i16..) {
        let mut begin = |kind: u8| output.extend([kind].into_iter().chain(number.to_be_bytes()));
        match field {
            Argument::Short(value) => {
                begin(I16);
                output.extend(value.to_be_bytes());
            }
            Argument::Text(text) => {
                begin(STRING);
                write_text(text, output);
            }
            Argument::Texts(texts) => {
                begin(LIST);
                output.push(STRING);
                output.extend((texts.len() as i32).to_be_bytes());
                texts.iter().for_each(|text| write_text(text, output));
            }
            Argument::Struct(fields) => {
                begin(STRUCT);
                write_fields(fields, output);
            }
        }
    }
    output.push(STOP);
}

async fn read_answer(input: impl AsyncRead + Send + Unpin) -> Result<Map<String, Value>> {
    let mut decoder = Decoder { input, values: 0 };
    let kind = decoder.input.read_u32().await.map_err(cut_short)?;
    if kind != REPLY && kind != EXCEPTION {
        return Err(garbled());
    }
    let (_method, _sequence) = (decoder.value(STRING, 0).await?, decoder.value(I32, 0).await?);
    let answer = decoder.value(STRUCT, 0).await?;
    match answer {
        Value::Object(fields) if kind == REPLY => Ok(fields),
        _ => {
            let kind = if answer["2"] == UNKNOWN_METHOD {
                ErrorKind::Unsupported
            } else {
                ErrorKind::StoreUnavailable
            };
            Err(kind.with(format!("it answered: {:.500}", answer["1"].as_str().unwrap_or_default())))
        }
    }
}

struct Decoder<R> {
    input: R,
    /// How many have been decoded.
    values: usize,
}

impl<R: AsyncRead + Send + Unpin> Decoder<R> {
    async fn value(&mut self, kind: u8, depth: usize) -> Result<Value> {
        self.values += 1;
        if self.values > MAX_VALUES {
            return Err(ErrorKind::TooComplex.with("its answer is too large"));
        }
        let input = &mut self.input;
        let plain = match kind {
            BOOL => input.read_u8().await.map(|flag| Value::from(flag != 0)),
            BYTE => input.read_i8().await.map(Value::from),
            I16 => input.read_i16().await.map(Value::from),
            I32 => input.read_i32().await.map(Value::from),
            I64 => input.read_i64().await.map(Value::from),
            DOUBLE => input.read_f64().await.map(Value::from),
            STRING => return self.text().await,
            STRUCT | MAP | SET | LIST if depth < MAX_DEPTH => return self.container(kind, depth + 1).await,
            _ => return Err(garbled()),
        };
        plain.map_err(cut_short)
    }

    /// Nothing is allocated for bytes that have not come.
    async fn text(&mut self) -> Result<Value> {
        let (length, mut bytes) = (self.input.read_u32().await.map_err(cut_short)?, Vec::new());
        (&mut self.input).take(length.into()).read_to_end(&mut bytes).await.map_err(cut_short)?;
        if bytes.len() != length as usize {
            return Err(cut_short(std::io::ErrorKind::UnexpectedEof.into()));
        }
        Ok(String::from_utf8_lossy(&bytes).into())
    }

    fn container(&mut self, kind: u8, depth: usize) -> BoxFuture<'_, Result<Value>> {
        Box::pin(async move {
            let mut members = Map::new();
            let mut inner = self.input.read_u8().await.map_err(cut_short)?;
            match kind {
                STRUCT => {
                    while inner != STOP {
                        let number = self.input.read_i16().await.map_err(cut_short)?;
                        members.insert(number.to_string(), self.value(inner, depth).await?);
                        inner = self.input.read_u8().await.map_err(cut_short)?;
                    }
                }
                MAP => {
                    let of_values = self.input.read_u8().await.map_err(cut_short)?;
                    for _ in 0..self.input.read_u32().await.map_err(cut_short)? {
                        let key = self.value(inner, depth).await?;
                        let key = key.as_str().map_or_else(|| key.to_string(), str::to_owned);
                        members.insert(key, self.value(of_values, depth).await?);
                    }
                }
                _ => {
                    let mut items = Vec::new();
                    for _ in 0..self.input.read_u32().await.map_err(cut_short)? {
                        items.push(self.value(inner, depth).await?);
                    }
                    return Ok(items.into());
                }
            }
            Ok(members.into())
        })
    }
}

fn cut_short(error: std::io::Error) -> Error {
    ErrorKind::StoreUnavailable.with(format!("its answer was cut short: {error}")).with_hint(PLAIN_ONLY)
}

fn garbled() -> Error {
    ErrorKind::Configuration.with("its answer is not that of a Hive Metastore").with_hint(PLAIN_ONLY)
}

const PLAIN_ONLY: &str = "Kerberos, TLS and Thrift over HTTP are not supported.";

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_whole_answer_is_taken() {
        let mut answer = REPLY.to_be_bytes().to_vec();
        write_text("method", &mut answer);
        answer.extend([0; 4]);
        let inner = [Argument::Short(-2), Argument::Texts(&["a".into(), "é".into()])];
        write_fields(&[Argument::Text("x"), Argument::Struct(&inner)], &mut answer);
        let decoded = Value::from(read_answer(&answer[..]).await.unwrap());
        assert_eq!(decoded, serde_json::json!({"1": "x", "2": {"1": -2, "2": ["a", "é"]}}));
        for length in 0..answer.len() {
            assert_eq!(read_answer(&answer[..length]).await.unwrap_err().kind, ErrorKind::StoreUnavailable);
        }
    }
}
