//! How the bytes of a table's files are to be understood.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileFormat {
    #[default]
    Parquet,
    Text(TextFormat),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextFormat {
    /// `None` for JSON lines.
    pub csv: Option<CsvDialect>,
    /// `None` if each file's name tells.
    pub codec: Option<Codec>,
    /// In which a `timestamptz` that has no offset is read. `None` stands for UTC.
    pub time_zone: Option<String>,
    /// The keys in the sample of JSON lines, if the query asked for all that there are. A scan of them all then
    /// refuses any other.
    pub inferred_keys: Option<Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CsvDialect {
    pub delimiter: u8,
    pub quote: Option<u8>,
    /// What comes before a quote inside quotes, if that is not another quote.
    pub escape: Option<u8>,
    pub null: String,
    pub has_header: bool,
    /// If set, fields are known by their places, unless a header has `names` in another order. The first has the field id -1, the next -2.
    pub field_count: Option<usize>,
    /// The names in the sampled headers. Every file's header must have one of them. With `field_count`, the fields' own names.
    pub names: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    Plain,
    Gzip,
    Zstd,
}

impl Codec {
    pub fn of_name(name: &str) -> Self {
        match name.rsplit_once('.') {
            Some((_, "gz" | "gzip")) => Self::Gzip,
            Some((_, "zst" | "zstd")) => Self::Zstd,
            _ => Self::Plain,
        }
    }
}

impl TextFormat {
    pub fn codec_of(&self, url: &str) -> Codec {
        self.codec.unwrap_or(Codec::of_name(url))
    }
}

impl FileFormat {
    /// How the name of a new file ends.
    pub fn extension(&self) -> String {
        let Self::Text(TextFormat { csv, codec, .. }) = self else { return ".parquet".to_owned() };
        let compression = match codec {
            Some(Codec::Gzip) => ".gz",
            Some(Codec::Zstd) => ".zst",
            Some(Codec::Plain) | None => "",
        };
        format!("{}{compression}", if csv.is_some() { ".csv" } else { ".json" })
    }
}
