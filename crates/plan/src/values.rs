//! Constants inside a plan. They cross the wire as Arrow IPC, which keeps every bit of every type.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow::ipc::{reader::StreamReader, writer::StreamWriter};
use bytes::Bytes;
use datafusion_common::ScalarValue;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::schema_of;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Literal(pub ScalarValue);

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
        let array = self.0.to_array().map_err(ser::Error::custom)?;
        let schema = schema_of([array.data_type().clone()]);
        let batch = RecordBatch::try_new(Arc::clone(&schema), vec![array]).map_err(ser::Error::custom)?;
        Rows(batch).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Literal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Rows::deserialize(deserializer)?.0.columns() {
            [array] if array.len() == 1 => {
                ScalarValue::try_from_array(array, 0).map(Self).map_err(de::Error::custom)
            }
            _ => Err(de::Error::custom("a literal must be one value")),
        }
    }
}
