//! Among the build rows of one key, finds those that pass a join's one or two inequalities.
//!
//! Each key's rows are sorted by their place on the first line, so those that pass it are a prefix.
//! A tree of the least places on the second line then leads to each row in that prefix that passes
//! both. That serves points in intervals, intervals around points, overlaps and unrelated bounds
//! alike, for a logarithm's work for each pair at worst.

use std::ops::Range;

use crossdock_batch::Batch;
use crossdock_plan::{BATCH_ROWS, Side};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use super::candidates::{Pairs, ROUND_GROWTH, Wanted};
use super::index::{Groups, Hits};
use super::payload::Payload;
use super::places::{Line, NOWHERE};

/// If the usual build row shares its key with fewer, trying them all is as quick as a search.
const MIN_GROUP_ROWS: usize = 8;

const FAN_OUT: usize = 16;

/// Sorting this many cannot keep a stop waiting.
const MAX_SORTED_AT_ONCE: usize = 1 << 20;

/// Each array is in the order of the groups' members.
#[derive(Clone)]
pub(super) struct Ranges {
    firsts: Vec<f64>,
    /// The second places, and above them the least of every `FAN_OUT` in the level below.
    levels: Vec<Vec<f64>>,
    /// The least second place from the start of the group. It ends most searches without the tree.
    least_so_far: Vec<f64>,
}

impl Ranges {
    /// The three arrays and the tree, and one array more while they are made.
    pub const MAX_BYTES_PER_ROW: usize = 4 * size_of::<f64>() + 1;

    /// Sorts the members of each group. `None` if there is nothing to gain.
    pub fn new(
        lines: &[Line],
        side: Side,
        rows: &Payload,
        groups: &mut Groups,
        resources: &Resources,
    ) -> Result<Option<Self>> {
        let Groups { spans, members } = groups;
        let spans =
            || spans.iter().map(|span| span.start as usize..span.end as usize).filter(|span| span.len() > 1);
        if lines.is_empty()
            || spans().map(|span| span.len().pow(2)).sum::<usize>() < MIN_GROUP_ROWS * members.len()
        {
            return Ok(None);
        }
        let mut sorted: Vec<_> = places_of(members, &lines[0], side, rows, resources)?
            .into_iter()
            .zip(members.iter().copied())
            .collect();
        spans().try_for_each(|span| sort(&mut sorted[span], resources))?;
        members.iter_mut().zip(&sorted).for_each(|(member, &(_, row))| *member = row);
        let firsts = sorted.iter().map(|&(place, _)| place).collect();
        drop(sorted);

        let seconds = match lines.get(1) {
            Some(line) => places_of(members, line, side, rows, resources)?,
            None => vec![0.0; members.len()],
        };
        let mut least_so_far = seconds.clone();
        for member in spans().flat_map(|span| span.skip(1)) {
            least_so_far[member] = least_so_far[member].min(least_so_far[member - 1]);
        }
        let above =
            |level: &Vec<f64>| (level.len() > FAN_OUT).then(|| level.chunks(FAN_OUT).map(least).collect());
        Ok(Some(Self { firsts, levels: std::iter::successors(Some(seconds), above).collect(), least_so_far }))
    }

    pub fn memory_bytes(&self) -> usize {
        self.levels
            .iter()
            .chain([&self.firsts, &self.least_so_far])
            .map(|places| size_of_val(&**places))
            .sum()
    }

    /// `rows` are a batch of the probe side, which is `side`.
    pub fn search(&self, lines: &[Line], side: Side, rows: &Batch, hits: &Hits, groups: &Groups) -> Searches {
        let firsts = lines[0].of_probe_rows(side, rows);
        let seconds = lines.get(1).map(|line| line.of_probe_rows(side, rows));
        let searches = hits.probe.iter().zip(&hits.first).map(|(&row, &first)| {
            let Range { start, end } = groups.spans[first as usize];
            let (start, bound) = (start as usize, firsts[row as usize]);
            let passing = self.firsts[start..end as usize].partition_point(|&place| place <= bound);
            let bound = seconds.as_ref().map_or(0.0, |seconds| seconds[row as usize]);
            Search { row, members: start..start + passing, bound }
        });
        Searches { open: searches.filter(|search| self.may_find(search)).collect(), next: 0, pairs_each: 1 }
    }

    fn may_find(&self, search: &Search) -> bool {
        !search.members.is_empty() && self.least_so_far[search.members.end - 1] <= search.bound
    }

