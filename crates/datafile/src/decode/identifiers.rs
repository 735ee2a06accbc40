//! Parses plain-encoded strings that fit a template straight into numbers, without making views of them.

use std::sync::Arc;

use crossdock_batch::Template;

pub(super) const LENGTH_BYTES: usize = 4;
const SAMPLE_STRINGS: usize = 32;

/// What a column chunk's strings have shown so far.
#[derive(Default)]
pub(super) enum Identifiers {
    #[default]
    Unknown,
    Fitting(Arc<Template>),
    /// Some did not fit, so no more are tried.
    Refused,
}

impl Identifiers {
    /// What each string would take with its length, if it is worth trying to parse `count` of a page's last `strings`.
    /// Free text is ruled out here, by the size of its page.
    pub fn stride(&self, page_bytes: usize, strings: usize, count: usize) -> Option<usize> {
        let stride = page_bytes.checked_div(strings)?;
        let is_promising = match self {
            Self::Unknown => count >= SAMPLE_STRINGS,
            Self::Fitting(_) => true,
            Self::Refused => false,
        };
        let may_fit =
            stride * strings == page_bytes && Template::allows_length(stride.checked_sub(LENGTH_BYTES)?);
        (is_promising && may_fit && count <= strings).then_some(stride)
    }

    /// `None` unless `bytes` has a string at every `stride`, and they all fit one template.
    pub fn parse(&mut self, bytes: &[u8], stride: usize) -> Option<(Arc<Template>, Vec<i64>)> {
        let length = ((stride - LENGTH_BYTES) as u32).to_le_bytes();
        // An empty string fits no template, so it stands for one of another length.
        let strings = bytes.chunks_exact(stride).map(move |entry| match entry.split_first_chunk() {
            Some((stated, string)) if *stated == length => string,
            _ => &[],
        });
        let template = match std::mem::replace(self, Self::Refused) {
            Self::Fitting(template) => template,
            _ => {
                let sample: Vec<_> =
                    strings.clone().step_by(strings.len().div_ceil(SAMPLE_STRINGS)).collect();
                Arc::new(Template::infer(&sample)?)
            }
        };
        let mut numbers = Vec::new();
        if !template.parse_all(strings, &mut numbers) {
            return None;
        }
        *self = Self::Fitting(template.clone());
        Some((template, numbers))
    }
}
