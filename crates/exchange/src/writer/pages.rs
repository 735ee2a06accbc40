//! Gives each row of a chunk a slot beside other rows of its partition.
//!
//! Slots are handed to partitions a page at a time. So a hot partition takes as many as it needs, and all the others
//! waste less than a page each.

/// Longer pages are read hardly faster, and the open ones of hundreds of partitions would not fit the cache.
const MAX_PAGE_ROWS: usize = 64;
/// Shorter pages cost more in mispredicted branches than they save. Rows then stay in the order in which they came.
const MIN_PAGE_ROWS: usize = 8;
/// A partition of average size fills at least this many pages, which bounds the waste.
const MIN_PAGES: usize = 8;

pub struct Pages {
    /// It is a power of two.
    page_rows: u32,
    /// For each partition, the slot after that of its last row.
    ends: Vec<u32>,
    /// For each page, its partition.
    owners: Vec<u32>,
}

impl Pages {
    /// `chunk_rows` is a low estimate of the rows that a full chunk has.
    pub fn new(partitions: usize, chunk_rows: usize) -> Self {
        let page_rows = match chunk_rows / partitions / MIN_PAGES {
            ..MIN_PAGE_ROWS => 1,
            rows => 1 << rows.min(MAX_PAGE_ROWS).ilog2(),
        };
        Self { page_rows, ends: vec![0; partitions], owners: Vec::new() }
    }

    /// Returns a slot for each row, given its partition.
    pub fn assign(&mut self, partitions: &[u32]) -> Vec<u32> {
        let page_rows = self.page_rows;
        let ends = self.ends.as_mut_slice();
        let owners = &mut self.owners;
        let slots = partitions.iter().map(move |&partition| {
            let end = &mut ends[partition as usize];
            let mut slot = *end;
            if slot & (page_rows - 1) == 0 {
                slot = owners.len() as u32 * page_rows;
                owners.push(partition);
            }
            *end = slot + 1;
            slot
        });
        slots.collect()
    }

    /// This includes what [`Self::finish`] will take.
    pub fn memory_bytes(&self) -> usize {
        self.owners.capacity() * (size_of::<u32>() + size_of::<u32>()) + 3 * size_of_val(&self.ends[..])
    }

    /// Sorts the pages by partition, and starts afresh.
    pub fn finish(&mut self) -> Chains {
        let mut starts = vec![0u32; self.ends.len() + 1];
        self.owners.iter().for_each(|&owner| starts[owner as usize] += 1);
        for partition in 1..starts.len() {
            starts[partition] += starts[partition - 1];
        }
        let mut first_slots = vec![0; self.owners.len()];
        for (page, owner) in self.owners.drain(..).enumerate().rev() {
            let start = &mut starts[owner as usize];
            *start -= 1;
            first_slots[*start as usize] = page as u32 * self.page_rows;
        }
        let ends = std::mem::replace(&mut self.ends, vec![0; starts.len() - 1]);
        Chains { page_rows: self.page_rows, first_slots, starts, ends }
    }
}

/// The pages of each partition, in the order in which they were filled.
pub struct Chains {
    page_rows: u32,
    /// The first slot of every page, partition after partition.
    first_slots: Vec<u32>,
    /// Where each partition starts in `first_slots`, and then where the last one ends.
    starts: Vec<u32>,
    ends: Vec<u32>,
}

impl Chains {
    pub fn partitions(&self) -> usize {
        self.ends.len()
    }

    pub fn rows(&self, partition: usize) -> usize {
        let Some((last, full)) = self.pages(partition).split_last() else { return 0 };
        full.len() * self.page_rows as usize + (self.ends[partition] - last) as usize
    }

    /// Replaces `slots` by those of some of a partition's rows.
    pub fn read(&self, partition: usize, rows: std::ops::Range<usize>, slots: &mut Vec<u32>) {
        let page_rows = self.page_rows as usize;
        let pages = &self.pages(partition)[rows.start / page_rows..rows.end.div_ceil(page_rows)];
        slots.clear();
        match page_rows {
            1 => slots.extend_from_slice(pages),
            _ => pages.iter().for_each(|&first| slots.extend(first..first + self.page_rows)),
        }
        slots.drain(..rows.start % page_rows);
        slots.truncate(rows.len());
    }

    fn pages(&self, partition: usize) -> &[u32] {
        &self.first_slots[self.starts[partition] as usize..self.starts[partition + 1] as usize]
    }
}
