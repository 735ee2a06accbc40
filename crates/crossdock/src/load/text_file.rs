//! Makes every text input, however it is packed or encoded, into a file of CSV in UTF-8.
//!
//! Such a file can be read twice and cut into parts. An input that is not one already is copied to a
//! temporary file, which has no name and so goes with the process.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use crossdock_datafile::text::records::{delimiters_of_first_record, likely_delimiter};

use super::encoding::Encoding;
use super::json;

pub const STANDARD_INPUT: &str = "-";
const LONGEST_HEADER_BYTES: u64 = 1 << 20;

/// How to read the inputs, where they do not show it themselves.
#[derive(Args, Clone, Default)]
pub struct Reading {
    /// What the files hold [default: by their names' endings, or by what a pipe begins with]
    #[arg(long)]
    format: Option<Format>,
    /// What separates the fields of CSV: one character, or \t [default: as the first line shows]
    #[arg(long, value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// A field of CSV that is null, as an empty one is, such as NA
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    null: Option<String>,
    // Keeps the first line as a row, which is no gain to measure. Off because most files begin with names.
    // Turn it on for one that does not. It has no journal entry.
    /// The first line of CSV is a row. Its fields are the table's columns in order, or column1, column2 and so on
    #[arg(long)]
    no_header: bool,
    /// Lines to pass over at the start of each CSV file, such as a title
    #[arg(long, value_name = "LINES", default_value_t = 0)]
    skip: u64,
    /// [default: utf-8, or utf-16 if the file begins with its mark]
    #[arg(long, ignore_case = true)]
    encoding: Option<Encoding>,
    // Loads files that would be refused, which is no gain to measure. Off because it loses digits. Turn it on
    // if they do not matter. See journal/bugs/arrow-data-loses-nanoseconds.md.
    /// Cut the times in Parquet files to microseconds. Otherwise a finer one fails the load
    #[arg(long)]
    pub drop_nanoseconds: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Format {
    Parquet,
    Csv,
    /// One object for each row, on lines of their own or in an array
    Json,
}

fn parse_delimiter(text: &str) -> Result<u8> {
    match text.as_bytes() {
        br"\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => bail!("it must be one ASCII character, and no quote or line break"),
    }
}

impl Reading {
    pub fn is_text(&self, path: &Path) -> bool {
        self.format_of(path).map_or_else(|| is_pipe(path), |format| format != Format::Parquet)
    }

    fn format_of(&self, path: &Path) -> Option<Format> {
        self.format.or(match extension(path).as_str() {
            "parquet" => Some(Format::Parquet),
            "csv" | "tsv" | "txt" => Some(Format::Csv),
            "json" | "jsonl" | "ndjson" => Some(Format::Json),
            _ => None,
        })
    }
}

/// The one before that of any compression, in lower case.
fn extension(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let name = name.trim_end_matches(".gz").trim_end_matches(".zst");
    name.rsplit_once('.').map_or("", |(_, extension)| extension).to_owned()
}

fn is_pipe(path: &Path) -> bool {
    path == Path::new(STANDARD_INPUT) || !path.is_file()
}

#[derive(Debug)]
pub struct TextFile {
    /// As the user named it.
    pub path: PathBuf,
    /// The temporary file that is read in its place.
    copy: Option<Arc<File>>,
    /// What is left after the lines to skip, and the line that this begins on.
    pub bytes: Range<u64>,
    pub first_line: u64,
    pub delimiter: u8,
    pub null: Option<String>,
    /// One for each field of a record.
    pub names: Vec<String>,
    pub layout: Layout,
}

#[derive(Debug, PartialEq)]
pub enum Layout {
    WithHeader,
    WithoutHeader,
    /// See `json::to_csv`.
    FromJson {
        names_with_strings: HashSet<String>,
    },
}

impl TextFile {
    /// `columns` are those of the table, if it exists.
    pub fn open(path: &Path, reading: &Reading, columns: &[String]) -> Result<Self> {
        let (mut input, is_as_stored) = unpack(path, reading.encoding)?;
        let mut start = Vec::new();
        input.by_ref().take(LONGEST_HEADER_BYTES).read_to_end(&mut start)?;
        let unmarked = start.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&start);
        let first = unmarked.trim_ascii_start().first().copied();
        let is_json =
            reading.format_of(path).map_or(matches!(first, Some(b'{' | b'[')), |it| it == Format::Json);
        let mut file = Self {
            path: path.to_owned(),
            copy: None,
            bytes: 0..0,
            first_line: 1,
            delimiter: b',',
            null: reading.null.clone(),
            names: Vec::new(),
            layout: if reading.no_header { Layout::WithoutHeader } else { Layout::WithHeader },
        };
        if is_json {
            let (copy, keys) =
                spool(|output| json::to_csv(unmarked.chain(input), first == Some(b'['), output))?;
            (file.copy, file.names) = (Some(copy.into()), keys.names);
            file.layout = Layout::FromJson { names_with_strings: keys.with_strings };
        } else if !is_as_stored {
            file.copy = Some(spool(|output| Ok(std::io::copy(&mut start.chain(input), output)?))?.0.into());
        }
        file.bytes.end = file.contents()?.metadata()?.len();
        if !is_json {
            file.read_header(reading, columns)?;
        }
        Ok(file)
    }

