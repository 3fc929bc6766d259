//! Measures the store in a temporary directory, with the rows of a 500-server network.
//!
//! Usage: `cargo run --release -p qpost-dropbox --example store_benchmark [ROW_COUNT]`

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use qpost_dropbox::Dropbox;
use qpost_field::Prf;
use qpost_protocol::parameters::{Parameters, STORED_CELL_ELEMENTS, WINDOW_ROWS, WINDOW_SIDE};
use qpost_runtime::Environment;

const REPEAT_COUNT: usize = 5;

fn report_durations<E>(name: &str, mut operation: impl FnMut() -> Result<(), E>) -> Result<(), E> {
    let mut durations = Vec::new();
    for _ in 0..REPEAT_COUNT {
        let start_time = Instant::now();
        operation()?;
        durations.push(start_time.elapsed());
    }
    println!("{name}: {durations:.1?}");
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let row_count: u64 = std::env::args().nth(1).map_or(Ok(WINDOW_ROWS), |argument| argument.parse())?;
    let directory = tempfile::tempdir()?;
    let environment = Environment::from_directory(directory.path())?;
    let parameters = Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0);
    let row = Prf::new(&[0; 32], b"").take_elements(parameters.get_group_count() * STORED_CELL_ELEMENTS);
    let rows = vec![row; WINDOW_SIDE];

    let dropbox = Dropbox::open(&environment, parameters.column_count)?.get_store(parameters.code_lanes)?.clone();
    let mut end_row = 0;
    while end_row < row_count.max(WINDOW_ROWS) {
        dropbox.write_rows(end_row, &rows)?;
        end_row += rows.len() as u64;
    }
    println!("{end_row} rows of {} bytes", size_of_val(rows[0].as_slice()));
    report_durations("open", || Dropbox::open(&environment, parameters.column_count).map(drop))?;
    report_durations("write one row", || {
        end_row += 1;
        dropbox.write_rows(end_row - 1, &rows[..1])
    })?;
    report_durations("read one window", || dropbox.read_rows(0..WINDOW_ROWS, &mut |_, chunk| _ = black_box(chunk)))?;

    let mut buffer = vec![0; 256 << 10];
    let segment_names = environment.disk.list_files(&format!("dropbox/lanes-{}/segments", parameters.code_lanes))?;
    report_durations("read the same bytes without checks", || {
        let mut remaining_bytes = WINDOW_ROWS * size_of_val(rows[0].as_slice()) as u64;
        for name in &segment_names {
            let file = environment.disk.open_file(name)?;
            let length = file.get_length()?.min(remaining_bytes);
            for offset in (0..length).step_by(buffer.len()) {
                let chunk_bytes = buffer.len().min((length - offset) as usize);
                file.read_at(offset, &mut buffer[..chunk_bytes])?;
            }
            remaining_bytes -= length;
            if remaining_bytes == 0 {
                break;
            }
        }
        Ok::<_, std::io::Error>(())
    })?;
    Ok(())
}
