//! The design of `qpost`, with its own code for every step.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result};
use qpost_field::Fp;
use qpost_mpc::poll::{
    FetchInputs, PlannedFetch, PollLimits, PollPlan, Readiness, RowSource, endorse_selectors, scan_windows,
    share_selectors,
};
use qpost_protocol::codec::encode;
use qpost_protocol::poll::{PollTarget, split_fetch};
use qpost_protocol::reply::{PaddedShares, PollFormat, PollReply, Polled, pad_poll_share};

use super::network::{CodeShares, Network, run_servers};
use super::traffic::Fetch;

/// One server's share of the dropbox.
struct ServerRows<'a> {
    shares: &'a CodeShares,
    server: usize,
    row_elements: usize,
}

impl RowSource for ServerRows<'_> {
    fn has_rows(&self, _: Range<u64>) -> bool {
        true
    }

    fn read_rows(&self, rows: Range<u64>) -> Option<Vec<Fp>> {
        let mut elements = vec![Fp::ZERO; (rows.end - rows.start) as usize * self.row_elements];
        for (row, shares) in self.shares.0.range(rows.clone()) {
            elements[(row - rows.start) as usize * self.row_elements..][..self.row_elements]
                .copy_from_slice(shares.row(self.server));
        }
        Some(elements)
    }
}

pub(super) async fn answer_fetches(network: &mut Network, fetches: &[Fetch]) -> Result<()> {
    let code = network.scheme.code;
    let code_shares = &network.encode_rows(|cells| code.encode_cells(cells, &network.points));
    let Network { epoch, servers, keys, channels, counters, rng, .. } = network;
    let (mut uploads, mut shares) = (Vec::new(), vec![Vec::new(); keys.len()]);
    for &Fetch { id, header, rows, .. } in fetches {
        let (upload, secrets) = split_fetch(epoch, id, keys, header, &rows.map(|row| row.map(PollTarget::Cell)), rng);
        counters.upload_sizes.push(encode(&upload).len());
        for (server, (key, shares)) in keys.iter().zip(&mut shares).enumerate() {
            let part = upload.get_part(epoch, id, server);
            counters.add_bytes("poll forward", encode(&(id.client, epoch.number, &part)).len());
            shares.push(part.open_part(epoch, id, server, key));
        }
        uploads.push((upload, secrets));
    }

    let planned = Vec::from_iter(uploads.iter().map(|(_, secrets)| PlannedFetch::from_context(secrets.get_context())));
    let row_count = fetches.iter().map(|fetch| fetch.header.window.end).max().unwrap_or(0);
    let scanned = BTreeSet::from_iter(fetches.iter().filter(|fetch| fetch.is_scanned).map(|fetch| fetch.id));
    let replies = run_servers(channels, servers, async |session| {
        let server = usize::from(session.get_config().own_id.0);
        let plan =
            PollPlan::new(session.get_config(), code, 0..row_count, planned.clone(), PollLimits::without_budgets(true));
        let shares = shares[server].iter().map(Option::as_ref).collect();
        let selectors = share_selectors(
            session,
            &plan,
            FetchInputs { holders: servers.clone(), dealers: servers.clone(), row_holders: None, shares },
        )
        .await?;
        let rows = ServerRows { shares: code_shares, server, row_elements: code.get_row_elements() };
        Ok(scan_windows(
            &plan,
            &endorse_selectors(session, selectors, Readiness::Ready)
                .await?
                .0
                .take_fetches(&plan, |fetch| scanned.contains(&fetch.id)),
            &rows,
        ))
    });
    let mut replies = replies.await?;

    for (index, (fetch, (upload, secrets))) in fetches.iter().zip(&uploads).enumerate() {
        let (epoch, mut padded_shares) = (&network.epoch, PaddedShares::new());
        let format = PollFormat { is_whole: true, ..PollFormat::from_threshold(epoch.threshold) };
        for ((server, key), replies) in network.servers.iter().zip(&network.keys).zip(&mut replies) {
            let Some(mut share) = replies[index].take() else { continue };
            pad_poll_share(key, secrets.get_context(), format, &mut share);
            padded_shares.insert(server, share);
        }
        let reply = PollReply::from_shares(epoch, upload, format, &padded_shares);
        network.counters.add_reply_shares(&network.scheme);
        network.counters.reply_sizes.push(2 * encode(&reply).len());
        if fetch.is_scanned {
            let cells = secrets.open_polls(epoch, &network.keys, &reply).context("a reply has no cells")?;
            network.verify_cells(fetch, |poll, index| match &cells[poll] {
                Some(Polled::Cell(body)) => body[index],
                _ => Fp::ZERO,
            })?;
        }
    }
    Ok(())
}