    fn read_header(&mut self, reading: &Reading, columns: &[String]) -> Result<()> {
        let mut input = BufReader::new(self.read(self.bytes.clone())?);
        while self.first_line <= reading.skip && self.bytes.start < self.bytes.end {
            self.bytes.start += input.skip_until(b'\n')? as u64;
            self.first_line += 1;
        }
        let mut start = Vec::new();
        input.take(LONGEST_HEADER_BYTES).read_to_end(&mut start)?;
        let has_tabs = delimiters_of_first_record(&start, Some(b'"'), None).contains(&b'\t');
        let by_name = (extension(&self.path) == "tsv" && has_tabs).then_some(b'\t');
        self.delimiter =
            reading.delimiter.or(by_name).unwrap_or_else(|| likely_delimiter(&start, Some(b'"'), None));
        let mut reader = csv::ReaderBuilder::new().delimiter(self.delimiter).from_reader(&start[..]);
        let line = self.first_line;
        let header = reader.byte_headers()?;
        if header.is_empty() {
            bail!("it has no line {line} to show its columns");
        }
        for (place, field) in header.iter().enumerate() {
            let given = match self.layout {
                Layout::WithHeader => str::from_utf8(field).ok().with_context(|| not_utf8(line))?,
                _ => columns.get(place).map_or("", String::as_str),
            };
            let mut name = if given.is_empty() { format!("column{}", place + 1) } else { given.to_owned() };
            // A name that is made up must not be that of a later field.
            let is_taken = |name: &String| {
                self.names.contains(name)
                    || name != given && header.iter().any(|other| other == name.as_bytes())
            };
            while is_taken(&name) {
                name = format!("{name}_{}", place + 1);
            }
            self.names.push(name);
        }
        Ok(())
    }

    fn contents(&self) -> Result<Arc<File>> {
        self.copy.clone().map_or_else(|| Ok(File::open(&self.path)?.into()), Ok)
    }

    pub fn read(&self, bytes: Range<u64>) -> Result<impl Read + use<>> {
        Ok(Stretch { file: self.contents()?, position: bytes.start }.take(bytes.end - bytes.start))
    }
}

pub fn not_utf8(line: u64) -> String {
    format!("line {line} is not UTF-8; --encoding reads others")
}

/// Reads at a position of its own, since threads share the file.
struct Stretch {
    file: Arc<File>,
    position: u64,
}

impl Read for Stretch {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let length = self.file.read_at(buffer, self.position)?;
        self.position += length as u64;
        Ok(length)
    }
}

/// The input as UTF-8, and whether that is just what its file holds.
fn unpack(path: &Path, encoding: Option<Encoding>) -> Result<(Box<dyn BufRead>, bool)> {
    let is_standard_input = path == Path::new(STANDARD_INPUT);
    let input: Box<dyn Read> =
        if is_standard_input { Box::new(std::io::stdin()) } else { Box::new(File::open(path)?) };
    let (start, input) = peek(input)?;
    let (input, is_packed): (Box<dyn Read>, _) = match start[..] {
        [0x1f, 0x8b, ..] => (Box::new(flate2::read::MultiGzDecoder::new(input)), true),
        [0x28, 0xb5, 0x2f, 0xfd] => (Box::new(zstd::Decoder::new(input)?), true),
        _ => (input, false),
    };
    let (start, mut input) = peek(input)?;
    if let Some(kind) = unreadable_kind(&start) {
        bail!("it is {kind}");
    }
    if start == b"PAR1" && is_pipe(path) {
        bail!("Parquet cannot be read from a pipe");
    }
    let encoding = encoding.unwrap_or(Encoding::marked_by(&start));
    if encoding != Encoding::Utf8 {
        input = encoding.decoder(&start, input);
    }
    let is_as_stored = !is_pipe(path) && !is_packed && encoding == Encoding::Utf8;
    Ok((Box::new(BufReader::with_capacity(1 << 18, input)), is_as_stored))
}

/// The first four bytes, and then all of the input, those included.
fn peek(mut input: Box<dyn Read>) -> Result<(Vec<u8>, Box<dyn Read>)> {
    let mut start = Vec::new();
    input.by_ref().take(4).read_to_end(&mut start)?;
    Ok((start.clone(), Box::new(std::io::Cursor::new(start).chain(input))))
}

/// Names the kinds of file that people try, by their first bytes.
pub fn unreadable_kind(start: &[u8]) -> Option<&'static str> {
    Some(match start {
        [b'P', b'K', 3, 4, ..] => "a ZIP archive or a workbook, which must be unpacked or saved as CSV first",
        [b'B', b'Z', b'h', b'1'..=b'9', ..] => "compressed with bzip2, and only gzip and zstd are read",
        [0xfd, b'7', b'z', b'X', ..] => "compressed with xz, and only gzip and zstd are read",
        [b'O', b'b', b'j', 1, ..] => "an Avro file, and only Parquet, CSV and JSON are read",
        _ => return None,
    })
}

fn spool<T>(write: impl FnOnce(&mut BufWriter<&File>) -> Result<T>) -> Result<(File, T)> {
    let file = tempfile::tempfile().context("cannot make a temporary file; TMPDIR says where")?;
    let mut output = BufWriter::with_capacity(1 << 18, &file);
    let result = write(&mut output)?;
    output.flush()?;
    drop(output);
    Ok((file, result))
}
