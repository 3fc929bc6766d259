//! The sizes of payloads, and input from a deviating peer.

use std::io::Write;

use qpost_protocol::codec::encode;
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use qpost_simulation::{TrackingAllocator, fuzz_parser, fuzz_values};

use super::*;
use crate::messages::id::IdRange;
use crate::messages::payload::{Header, MAX_CANCELLED_RANGES, Part, Receipt};

#[global_allocator]
static ALLOCATOR: TrackingAllocator = TrackingAllocator;

#[test]
fn largest_part_fits_with_two_receipts() {
    let id = MessageId(u64::MAX);
    let cancelled_ids = IdRange::group_ids(&[id]).repeat(MAX_CANCELLED_RANGES);
    let header = Some(Header {
        previous_id: Some(id),
        sequence: u64::MAX,
        sent_unix_millis: u64::MAX,
        first_round: u64::MAX,
        cancelled_ids,
    });
    let part =
        Part { id, sealing: Sealing::Hpke([0; 4]), index: 999, count: 1000, header, chunk: vec![0; CHUNK_BYTES] };
    let payload = Payload { round: u64::MAX, floor: id, parts: vec![part], ..Payload::default() };
    assert_eq!(payload.count_fitting_receipts(), 2);
    let payload = Payload { receipts: vec![Receipt { id, follows_gap: true }; 2], ..payload };
    assert_eq!((payload.to_bytes().len(), MAX_PAYLOAD_BYTES), (3749, 3750));
}

#[test]
fn sealed_message_opens_only_unchanged_under_its_identifier_and_for_its_recipient() {
    let ((secret, contact), (other_secret, _), id) = (create_keys(0), create_keys(1), MessageId(7));
    let sealed =
        SealedMessage::seal_content(&contact, id, &CompressedContent::from_text("text"), &mut Rng::seed_from_u64(1));
    let (bytes, chunks) = (sealed.to_bytes(), ChunkSet { id, sealing: sealed.get_layout().sealing });
    assert_eq!(secret.open_message(&contact, chunks, &bytes).as_deref(), Some("text"));
    assert_eq!(other_secret.open_message(&contact, chunks, &bytes), None);
    assert_eq!(secret.open_message(&contact, ChunkSet { id: MessageId(8), ..chunks }, &bytes), None);
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 2;
        assert_eq!(
            [&changed[..], &bytes[..index]].map(|bytes| secret.open_message(&contact, chunks, bytes)),
            [None, None]
        );
    }
}

#[test]
fn longest_texts_arrive_and_compression_never_enlarges_one() {
    for (text, expected_cell_count) in
        [("é".repeat(MAX_TEXT_BYTES / 2), 2), (create_random_text(0, MAX_TEXT_BYTES), 16)]
    {
        let (mut sender, mut recipient) = (Party::default(), Party::default());
        sender.queue_message(&text);
        assert_eq!(sender.conversation.outgoing.count_queued_cells(), expected_cell_count);
        (0..expected_cell_count)
            .for_each(|round| recipient.receive_payload(&sender.take_payload(round).0, round, None));
        assert!(recipient.inbox == [(text, 0)]);
    }
    assert_eq!(*CompressedContent::from_text("ok").0, [0, 0, 2, b'o', b'k']);
}

#[test]
fn decompression_refuses_a_long_output_a_high_ratio_and_a_large_window() {
    let cases = [
        (MAX_TEXT_BYTES, 4097, 16, true),
        (MAX_TEXT_BYTES, 4096, 16, false),
        (1 << 19, 60_000, 16, false),
        (100, 100, 24, false),
    ];
    for (text_bytes, padded_bytes, window_bits, is_accepted) in cases {
        let mut writer = brotli::CompressorWriter::new(Vec::new(), 4096, 5, window_bits);
        writer.write_all(&encode(&Content::Text("x".repeat(text_bytes)))).unwrap();
        let mut bytes = encode(&(1u8, writer.into_inner()));
        bytes.resize(padded_bytes, 0);
        assert_eq!(CompressedContent(bytes.into()).to_content().is_some(), is_accepted);
    }
}

#[test]
fn identifiers_increase_with_any_clock() {
    let mut outgoing = Outgoing::default();
    let ids =
        [1 << 40, 0, u64::MAX, u64::MAX, u64::from(u32::MAX) * 1000, 0].map(|millis| outgoing.allocate_id(millis, 7));
    assert!(ids.is_sorted_by(|left, right| left < right));
}

#[test]
fn fuzz_compressed_content_expands_within_its_limit() {
    let seeds = ["ok", &"The bridge is closed. ".repeat(99)].map(|text| CompressedContent::from_text(text).0.to_vec());
    fuzz_parser(&seeds, 3000, |bytes| {
        let content = CompressedContent(bytes.to_vec().into()).to_content();
        content.inspect(|content| assert!(encode(content).len() <= content::MAX_CONTENT_BYTES)).is_some()
    });
}

#[test]
fn fuzz_payloads_of_a_peer_cause_no_panic() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    sender.receive_payload(&recipient.send_message("question", 0), 0, None);
    let mut payloads = Vec::from_iter((1..4).map(|round| sender.send_message("text", round).to_bytes()));
    sender.conversation.outgoing.handle_cancellation(2, false).unwrap();
    payloads.push(sender.send_message("replacement", 4).to_bytes());
    // Release 0.3.0: a tombstone, a floor update, and a sealed fragment.
    let fragments = [(0u8, 0u8, 0), (255, 0, 0), (2, 129, 40)]
        .map(|(count, index, length)| ((9u64, u64::from(count), Some(8u64), count, 0u64), index, vec![0u8; length]));
    payloads.push(encode(&(7u64, 5u64, [Some((3u64, 0u64)), None], fragments.to_vec(), 2u8)));
    payloads.reverse();
    assert!(payloads.iter().all(|bytes| recipient.clone().record_bytes(bytes, Arrival { round: 0, row: 0 })));
    fuzz_values(&[payloads], 3000, |payloads| {
        let mut recipient = recipient.clone();
        for (round, bytes) in (1..RETENTION_ROUNDS).zip(payloads) {
            recipient.record_bytes(&bytes, Arrival { round, row: round });
            recipient.read_messages(round, None);
        }
        [3, 5].into_iter().for_each(|period| recipient.read_messages(period * RETENTION_ROUNDS, None));
        assert!(!recipient.conversation.incoming.has_messages() && recipient.chunks.is_empty());
        assert!(recipient.take_payload(5 * RETENTION_ROUNDS).0.to_bytes().len() <= MAX_PAYLOAD_BYTES);
    });
}
