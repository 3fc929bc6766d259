use std::path::{Component, Path};

use proptest::prelude::{prop_assert, prop_assert_eq, proptest};
use qpost_fixtures::create_proptest_config;
use qpost_protocol::ClientId;
use qpost_simulation::fuzz_values;
use rand::SeedableRng;

use super::receiving::MAX_PARTIAL_CHUNKS;
use super::*;
use crate::{Rng, Watermark};

const ID: MessageId = MessageId(7);

fn create_submission(round: Round) -> SubmissionId {
    SubmissionId { round, client: ClientId(0) }
}

fn create_chunk(id: MessageId, index: u8) -> FileChunk {
    FileChunk { id, index, bytes: vec![index] }
}

/// Returns the items of a cell that is delivered in `round`.
fn deliver_cell(files: &mut Files, round: Round) -> Vec<FileItem> {
    let chunk = files.outgoing.find_next_chunk().map(|(id, index)| create_chunk(id, index));
    let items = files.poll_items(create_submission(round), chunk, CHUNK_BYTES);
    files.handle_outcome(create_submission(round), CellOutcome::Delivered { row_count: 1 });
    items
}

fn receive_items(files: &mut Files, items: Vec<FileItem>, round: Round) -> Vec<FileAction> {
    files.handle_items(items, round, Arrival { round, row: round }, &FileHistory::new()).1
}

#[test]
fn unsafe_names_become_plain_components() {
    for (name, expected) in [
        ("../../.bashrc", "bashrc"),
        ("C:\\Users\\a\\photo.jpg", "photo.jpg"),
        ("/etc/", "etc"),
        ("..", "file"),
        ("", "file"),
        ("-rf $(x);.txt. ", "rf _(x)_.txt"),
        ("photo\u{202e}gpj.exe", "photo_gpj.exe"),
        ("<img src=x>\0\n.html", "_img src=x___.html"),
        ("nul.txt", "_nul.txt"),
        ("a.txt:stream", "a.txt_stream"),
        ("мост 橋 (2).JPG", "мост 橋 (2).JPG"),
    ] {
        assert_eq!(sanitize_file_name(name), expected);
    }
    assert_eq!(sanitize_file_name(&format!("{}.pdf", "é".repeat(200))), format!("{}.pdf", "é".repeat(57)));
}

proptest! {
    #![proptest_config(create_proptest_config(2000))]

    #[test]
    fn sanitized_name_is_one_stable_component(name in "(\\PC|[./\\\\ \\-\0]|con|com1){0,150}") {
        let safe_name = sanitize_file_name(&name);
        prop_assert!(matches!(Vec::from_iter(Path::new(&safe_name).components())[..], [Component::Normal(_)]));
        prop_assert!(safe_name.len() <= MAX_NAME_BYTES && !safe_name.starts_with(['.', '-']));
        prop_assert_eq!(sanitize_file_name(&safe_name), safe_name);
    }
}

#[test]
fn peer_causes_at_most_three_resends_of_a_file_with_requests_and_reports() {
    let (mut files, mut chunk_count) = (Files::default(), 0);
    files.outgoing.handle_new_file(ID, 0, 2);
    let mut query_round = 0;
    for round in 1..200 {
        for item in deliver_cell(&mut files, round) {
            match item {
                FileItem::Query { round, .. } => query_round = round,
                _ => chunk_count += 1,
            }
        }
        let report = FileItem::Report { id: ID, query_round, stored_indices: BTreeSet::new(), has_caption: true };
        receive_items(&mut files, vec![report], round);
        if round % 10 == 0 {
            files.handle_session_request();
        }
    }
    assert_eq!(chunk_count, 2 * (1 + 3));
}

#[test]
fn restored_sender_queries_before_any_timeout() {
    let mut files = Files::default();
    files.outgoing.handle_new_file(ID, 0, 2);
    files.outgoing.handle_restore();
    assert!(matches!(deliver_cell(&mut files, 1)[..], [FileItem::Query { .. }, FileItem::Chunk(_)]));
}

