//! JSON objects, rewritten as CSV so that one path infers types, casts and converts.

use std::collections::{HashMap, HashSet};
use std::io::{BufRead, Write};

use anyhow::{Result, bail};
use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

/// Objects that use their keys as data would otherwise make every record longer than the last.
const MOST_KEYS: usize = 1600;

/// The keys of all the objects, in the order in which they first appear.
#[derive(Default)]
pub struct Keys {
    pub names: Vec<String>,
    pub with_strings: HashSet<String>,
    places: HashMap<String, usize>,
}

/// Writes a record for each object: its number, and a field for each key that has been seen so far.
/// A field holds the JSON text of its value, or nothing.
pub fn to_csv(input: impl BufRead, is_array: bool, output: impl Write) -> Result<Keys> {
    let output = csv::WriterBuilder::new().flexible(true).from_writer(output);
    let mut rows = Rows { output, keys: Keys::default(), count: 0 };
    let mut parser = serde_json::Deserializer::from_reader(input);
    if is_array {
        parser.deserialize_seq(&mut rows)?;
        parser.end()?;
    } else {
        parser.into_iter().try_for_each(|object| rows.write(object?))?;
    }
    rows.output.flush()?;
    Ok(rows.keys)
}

struct Rows<W: Write> {
    output: csv::Writer<W>,
    keys: Keys,
    count: u64,
}

impl<W: Write> Rows<W> {
    fn write(&mut self, Object(members): Object) -> Result<()> {
        let Keys { names, with_strings, places } = &mut self.keys;
        self.count += 1;
        let mut fields = vec![String::new(); names.len()];
        for (key, value) in members {
            let place = *places.entry(key).or_insert_with_key(|key| {
                names.push(key.clone());
                fields.push(String::new());
                names.len() - 1
            });
            if value.get().starts_with('"') && !with_strings.contains(&names[place]) {
                with_strings.insert(names[place].clone());
            }
            fields[place] = value.get().to_owned();
        }
        if names.len() > MOST_KEYS {
            bail!("its objects have more than {MOST_KEYS} different keys");
        }
        Ok(self.output.write_record(std::iter::once(self.count.to_string()).chain(fields))?)
    }
}

impl<'de, W: Write> Visitor<'de> for &mut Rows<W> {
    type Value = ();

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an array of objects")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut objects: A) -> Result<(), A::Error> {
        while let Some(object) = objects.next_element()? {
            self.write(object).map_err(A::Error::custom)?;
        }
        Ok(())
    }
}

/// Unlike a map, it keeps the order of its members.
struct Object(Vec<(String, Box<RawValue>)>);

impl<'de> Deserialize<'de> for Object {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Object {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an object for each row")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<Self, A::Error> {
        while let Some(member) = members.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
