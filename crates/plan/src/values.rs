//! Constants inside a plan. They cross the wire as Arrow IPC, which keeps every bit of every type.

use std::borrow::Cow;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow::ipc::{reader::StreamReader, writer::StreamWriter};
use bytes::Bytes;
use datafusion_common::ScalarValue;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::schema_of;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Literal(pub ScalarValue);

impl Literal {
    /// Those of a list.
    pub fn elements(&self) -> Option<ArrayRef> {
        if let ScalarValue::List(list) = &self.0 { Some(list.value(0)) } else { None }
    }
}

/// An IPC stream takes hundreds of bytes, so the commonest literals go as themselves.
#[derive(Serialize, Deserialize)]
enum WireLiteral<'a> {
    Int32(Option<i32>),
    Int64(Option<i64>),
    Text(Option<Cow<'a, str>>),
    Other(Rows),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Rows(pub RecordBatch);

impl Rows {
    pub fn empty(types: Vec<DataType>) -> Self {
        Self(RecordBatch::new_empty(schema_of(types)))
    }

    fn encode(&self) -> Result<Vec<u8>, ArrowError> {
        let mut writer = StreamWriter::try_new(Vec::new(), self.0.schema_ref())?;
        writer.write(&self.0)?;
        writer.into_inner()
    }

    fn decode(bytes: &[u8]) -> Result<Self, ArrowError> {
        let batch = StreamReader::try_new(bytes, None)?.next();
        batch.unwrap_or_else(|| Err(ArrowError::IpcError("constant rows are missing".into()))).map(Self)
    }
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encode().map_err(ser::Error::custom)?)
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(&Bytes::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

impl Serialize for Literal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let wire = match &self.0 {
            ScalarValue::Int32(value) => WireLiteral::Int32(*value),
            ScalarValue::Int64(value) => WireLiteral::Int64(*value),
            ScalarValue::Utf8View(text) => WireLiteral::Text(text.as_deref().map(Cow::Borrowed)),
            other => {
                let array = other.to_array().map_err(ser::Error::custom)?;
                let schema = schema_of([array.data_type().clone()]);
                WireLiteral::Other(Rows(
                    RecordBatch::try_new(schema, vec![array]).map_err(ser::Error::custom)?,
                ))
            }
        };
        wire.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Literal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(match WireLiteral::deserialize(deserializer)? {
            WireLiteral::Int32(value) => ScalarValue::Int32(value),
            WireLiteral::Int64(value) => ScalarValue::Int64(value),
            WireLiteral::Text(text) => ScalarValue::Utf8View(text.map(Cow::into_owned)),
            WireLiteral::Other(rows) => match rows.0.columns() {
                [array] if array.len() == 1 => {
                    ScalarValue::try_from_array(array, 0).map_err(de::Error::custom)?
                }
                _ => return Err(de::Error::custom("a literal must be one value")),
            },
        }))
    }
}
