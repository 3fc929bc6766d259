//! The mock servers' replies to a fetch. Every server's share of a value is the value itself.

use qpost_field::{Fp, add_scaled};
use qpost_protocol::confirmation::Confirmation;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::LinkKey;
use qpost_protocol::mailbox::{PartitionId, SumSet};
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT};
use qpost_protocol::poll::{FetchContext, FetchShare, FetchUpload};
use qpost_protocol::reply::{
    MailboxFormat, MailboxReply, PaddedShares, PollFormat, PollReply, pad_mailbox_share, pad_poll_share,
};
use qpost_protocol::selector::get_entry_pair;
use qpost_protocol::table::{CommitLines, Entry, Page, PageGeometry, PageShape, TableExtent};
use qpost_protocol::window::intersect_rows;
use qpost_protocol::{ClientId, ServerId, SubmissionId};

use super::servers::{Fault, SENDER_COUNT, Servers, reconstruct_elements};

pub struct OpenedFetch<'a> {
    epoch: &'a Epoch,
    keys: Vec<LinkKey>,
    upload: FetchUpload,
    context: FetchContext,
    selectors: Vec<Fp>,
    fault: Option<Fault>,
}

/// Returns the bodies of the row that a real dropbox has for `line`.
fn build_line(line: u64, rows: &[Vec<Vec<Fp>>]) -> Vec<Fp> {
    let entries = (0..).zip(rows[line as usize][COLUMN_COUNT].as_chunks().0);
    let entries =
        entries.map(|(sender, &[tag, masked_position])| (0, ClientId(sender), Entry { tag, masked_position }));
    CommitLines { first_line: line, line_count: 1, sender_count: SENDER_COUNT, first_round: 0 }.build_rows(entries)
}

impl<'a> OpenedFetch<'a> {
    /// The window of `upload` must be short.
    pub fn new(
        epoch: &'a Epoch,
        id: SubmissionId,
        keys: Vec<LinkKey>,
        upload: FetchUpload,
        fault: Option<Fault>,
    ) -> Self {
        let open_part = |(index, key)| upload.get_part(epoch, id, index).open_part(epoch, id, index, key).unwrap();
        let shares: Vec<FetchShare> = keys.iter().enumerate().map(open_part).collect();
        let context = shares[0].context;
        let first_lane = context.scheme.get_first_input_lane(context.id.client, &context.header.window);
        let selectors = if context.header.is_mailbox_only {
            Vec::new()
        } else {
            reconstruct_elements(
                shares.into_iter().map(|share| share.shares).collect(),
                context.scheme.input_lanes,
                first_lane,
            )
        };
        Self { epoch, keys, upload, context, selectors, fault }
    }

    fn pad_shares(&self, values: &[Fp], pad_share: impl Fn(&LinkKey, &mut Vec<Fp>)) -> PaddedShares {
        let create_share = |(server, key)| {
            let mut share = values.to_vec();
            share[0] += Fp::new((self.fault == Some(Fault::LyingServer) && server == 0).into());
            pad_share(key, &mut share);
            (ServerId(server), share)
        };
        (0..).zip(&self.keys).map(create_share).collect()
    }

    fn corrupt_values(&self, values: &mut [Fp]) {
        values.iter_mut().for_each(|value| *value += Fp::new((self.fault == Some(Fault::CorruptReplies)).into()));
    }

    pub fn build_mailbox_reply(&self, sums: &[Fp], servers: &Servers, confirmation: Confirmation) -> MailboxReply {
        let (commit_round, degree) = (self.context.id.round, self.epoch.threshold);
        let sum_set = match self.fault {
            Some(Fault::OnlyPartitions) => SumSet::Partition(PartitionId { index: 0, first_stage: 0 }),
            _ => SumSet::All.choose_reply_set(self.context.header.has_all_sums),
        };
        let (line_count, first_mailbox_line) = (servers.rows.len() as u64, servers.mailbox_first_row);
        let format = MailboxFormat {
            version: servers.rows.len() as u64,
            first_row: servers.mailbox_first_row,
            first_retained_row: servers.first_retained_row,
            commit_round,
            confirmation,
            degree,
            lanes: 1,
            sum_set,
            table: TableExtent { line_count, first_mailbox_line, sender_count: SENDER_COUNT, ..TableExtent::default() },
            directory_length: servers.directory.len() as u32,
            revoked_count: servers.revoked.len() as u32,
            lineage: servers.ancestry.lineage,
        };
        let shares = self.pad_shares(&sums[sum_set.get_indices()], |key, share| {
            pad_mailbox_share(key, &self.context, format, share)
        });
        let mut reply = MailboxReply::from_shares(self.epoch, &self.upload, format, &shares).unwrap();
        self.corrupt_values(&mut reply.values);
        reply.remainder.iter_mut().for_each(|values| self.corrupt_values(values));
        reply
    }

    /// `rows` has the bodies of the dropbox.
    pub fn build_poll_reply(&self, rows: &[Vec<Vec<Fp>>]) -> PollReply {
        let (FetchContext { id, scheme, header, .. }, code, mut cells) =
            (self.context, self.epoch.get_code(), Vec::new());
        for (column, selector) in self.selectors.chunks(self.selectors.len() / COLUMN_COUNT).enumerate() {
            let get_weight = |entry: Option<u64>| {
                entry.map(get_entry_pair).map_or(Fp::ZERO, |[low, high]| selector[low] * selector[high])
            };
            let mut cell = vec![Fp::ZERO; BODY_ELEMENTS];
            for (row, bodies) in (0..).zip(rows).filter(|(row, _)| *row < header.window.end) {
                let (body, weight) =
                    (&bodies[column], get_weight(header.window.find_row_entry(&scheme.levels, id.round, row)));
                (0..BODY_ELEMENTS).for_each(|index| cell[(index + 1) % BODY_ELEMENTS] += weight * body[index]);
            }
            let (geometry, lines) = (PageGeometry::new(PageShape::Short, code), header.window.pages.get_lines());
            for block in geometry.get_blocks(&lines) {
                let (page, lines) = (
                    Page { shape: PageShape::Short, block, slice: 0 },
                    intersect_rows(&lines, &geometry.get_lines(block)),
                );
                let weight = get_weight(header.window.list_pages(&scheme, id.round).find_table_entry(page));
                if weight != Fp::ZERO && lines.end <= rows.len() as u64 {
                    let shares =
                        Vec::from_iter(lines.clone().map(|line| code.stripe_cells(&build_line(line, rows)).into_vec()));
                    add_scaled(
                        &mut cell,
                        weight,
                        &geometry.assemble_share(page, lines, &shares)[code.get_column_codewords(column)],
                    );
                }
            }
            cells.extend(cell);
        }
        let format = PollFormat::from_threshold(self.epoch.threshold);
        let shares = self.pad_shares(&cells, |key, share| pad_poll_share(key, &self.context, format, share));
        let mut reply = PollReply::from_shares(self.epoch, &self.upload, format, &shares);
        reply.second_part.iter_mut().chain([&mut reply.values]).for_each(|part| self.corrupt_values(part));
        reply
    }
}
