//! Parses plain-encoded UUIDs, and strings that fit a template, straight into numbers, without making views of them.

use std::sync::Arc;

use crossdock_batch::{Template, Uuids};

pub(super) const LENGTH_BYTES: usize = 4;
const SAMPLE_STRINGS: usize = 32;

/// What a column chunk's strings have shown so far.
#[derive(Default)]
pub(super) enum Identifiers {
    #[default]
    Unknown,
    Fitting(Arc<Template>),
    /// With the letter that stands for ten.
    Uuids(u8),
    /// Some did not fit, so no more are tried.
    Refused,
}

pub(super) enum Parsed {
    Templated(Arc<Template>, Vec<i64>),
    Uuids { ten: u8, values: Vec<u128> },
}

impl Identifiers {
    /// What each string would take with its length, if it is worth trying to parse `count` of a page's last `strings`.
    /// Free text is ruled out here, by the size of its page.
    pub fn stride(&self, page_bytes: usize, strings: usize, count: usize) -> Option<usize> {
        let stride = page_bytes.checked_div(strings)?;
        let is_promising = match self {
            Self::Unknown => count >= SAMPLE_STRINGS,
            Self::Fitting(_) | Self::Uuids(_) => true,
            Self::Refused => false,
        };
        let length = stride.checked_sub(LENGTH_BYTES)?;
        let may_fit =
            stride * strings == page_bytes && (Template::allows_length(length) || length == Uuids::LENGTH);
        (is_promising && may_fit && count <= strings).then_some(stride)
    }

    /// `None` unless `bytes` has a string at every `stride`, and they are all of one kind.
    pub fn parse(&mut self, bytes: &[u8], stride: usize) -> Option<Parsed> {
        let length = ((stride - LENGTH_BYTES) as u32).to_le_bytes();
        // An empty string is no identifier, so it stands for one of another length.
        let strings = bytes.chunks_exact(stride).map(move |entry| match entry.split_first_chunk() {
            Some((stated, string)) if *stated == length => string,
            _ => &[],
        });
        let sample = || Vec::from_iter(strings.clone().step_by(strings.len().div_ceil(SAMPLE_STRINGS)));
        match std::mem::replace(self, Self::Refused) {
            Self::Fitting(template) => self.parse_templated(template, strings),
            Self::Uuids(ten) => self.parse_uuids(ten, strings),
            _ if stride == LENGTH_BYTES + Uuids::LENGTH => {
                self.parse_uuids(Uuids::ten_of(&sample()), strings)
            }
            _ => self.parse_templated(Arc::new(Template::infer(&sample())?), strings),
        }
    }

    fn parse_uuids<'a>(
        &mut self,
        ten: u8,
        strings: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> Option<Parsed> {
        let values = Uuids::parse(strings.map(Some), ten)?;
        *self = Self::Uuids(ten);
        Some(Parsed::Uuids { ten, values })
    }

    fn parse_templated<'a>(
        &mut self,
        template: Arc<Template>,
        strings: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> Option<Parsed> {
        let mut numbers = Vec::new();
        if !template.parse_all(strings, &mut numbers) {
            return None;
        }
        *self = Self::Fitting(template.clone());
        Some(Parsed::Templated(template, numbers))
    }
}