#[test]
fn report_waits_for_the_rows_before_its_query() {
    let mut files = Files::default();
    receive_items(&mut files, vec![FileItem::Query { id: ID, round: 5 }], 5);
    for (lowest_pending_row, is_answered) in [(Some(5), false), (Some(6), true)] {
        files.incoming.poll_files(Watermark {
            round: 9,
            retention_rounds: 100,
            lowest_pending_row,
            lowest_scheduled_row: None,
        });
        assert_eq!(files.incoming.has_queued_reply(), is_answered);
    }
}

#[test]
fn chunks_without_a_caption_stay_within_the_quota_and_expire() {
    let (mut files, mut stored_keys) = (Files::default(), BTreeSet::new());
    let mut apply_actions = |actions: Vec<FileAction>| {
        for action in actions {
            match action {
                FileAction::StoreChunk(chunk) => _ = stored_keys.insert((chunk.id, chunk.index)),
                FileAction::DiscardChunks(id) | FileAction::CompleteFile(id) => stored_keys.retain(|key| key.0 != id),
            }
        }
        stored_keys.len()
    };
    for round in 0..3000 {
        let chunk = create_chunk(MessageId(round / 100), (round % 100) as u8);
        assert!(apply_actions(receive_items(&mut files, vec![FileItem::Chunk(chunk)], round)) <= MAX_PARTIAL_CHUNKS);
    }
    for (round, expected_count) in [(4900, 1100), (6000, 0)] {
        let watermark =
            Watermark { round, retention_rounds: 1000, lowest_pending_row: None, lowest_scheduled_row: None };
        assert_eq!(apply_actions(files.incoming.poll_files(watermark)), expected_count);
    }
}

#[test]
fn fuzz_file_items_of_a_peer_cause_no_panic() {
    let report = FileItem::Report { id: ID, query_round: 2, stored_indices: [1].into(), has_caption: true };
    let chunks = [0, 1].map(|index| FileItem::Chunk(create_chunk(ID, index))).to_vec();
    let seed = vec![
        vec![FileItem::Query { id: ID, round: 1 }, report],
        vec![FileItem::Abort(ID)],
        chunks,
        vec![FileItem::Receipt(ID)],
    ];
    fuzz_values(&[seed], 3000, |payloads| {
        let (mut files, history) =
            (Files::default(), FileHistory::from([(ID, FileEntry::Incomplete { chunk_count: 2 })]));
        files.outgoing.handle_new_file(ID, 0, 3);
        files.outgoing.handle_restore();
        for (round, items) in (2..).zip(payloads).filter(|(_, items)| items.iter().all(FileItem::is_well_formed)) {
            assert!(encode(&deliver_cell(&mut files, round)).len() <= CHUNK_BYTES + 2);
            files.handle_items(items, round, Arrival { round, row: round }, &history);
            files.incoming.poll_files(Watermark {
                round,
                retention_rounds: 1,
                lowest_pending_row: None,
                lowest_scheduled_row: None,
            });
        }
    });
}

#[test]
fn fuzz_manifest_gives_no_longer_file_than_it_states() {
    let file = EncryptedFile::encrypt_content("a.txt", &[7; 100_000], &mut Rng::seed_from_u64(0)).unwrap();
    let ciphertext = Vec::from_iter(file.iter_chunks().flat_map(|(_, bytes)| bytes).copied());
    assert_eq!(*file.manifest.decrypt_content(&ciphertext).unwrap(), [7; 100_000]);
    fuzz_values(&[file.manifest], 1000, |manifest| {
        let Some(manifest) = manifest.validate_fields() else { return };
        assert!(manifest.byte_count <= MAX_FILE_BYTES && manifest.name == sanitize_file_name(&manifest.name));
        assert!(manifest.decrypt_content(&ciphertext).is_none_or(|content| content.len() == manifest.byte_count));
    });
}
