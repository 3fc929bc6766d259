//! A second code repeats each recent row over its lanes, so that each copy serves another client.
//!
//! It gains one selector sharing and one scan for a whole batch. It is off because no client may see the others' lanes,
//! so the replies are reshared, and because the second code must be published. That costs more than it saves with 5,000
//! clients. It suits a network of 1,000 servers with tens of thousands online. See `journal/read-path.md`.

use anyhow::{Context, Result, ensure};
use qpost_field::{Fp, Matrix, compute_interpolation_matrix, get_lane_points};
use qpost_mpc::layer::{Request, Shared, run_layer};
use qpost_mpc::memory::{reconstruct_elements, share_tensor};
use qpost_mpc::{Layout, Step, Tensor, balance_lanes};
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT};
use qpost_protocol::poll::{FetchScheme, Window};

use super::network::{Network, count_dense_bytes, get_selector_element, run_servers};
use super::reshared;
use super::traffic::{Fetch, Traffic};

/// More lanes per cell publish less, and leave room for fewer clients in a batch. Two minimize the sum.
const STRIPE_LANES: usize = 2;

/// A code whose lanes are several copies of those of `inner`.
#[derive(Clone, Copy)]
struct RepeatedCode {
    inner: Code,
    copy_count: usize,
}

impl RepeatedCode {
    /// Returns the widest code of which 70% of the servers can read all lanes.
    fn new(scheme: &FetchScheme) -> Result<Self> {
        let max_lanes = (7 * scheme.holder_count / 10 + 2 - 2 * scheme.threshold) / 3;
        ensure!(max_lanes >= COLUMN_COUNT, "--servers is {}, which is too few for a shared batch", scheme.holder_count);
        let inner = Code::from_lanes(max_lanes.min(STRIPE_LANES * COLUMN_COUNT));
        Ok(Self { inner, copy_count: max_lanes / inner.get_lanes() })
    }

    fn get_lanes(self) -> usize {
        self.copy_count * self.inner.get_lanes()
    }
}

/// Returns the fetch of each copy of each batch.
fn assign_slots(fetches: &[Fetch], code: RepeatedCode) -> Vec<Option<&Fetch>> {
    (0..fetches.len().max(1).next_multiple_of(code.copy_count)).map(|copy| fetches.get(copy)).collect()
}

/// Answers the fetches that have the common window in batches, and the others as `qpost` does.
pub(super) async fn answer_fetches(network: &mut Network, traffic: &Traffic) -> Result<()> {
    let (scheme @ FetchScheme { threshold, holder_count, .. }, code) =
        (network.scheme, RepeatedCode::new(&network.scheme)?);
    let end = traffic.stored_rows.end - traffic.rows_per_round;
    let window = Window::from_end(end);
    let (recent_fetches, other_fetches): (Vec<_>, Vec<_>) =
        traffic.fetches.iter().cloned().partition(|fetch| fetch.header.window == window);
    reshared::answer_fetches(network, &other_fetches).await?;

    let (lanes, codeword_count) = (code.get_lanes(), code.inner.get_row_elements());
    let encoder = compute_interpolation_matrix(&get_lane_points(lanes), &network.points);
    let code_shares = &network.encode_rows(|cells| {
        let copies = code.inner.stripe_cells(cells).as_slice().repeat(code.copy_count);
        encoder.multiply(&Matrix::from_vec(lanes, codeword_count, copies))
    });
    let share_bytes = count_dense_bytes(traffic.rows_per_round as usize * codeword_count);
    network.counters.add_bytes("second code", holder_count * share_bytes);

    let slots = &assign_slots(&recent_fetches, code);
    let (stripe_lanes, batch_size) = (code.inner.get_stripe_lanes(), code.copy_count);
    let (slot_lanes, batch_count) = (COLUMN_COUNT * stripe_lanes, slots.len() / batch_size);
    let input_layout = Layout::new(
        [batch_count, lanes, scheme.get_selector_length(&window)],
        scheme.input_lanes,
        scheme.get_input_degree(),
    );
    let inputs = &share_tensor(input_layout, &network.servers, &mut network.rng, |batch, lane, index| {
        let fetch = slots[batch * batch_size + lane / slot_lanes];
        fetch.map_or(Fp::ZERO, |fetch| get_selector_element(fetch, lane % slot_lanes / stripe_lanes, index))
    });

    // A gateway can correct t wrong shares of a sharing with this many lanes.
    let reply_lanes = balance_lanes(codeword_count, holder_count - 3 * threshold);
    let product_layout = Layout::new([batch_count, codeword_count, lanes], lanes, 2 * threshold + 3 * (lanes - 1));
    let servers = &network.servers;
    let replies = run_servers(&mut network.channels, servers, async |session| {
        let server = session.get_config().own_id;
        let input = Shared::new(input_layout, servers.clone(), inputs.get(&server).cloned());
        let [selectors] =
            run_layer(session, Step::PollSelectors, [Request::transpose(input, lanes).defer_value_check()]).await?;
        let products = selectors.map(|selectors| {
            let mut products = Tensor::zeros(product_layout);
            for (batch, fetches) in slots.chunks(batch_size).enumerate() {
                if let Some(fetch) = fetches.iter().flatten().find(|fetch| fetch.is_scanned) {
                    code_shares.scan_window(
                        server.0.into(),
                        fetch,
                        selectors.get_plane(0, batch),
                        products.get_plane_mut(0, batch),
                    );
                }
            }
            products
        });
        let [replies] =
            run_layer(session, Step::PollProducts, [Request::transpose(products, reply_lanes).defer_value_check()])
                .await?;
        Ok(replies.into_held())
    });
    let replies: Vec<Tensor> = replies.await?.into_iter().collect::<Option<_>>().context("a server was late")?;

    let tile_count = codeword_count.div_ceil(reply_lanes);
    let upload_bytes = count_dense_bytes(COLUMN_COUNT * input_layout.get_tile_count() * (holder_count - threshold));
    for (slot, fetch) in slots.iter().enumerate().filter_map(|(slot, fetch)| Some((slot, (*fetch)?))) {
        network.counters.upload_sizes.push(upload_bytes);
        network.counters.add_bytes("poll forward", upload_bytes);
        network
            .counters
            .add_bytes("poll return", (2 * threshold + reply_lanes) * count_dense_bytes(slot_lanes * tile_count));
        network.counters.reply_sizes.push(count_dense_bytes(COLUMN_COUNT * BODY_ELEMENTS));
        if !fetch.is_scanned {
            continue;
        }
        let open_lane = |lane| {
            let row = slot % batch_size * slot_lanes + lane;
            let get_shares =
                |reply: &Tensor| (0..tile_count).map(|tile| reply.get_share(tile, slot / batch_size, row)).collect();
            reconstruct_elements(
                &network.servers.iter().zip(replies.iter().map(get_shares)).collect(),
                reply_lanes,
                threshold + reply_lanes - 1,
            )
        };
        let opened: Vec<Vec<Fp>> =
            (0..slot_lanes).map(open_lane).collect::<Option<_>>().context("a reply has a wrong share")?;
        network.verify_cells(fetch, |poll, index| {
            let element = code.inner.locate_element(poll, index);
            opened[element.lane][element.codeword]
        })?;
    }
    Ok(())
}