    /// Moves past the next member that passes, and returns it.
    #[inline]
    fn advance(&self, search: &mut Search) -> Option<usize> {
        let last = search.members.clone().next_back()?;
        let found = match self.levels[0][last] <= search.bound {
            true => Some(last),
            false if self.may_find(search) => self.last_within(0, search.members.clone(), search.bound),
            false => None,
        };
        search.members.end = found.unwrap_or(search.members.start);
        found
    }

    /// The last of `among`, which is not empty, whose entry in that level is at most `bound`.
    fn last_within(&self, level: usize, among: Range<usize>, bound: f64) -> Option<usize> {
        let last_in = |block: usize| {
            let entries = among.start.max(block * FAN_OUT)..among.end.min((block + 1) * FAN_OUT);
            entries.rev().find(|&entry| self.levels[level][entry] <= bound)
        };
        let earlier_blocks = among.start / FAN_OUT..(among.end - 1) / FAN_OUT;
        match last_in(earlier_blocks.end) {
            None if !earlier_blocks.is_empty() => {
                last_in(self.last_within(level + 1, earlier_blocks, bound)?)
            }
            found => found,
        }
    }

    /// No search will find `member` again.
    fn remove(&mut self, member: usize) {
        self.levels[0][member] = NOWHERE;
        let mut entry = member;
        for level in 1..self.levels.len() {
            entry /= FAN_OUT;
            let below = &self.levels[level - 1][entry * FAN_OUT..];
            let least = least(&below[..FAN_OUT.min(below.len())]);
            if std::mem::replace(&mut self.levels[level][entry], least) == least {
                break;
            }
        }
    }
}

/// A position among the pairs of one probe batch.
pub(super) struct Searches {
    open: Vec<Search>,
    next: usize,
    /// How many pairs a probe row gets in this round, when one match is enough.
    pairs_each: usize,
}

/// Goes backwards through the members that pass the first inequality.
struct Search {
    row: u32,
    members: Range<usize>,
    /// The probe row's place on the second line.
    bound: f64,
}

impl Searches {
    /// At most `limit` pairs, or `None` when there are no more.
    pub fn next(
        &mut self,
        ranges: &mut Ranges,
        groups: &Groups,
        wanted: Wanted,
        limit: usize,
    ) -> Option<Pairs> {
        let mut pairs_each = limit;
        if let Wanted::OfUnmatchedProbeRows(matched) = wanted {
            if self.next == self.open.len() {
                self.open.retain(|search| !matched[search.row as usize] && ranges.may_find(search));
                (self.next, self.pairs_each) = (0, limit.min(self.pairs_each * ROUND_GROWTH));
            }
            pairs_each = self.pairs_each;
        }
        self.open.get(self.next)?;
        let mut pairs = Pairs { probe: Vec::with_capacity(limit), build: Vec::with_capacity(limit) };
        while let Some(search) = self.open.get_mut(self.next).filter(|_| pairs.build.len() < limit) {
            let end = limit.min(pairs.build.len() + pairs_each);
            while pairs.build.len() < end
                && let Some(member) = ranges.advance(search)
            {
                let row = groups.members[member];
                match wanted {
                    Wanted::OfUnmatchedBuildRows(matched) if matched[row as usize] => ranges.remove(member),
                    _ => pairs.build.push(row),
                }
            }
            pairs.probe.resize(pairs.build.len(), search.row);
            let has_another_round = matches!(wanted, Wanted::OfUnmatchedProbeRows(_));
            self.next += usize::from(search.members.is_empty() || has_another_round);
        }
        Some(pairs)
    }
}

fn places_of(
    members: &[u32],
    line: &Line,
    side: Side,
    rows: &Payload,
    resources: &Resources,
) -> Result<Vec<f64>> {
    let mut places = Vec::with_capacity(members.len());
    for members in members.chunks(BATCH_ROWS) {
        resources.check()?;
        places.extend(line.of_build_rows(side, &rows.batch(line.columns(side), members)?));
    }
    Ok(places)
}

fn sort(entries: &mut [(f64, u32)], resources: &Resources) -> Result<()> {
    resources.check()?;
    let by_place = |left: &(f64, u32), right: &(f64, u32)| left.0.total_cmp(&right.0);
    if entries.len() <= MAX_SORTED_AT_ONCE {
        entries.sort_unstable_by(by_place);
        return Ok(());
    }
    let (lower, _, upper) = entries.select_nth_unstable_by(entries.len() / 2, by_place);
    sort(lower, resources)?;
    sort(upper, resources)
}

fn least(places: &[f64]) -> f64 {
    places.iter().copied().fold(NOWHERE, f64::min)
}
