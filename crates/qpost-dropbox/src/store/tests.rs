use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use qpost_field::{Fp, Prf};
use qpost_protocol::codec::encode_record;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_runtime::{Disk, Entropy, MemoryDisk};

use super::segment::{Segment, list_segments};
use super::*;

/// It has 256 slots in a segment.
static GEOMETRY: LazyLock<Geometry> = LazyLock::new(|| Geometry::Striped(Code::from_lanes(1)));
const SLOT_BYTES: u64 = 53_864;

fn open_codes(disk: &MemoryDisk) -> Result<Dropbox, DropboxError> {
    Dropbox::open(&Environment::from_disk(Arc::new(disk.clone())), COLUMN_COUNT)
}

fn open_dropbox(disk: &MemoryDisk) -> Arc<CodeStore> {
    open_codes(disk).unwrap().open_code(Code::from_lanes(1))
}

fn generate_row(row: u64) -> Vec<Fp> {
    Prf::new(&[1; 32], &row.to_le_bytes()).take_elements(GEOMETRY.get_row_elements())
}

fn write_range(dropbox: &CodeStore, rows: Range<u64>) -> Result<(), DropboxError> {
    dropbox.write_rows(rows.start, &rows.flat_map(generate_row).collect::<Vec<_>>())
}

/// Reads `rows`, and asserts that any result is correct.
fn check_range(dropbox: &CodeStore, rows: Range<u64>) -> Result<(), DropboxError> {
    assert!(dropbox.read_rows(rows.clone())?.into_iter().eq(rows.flat_map(generate_row)));
    Ok(())
}

#[test]
fn rows_survive_a_power_loss_across_segments_and_gaps() {
    let disk = MemoryDisk::new();
    let dropbox = open_dropbox(&disk);
    write_range(&dropbox, 600..610).unwrap();
    write_range(&dropbox, 200..530).unwrap();
    disk.lose_unsynced_writes();
    let dropbox = open_dropbox(&disk);
    assert_eq!(dropbox.find_missing_rows(0..700), [0..200, 530..600, 610..700]);
    assert_eq!(dropbox.count_missing_rows(190..605), 80);
    check_range(&dropbox, 200..530).unwrap();
    check_range(&dropbox, 9000..9000).unwrap();
    assert!(matches!(check_range(&dropbox, 500..605), Err(DropboxError::MissingRow(530))));
}

#[test]
fn a_held_row_is_never_overwritten() {
    let dropbox = open_dropbox(&MemoryDisk::new());
    write_range(&dropbox, 0..1).unwrap();
    dropbox.write_rows(0, &[generate_row(7), generate_row(1)].concat()).unwrap();
    check_range(&dropbox, 0..2).unwrap();
}

#[test]
fn one_read_marks_all_corrupt_misdirected_and_truncated_rows() {
    let disk = MemoryDisk::new();
    let dropbox = open_dropbox(&disk);
    write_range(&dropbox, 0..300).unwrap();
    let file = disk.open_file(&GEOMETRY.get_segment_name(0)).unwrap();
    file.write_at(70 * SLOT_BYTES + 100, &[0xff; 4]).unwrap();
    let mut slot = vec![0; SLOT_BYTES as usize];
    file.read_at(0, &mut slot).unwrap();
    file.write_at(90 * SLOT_BYTES, &slot).unwrap();
    file.set_length(250 * SLOT_BYTES + 10).unwrap();

    assert!(matches!(check_range(&dropbox, 0..300), Err(DropboxError::CorruptRow(70))));
    assert_eq!(dropbox.find_missing_rows(0..300), [70..71, 90..91, 250..256]);
    write_range(&dropbox, 0..300).unwrap();
    check_range(&dropbox, 0..300).unwrap();
}

#[test]
fn the_rows_of_a_deleted_segment_are_missing_after_a_restart() {
    let disk = MemoryDisk::new();
    write_range(&open_dropbox(&disk), 250..260).unwrap();
    disk.remove_file(&GEOMETRY.get_segment_name(0)).unwrap();
    assert_eq!(open_dropbox(&disk).find_missing_rows(250..262), [250..256, 260..262]);
}

#[test]
fn a_full_disk_loses_nothing_and_removal_frees_space() {
    let disk = MemoryDisk::new();
    let dropbox = open_dropbox(&disk);
    write_range(&dropbox, 0..260).unwrap();
    // The first capacity fails in the segment, the second in the index.
    for free_slots in [2, 5] {
        disk.set_capacity(Some(260 * SLOT_BYTES + free_slots * SLOT_BYTES + disk.get_used_bytes() % SLOT_BYTES));
        assert!(write_range(&dropbox, 260..265).unwrap_err().is_disk_full());
        assert_eq!(dropbox.count_missing_rows(0..265), 5);
        check_range(&open_dropbox(&disk), 0..260).unwrap();
    }
    dropbox.remove_rows_before(258).unwrap();
    write_range(&dropbox, 250..265).unwrap();
    assert_eq!(dropbox.count_missing_rows(0..265), 258);
    assert_eq!(list_segments(&disk, *GEOMETRY).unwrap(), [(1, 256..512)]);
    check_range(&open_dropbox(&disk), 258..265).unwrap();
}

