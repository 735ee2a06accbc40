//! Lists the pairs of rows whose keys are equal, a bounded number at a time.
//!
//! When only the existence of a match matters, rows that have found one are passed over. Otherwise
//! a key that is frequent on both sides would cost the product of its two counts.

use std::ops::Range;
use std::sync::Arc;

use crossdock_batch::prefetch;

use super::index::{Groups, Hits};
use crate::gather::PREFETCH_DISTANCE;

const SMALL_GROUP_ROWS: usize = 8;

/// How many of its key's rows a probe row tries first, when one match is enough. Each further round
/// tries this many times more.
pub(super) const ROUND_GROWTH: usize = 4;

#[derive(Default)]
pub(super) struct Pairs {
    pub probe: Vec<u32>,
    pub build: Vec<u32>,
}

/// Which pairs are of interest, given the rows that are known to have a match.
#[derive(Clone, Copy)]
pub(super) enum Wanted<'a> {
    All,
    OfUnmatchedProbeRows(&'a [bool]),
    OfUnmatchedBuildRows(&'a [bool]),
}

/// A position among the pairs of one probe batch.
pub(super) struct Candidates {
    hits: Hits,
    next_hit: usize,
    /// Within the next hit's group.
    next_member: usize,
    /// The part of each group that this round covers.
    round: Range<usize>,
}

impl Candidates {
    pub fn new(hits: Hits, wanted: Wanted) -> Self {
        let end = if matches!(wanted, Wanted::OfUnmatchedProbeRows(_)) { ROUND_GROWTH } else { usize::MAX };
        Self { hits, next_hit: 0, next_member: 0, round: 0..end }
    }

    /// At most `limit` pairs, in the order of their probe rows, or `None` when there are no more.
    pub fn next(&mut self, groups: Option<&mut Arc<Groups>>, wanted: Wanted, limit: usize) -> Option<Pairs> {
        let Some(groups) = groups else { return self.next_unique(limit) };
        if let (true, Wanted::OfUnmatchedProbeRows(matched)) = (self.is_at_end(), wanted) {
            self.start_round(groups, matched);
        }
        if self.is_at_end() {
            return None;
        }
        let mut pairs = Pairs { probe: Vec::with_capacity(limit), build: Vec::with_capacity(limit) };
        while !self.is_at_end() && pairs.build.len() < limit {
            if matches!(wanted, Wanted::All)
                && self.next_member == 0
                && self.list_small_groups(groups, &mut pairs, limit)
            {
                continue;
            }
            let first = self.hits.first[self.next_hit];
            let end = self.round.end.min(self.next_member + limit - pairs.build.len());
            if let Wanted::OfUnmatchedBuildRows(matched) = wanted {
                remove_matched(Arc::make_mut(groups), first, self.next_member..end, matched);
            }
            let members = groups.of(first);
            pairs.build.extend_from_slice(&members[self.next_member..end.min(members.len())]);
            pairs.probe.resize(pairs.build.len(), self.hits.probe[self.next_hit]);
            self.next_member = end;
            if end >= members.len().min(self.round.end) {
                (self.next_hit, self.next_member) = (self.next_hit + 1, self.round.start);
            }
        }
        Some(pairs)
    }

    /// Lists the pairs of the next hits for as long as their groups are small, and returns whether there were any.
    fn list_small_groups(&mut self, groups: &Groups, pairs: &mut Pairs, limit: usize) -> bool {
        let firsts = &self.hits.first[self.next_hit..];
        let mut listed = 0;
        for (&first, &probe_row) in firsts.iter().zip(&self.hits.probe[self.next_hit..]) {
            if let Some(&later) = firsts.get(listed + PREFETCH_DISTANCE) {
                prefetch(&groups.spans, later as usize);
                let sooner = firsts[listed + PREFETCH_DISTANCE / 2];
                prefetch(&groups.members, groups.spans[sooner as usize].start as usize);
            }
            let span = &groups.spans[first as usize];
            let fits = span.len() <= SMALL_GROUP_ROWS && pairs.build.len() + SMALL_GROUP_ROWS <= limit;
            let members = groups.members[span.start as usize..].first_chunk::<SMALL_GROUP_ROWS>();
            let Some(members) = members.filter(|_| fits) else { break };
            // Too many pairs are written and then cut off, so that no branch depends on the group's size.
            let end = pairs.build.len() + span.len();
            pairs.build.extend_from_slice(members);
            pairs.build.truncate(end);
            pairs.probe.extend_from_slice(&[probe_row; SMALL_GROUP_ROWS]);
            pairs.probe.truncate(end);
            listed += 1;
        }
        self.next_hit += listed;
        listed > 0
    }

    fn is_at_end(&self) -> bool {
        self.next_hit >= self.hits.probe.len()
    }

    fn next_unique(&mut self, limit: usize) -> Option<Pairs> {
        if self.is_at_end() {
            return None;
        }
        if self.hits.probe.len() <= limit {
            let Hits { probe, first } = std::mem::take(&mut self.hits);
            return Some(Pairs { probe, build: first });
        }
        let part = self.next_hit..self.hits.probe.len().min(self.next_hit + limit);
        self.next_hit = part.end;
        Some(Pairs { probe: self.hits.probe[part.clone()].to_vec(), build: self.hits.first[part].to_vec() })
    }

    fn start_round(&mut self, groups: &Groups, matched: &[bool]) {
        self.round = self.round.end..self.round.end * ROUND_GROWTH;
        let hits = self.hits.probe.iter().copied().zip(self.hits.first.iter().copied());
        let open =
            hits.filter(|&(row, first)| !matched[row as usize] && groups.of(first).len() > self.round.start);
        let (probe, first) = open.unzip();
        (self.hits, self.next_hit, self.next_member) = (Hits { probe, first }, 0, self.round.start);
    }
}

/// Takes matched rows out of `part` of a group for good, filling their places from its end.
fn remove_matched(groups: &mut Groups, first: u32, part: Range<usize>, matched: &[bool]) {
    let span = &mut groups.spans[first as usize];
    let mut place = span.start as usize + part.start;
    while place < (span.end as usize).min(span.start as usize + part.end) {
        if matched[groups.members[place] as usize] {
            span.end -= 1;
            groups.members[place] = groups.members[span.end as usize];
        } else {
            place += 1;
        }
    }
}
