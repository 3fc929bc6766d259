//! The density of a mailbox's tags in each block of lines, from which a search that cannot read all pages chooses its next ones.
//!
//! A burst fills few blocks, so a sample of each locates it. The samples decide only the order, and are not stored.

use std::collections::BTreeMap;

/// The pages of tags that a search reads of each block before it continues with the oldest.
const SAMPLED_PAGES: u32 = 24;
/// The multiple of the blocks' mean density above which one is read first.
const DENSITY_FACTOR: f64 = 3.0;

/// The order of the blocks, first to last.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlockPriority {
    Dense,
    Unsampled,
    #[default]
    Sampled,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    page_count: u32,
    match_count: u32,
}

/// By block of pages of tags.
#[derive(Default)]
pub struct TagSamples(BTreeMap<u64, Sample>);

impl Sample {
    fn compute_density(&self) -> f64 {
        f64::from(self.match_count) / f64::from(self.page_count.max(SAMPLED_PAGES))
    }
}

impl TagSamples {
    /// Records a page of `block` in which `match_count` senders have a tag of the mailbox.
    pub fn record_page(&mut self, block: u64, match_count: usize) {
        let sample = self.0.entry(block).or_default();
        sample.page_count = sample.page_count.saturating_add(1);
        sample.match_count = sample.match_count.saturating_add(match_count as u32);
    }

    /// Takes the samples of `other`, which replace its own in the one block that both can have.
    pub fn merge_samples(&mut self, other: &mut Self) {
        self.0.append(&mut other.0);
    }

    /// Returns a function from each of a search's `block_count` blocks to its priority.
    pub fn rank_blocks(&self, block_count: u64) -> impl Fn(u64) -> BlockPriority {
        let mean_density = self.0.values().map(Sample::compute_density).sum::<f64>() / block_count.max(1) as f64;
        move |block| match self.0.get(&block).copied().unwrap_or_default() {
            sample if sample.page_count < SAMPLED_PAGES => BlockPriority::Unsampled,
            sample if sample.compute_density() > DENSITY_FACTOR * mean_density => BlockPriority::Dense,
            _ => BlockPriority::Sampled,
        }
    }
}