#[test]
fn invalid_arguments_and_foreign_formats_are_errors() {
    let disk = MemoryDisk::new();
    let dropbox = open_dropbox(&disk);
    assert!(matches!(dropbox.write_rows(0, &[Fp::ONE]), Err(DropboxError::InvalidRowLength { found: 1, .. })));
    write_range(&dropbox, 0..1).unwrap();
    disk.replace_file(&GEOMETRY.get_index_name(), &encode_record(1, &[12u8, 2, 0])).unwrap();
    assert!(matches!(open_codes(&disk), Err(DropboxError::ParameterMismatch { column_count: 12, code_lanes: 2 })));
    disk.replace_file(&GEOMETRY.get_index_name(), &encode_record(200, &())).unwrap();
    assert!(matches!(open_codes(&disk), Err(DropboxError::UnsupportedIndex(_))));
}

#[test]
fn removing_a_code_deletes_only_its_files_and_resumes_after_a_crash() {
    let disk = MemoryDisk::new();
    let (dropbox, codes) = (open_codes(&disk).unwrap(), [1, 2].map(Code::from_lanes));
    write_range(&dropbox.open_code(codes[0]), 250..260).unwrap();
    dropbox.open_code(codes[1]).write_rows(0, &generate_row(0)).unwrap();
    // The state after a crash between two deletions.
    [GEOMETRY.get_index_name(), GEOMETRY.get_segment_name(0)].iter().for_each(|name| disk.remove_file(name).unwrap());
    let dropbox = open_codes(&disk).unwrap();
    assert_eq!(dropbox.count_missing_rows(codes[0], 250..260), 6);
    check_range(&dropbox.open_code(codes[0]), 256..260).unwrap();

    assert_eq!(dropbox.find_absent_rows(&codes.map(Encoding::Striped), 0..262), [2..256, 260..262]);

    dropbox.remove_other_codes(&[Encoding::Striped(codes[1])]).unwrap();
    assert_eq!(
        [dropbox.count_missing_rows(codes[0], 250..260), open_codes(&disk).unwrap().count_missing_rows(codes[1], 0..2)],
        [10, 0]
    );
    assert_eq!(disk.list_files("").unwrap(), disk.list_files("dropbox/code-2/").unwrap());
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 40, ..ProptestConfig::default() })]

    #[test]
    fn a_corrupt_index_is_rebuilt(content: Vec<u8>) {
        let disk = MemoryDisk::new();
        write_range(&open_dropbox(&disk), 3..9).unwrap();
        disk.replace_file(&GEOMETRY.get_index_name(), &content).unwrap();
        prop_assert_eq!(open_dropbox(&disk).find_missing_rows(0..12), [0..3, 9..12]);
    }

    #[test]
    fn torn_writes_lose_no_stored_row_and_expose_no_wrong_one(
        seed: u64,
        writes in prop::collection::vec((0..40u64, 1..6u64, any::<bool>(), any::<bool>()), 1..12),
    ) {
        let (disk, mut rng) = (MemoryDisk::new(), Entropy::from_seed(seed).create_rng());
        let mut stored_rows = BTreeSet::new();
        for (first_row, row_count, is_interrupted, is_index_lost) in writes {
            let (dropbox, rows) = (open_dropbox(&disk), first_row..first_row + row_count);
            if is_interrupted {
                let segment = Segment::open(&disk, *GEOMETRY, 0).unwrap();
                for row in dropbox.find_missing_rows(rows).into_iter().flatten() {
                    segment.write_rows(row, &generate_row(row)).unwrap();
                }
            } else {
                write_range(&dropbox, rows.clone()).unwrap();
                stored_rows.extend(rows);
            }
            disk.lose_random_unsynced_writes(&mut rng);
            if is_index_lost {
                disk.remove_file(&GEOMETRY.get_index_name()).unwrap();
            }
            let dropbox = open_dropbox(&disk);
            for row in (0..50).filter(|&row| stored_rows.contains(&row) || dropbox.has_rows(row..row + 1)) {
                check_range(&dropbox, row..row + 1).unwrap();
            }
        }
    }
}

#[test]
fn rows_survive_a_power_loss_that_garbles_the_pages_of_an_adjacent_write() {
    const PAGE_BYTES: u64 = 4096;
    // At 72 lanes a page has over 5 slots.
    for code in [1, 72].map(Code::from_lanes) {
        let (disk, geometry) = (MemoryDisk::new(), Geometry::Striped(code));
        let (elements, slot_bytes) = (code.get_row_elements(), geometry.get_slot_bytes() as u64);
        let rows = Prf::new(&[2; 32], b"rows").take_elements(20 * elements);
        let store = open_codes(&disk).unwrap().open_code(code);
        store.write_ranges([(0, &rows[..]), (22, &rows[..])]).unwrap();
        let index = disk.read_file(&geometry.get_index_name()).unwrap().unwrap();

        store.write_rows(20, &rows[..2 * elements]).unwrap();
        let (start, end) = (20 * slot_bytes / PAGE_BYTES * PAGE_BYTES, (22 * slot_bytes).next_multiple_of(PAGE_BYTES));
        let segment = disk.open_file(&geometry.get_segment_name(0)).unwrap();
        segment.write_at(start, &vec![0xa5; (end - start) as usize]).unwrap();
        disk.replace_file(&geometry.get_index_name(), &index).unwrap();

        let store = open_codes(&disk).unwrap().open_code(code);
        assert!(store.read_rows(0..20).unwrap() == rows && store.read_rows(22..42).unwrap() == rows);
    }
}

