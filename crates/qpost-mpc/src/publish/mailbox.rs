//! The mailboxes, as servers store them between rounds.

use qpost_field::{Elements, Fp, add_scaled};
use qpost_protocol::ClientId;
use qpost_protocol::mailbox::{MAILBOX_ELEMENTS, SumSet};
use serde::{Deserialize, Serialize};

use crate::Layout;

/// The public layout of [`MailboxShares`], which the ledger records with the commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MailboxLayout {
    /// The number of mailboxes.
    pub client_count: usize,
    /// Element e of a mailbox is lane `e % lanes` of row `e / lanes`.
    pub lanes: usize,
    /// The degree of each sharing.
    pub degree: usize,
    /// The sums of each mailbox.
    pub sum_set: SumSet,
}

impl MailboxLayout {
    /// Returns whether a deserialized layout has dimensions that a round can produce.
    pub fn is_valid(&self) -> bool {
        u32::try_from(self.client_count).is_ok()
            && !matches!(self.sum_set, SumSet::Partitions(0) | SumSet::Partition(_))
            && (1..=MAILBOX_ELEMENTS).contains(&self.lanes)
            && (self.lanes - 1..=usize::from(u16::MAX)).contains(&self.degree)
    }

    /// Returns the number of shares of one mailbox. The layout must be valid.
    pub fn get_row_count(&self) -> usize {
        self.sum_set.count_rows(self.lanes)
    }

    /// Returns the layout of the total, and of each partition, of stored mailboxes with this layout.
    pub fn get_total_layout(self) -> Self {
        match self.sum_set {
            SumSet::Partitions(_) => Self { sum_set: SumSet::All, ..self },
            _ => self,
        }
    }

    /// Returns whether shares with this layout can be added to those with `layout`, which may have further mailboxes.
    pub fn is_addable_to(self, layout: Self) -> bool {
        self.client_count <= layout.client_count && Self { client_count: layout.client_count, ..self } == layout
    }

    /// Returns `[1, sharing; lane]`.
    pub(super) fn get_flat_layout(&self) -> Layout {
        Layout::new([1, self.client_count * self.get_row_count(), self.lanes], self.lanes, self.degree)
    }
}

/// One server's shares of all mailboxes.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "UncheckedShares")]
pub struct MailboxShares {
    layout: MailboxLayout,
    shares: Elements,
}

#[derive(Deserialize)]
struct UncheckedShares {
    layout: MailboxLayout,
    shares: Elements,
}

impl TryFrom<UncheckedShares> for MailboxShares {
    type Error = &'static str;

    fn try_from(UncheckedShares { layout, shares }: UncheckedShares) -> Result<Self, Self::Error> {
        Self::new(layout, shares).ok_or("the number of mailbox shares does not match their layout")
    }
}

impl MailboxShares {
    /// Wraps `shares`, ordered by client and row. Returns `None` unless `layout` is valid and has as many.
    pub fn new(layout: MailboxLayout, shares: Elements) -> Option<Self> {
        let is_valid =
            layout.is_valid() && layout.client_count.checked_mul(layout.get_row_count()) == Some(shares.len());
        is_valid.then_some(Self { layout, shares })
    }

    /// Builds the shares from `get_share(client, row)`.
    pub(super) fn from_fn(layout: MailboxLayout, get_share: impl Fn(usize, usize) -> Fp) -> Self {
        let row_count = layout.get_row_count();
        let shares = (0..layout.client_count * row_count).map(|index| get_share(index / row_count, index % row_count));
        Self { layout, shares: Vec::from_iter(shares).into() }
    }

    /// Adds `factor` times `other`, whose layout must be [addable](MailboxLayout::is_addable_to) to that of these shares.
    pub(super) fn add_shares(&mut self, factor: Fp, other: &Self) {
        add_scaled(&mut self.shares.0[..other.shares.len()], factor, &other.shares);
    }

    /// Returns the shares of the partition with `index`, if the layout has [`SumSet::Partitions`] with that one.
    pub fn extract_partition(&self, index: u8) -> Option<Self> {
        matches!(self.layout.sum_set, SumSet::Partitions(count) if index < count).then(|| {
            let layout = self.layout.get_total_layout();
            let first_row = usize::from(index) * layout.get_row_count();
            Self::from_fn(layout, |client, row| self.get_share_at(client)[first_row + row])
        })
    }

    /// Returns the shares of the total, which is the sum of any [`SumSet::Partitions`].
    pub fn into_total(self) -> Self {
        let layout = self.layout.get_total_layout();
        if layout == self.layout {
            return self;
        }
        let row_count = layout.get_row_count();
        Self::from_fn(layout, |client, row| self.get_share_at(client)[row..].iter().step_by(row_count).copied().sum())
    }

    /// Returns the layout.
    pub fn get_layout(&self) -> MailboxLayout {
        self.layout
    }

    /// Returns one share for each row of the mailbox of `client`, or none if it has no mailbox.
    pub fn get_share(&self, client: ClientId) -> &[Fp] {
        self.get_share_at(client.0 as usize)
    }

    /// Returns the shares of a reply to `client` with `sum_set`, whose sums are a prefix of those of the layout. A mailbox that
    /// was added after the commit is empty.
    pub fn compute_reply_share(&self, client: ClientId, sum_set: SumSet) -> Vec<Fp> {
        let mut share = self.get_share(client).to_vec();
        share.resize(sum_set.count_rows(self.layout.lanes), Fp::ZERO);
        share
    }

    pub(super) fn get_elements(&self) -> &[Fp] {
        &self.shares
    }

    pub(super) fn get_share_at(&self, index: usize) -> &[Fp] {
        self.shares.chunks_exact(self.layout.get_row_count()).nth(index).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use qpost_protocol::codec::{decode, encode};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn decodes_only_shares_that_match_their_layout(
            client_count in prop::sample::select(vec![0, 1, 2, 3, usize::MAX]),
            lanes in prop::sample::select(vec![0, 627, 1254, 1255, usize::MAX]),
            share_count in 0..5usize,
        ) {
            let layout = MailboxLayout { client_count, lanes, degree: 1300, sum_set: SumSet::All };
            let decoded = decode::<MailboxShares>(&encode(&(layout, Elements(vec![Fp::ONE; share_count]))));
            let is_valid = [627, 1254].contains(&lanes) && client_count < 4 && client_count * 1254 / lanes == share_count;
            prop_assert_eq!(decoded.is_ok(), is_valid);
            if let Ok(shares) = decoded {
                prop_assert!(shares.get_share(ClientId(client_count as u32)).is_empty());
            }
        }
    }
}