#[test]
fn rows_that_are_removed_from_the_end_stay_absent_until_they_are_written_again() {
    let disk = MemoryDisk::new();
    let dropbox = open_dropbox(&disk);
    [240..251, 251..260].into_iter().for_each(|rows| write_range(&dropbox, rows).unwrap());
    open_codes(&disk).unwrap().remove_rows_from(250).unwrap();
    disk.lose_unsynced_writes();
    assert_eq!(open_dropbox(&disk).count_missing_rows(240..260), 10);
    disk.remove_file(&GEOMETRY.get_index_name()).unwrap();
    let dropbox = open_dropbox(&disk);
    assert_eq!(dropbox.count_missing_rows(250..260), 10);
    dropbox.write_rows(250, &generate_row(7)).unwrap();
    assert!(dropbox.read_rows(249..251).unwrap() == [generate_row(249), generate_row(7)].concat());
}

#[test]
fn segment_that_cannot_be_opened_counts_as_missing_and_is_replaced() {
    let disk = MemoryDisk::new();
    write_range(&open_dropbox(&disk), 250..260).unwrap();
    for (kind, expected_count) in [(std::io::ErrorKind::ResourceBusy, 0), (std::io::ErrorKind::PermissionDenied, 6)] {
        disk.set_open_error(&GEOMETRY.get_segment_name(0), kind);
        let dropbox = open_dropbox(&disk);
        assert!(check_range(&dropbox, 250..260).is_err());
        assert_eq!(dropbox.count_missing_rows(250..260), expected_count, "{kind}");
        write_range(&dropbox, 250..260).unwrap();
    }
    check_range(&open_dropbox(&disk), 250..260).unwrap();
}

#[test]
fn outage_of_the_volume_forgets_no_row_whenever_it_ends() {
    let disk = MemoryDisk::new();
    let dropbox = open_dropbox(&disk);
    write_range(&dropbox, 0..4).unwrap();
    for failure_count in 1..12 {
        // The second store has no open segment.
        for dropbox in [dropbox.clone(), open_dropbox(&disk)] {
            disk.start_outage("dropbox/", failure_count);
            _ = check_range(&dropbox, 0..4);
            disk.start_outage("dropbox/", 0);
            check_range(&dropbox, 0..4).unwrap_or_else(|error| panic!("failure_count is {failure_count}: {error}"));
        }
    }
}

#[test]
fn newest_segment_that_cannot_be_opened_prevents_no_start() {
    let disk = MemoryDisk::new();
    let dropbox = open_dropbox(&disk);
    [0..2, 2..4].into_iter().for_each(|rows| write_range(&dropbox, rows).unwrap());
    disk.set_open_error(&GEOMETRY.get_segment_name(0), std::io::ErrorKind::PermissionDenied);
    assert!(open_codes(&disk).is_ok(), "the dropbox does not open");
}

#[test]
fn segment_that_cannot_be_opened_prevents_no_write_rebuild_or_removal() {
    let operations: [fn(&MemoryDisk, &CodeStore); 3] = [
        |_, dropbox| write_range(dropbox, 4..6).unwrap(),
        |_, dropbox| dropbox.remove_rows_from(2).unwrap(),
        |disk, _| disk.list_files("").unwrap().iter().take(2).for_each(|name| disk.remove_file(name).unwrap()),
    ];
    for run_operation in operations {
        let disk = MemoryDisk::new();
        let dropbox = open_dropbox(&disk);
        write_range(&dropbox, 0..4).unwrap();
        disk.set_open_error(&GEOMETRY.get_segment_name(0), std::io::ErrorKind::PermissionDenied);
        run_operation(&disk, &dropbox);
        let dropbox = open_dropbox(&disk);
        assert_eq!(dropbox.count_missing_rows(0..4), 4);
        write_range(&dropbox, 0..6).and_then(|()| check_range(&dropbox, 0..6)).unwrap();
    }
}

#[test]
fn index_of_a_volume_that_is_mounted_over_an_open_dropbox_is_not_overwritten() {
    let (disk, volume) = (MemoryDisk::new(), MemoryDisk::new());
    write_range(&open_dropbox(&volume), 0..4).unwrap();
    let dropbox = open_dropbox(&disk);
    for name in volume.list_files("").unwrap() {
        disk.replace_file(&name, &volume.read_file(&name).unwrap().unwrap()).unwrap();
    }
    assert!(matches!(write_range(&dropbox, 4..6), Err(DropboxError::Disk(_))), "the write ignored the other index");
    let dropbox = open_dropbox(&disk);
    write_range(&dropbox, 4..6).and_then(|()| check_range(&dropbox, 0..6)).unwrap();
}
