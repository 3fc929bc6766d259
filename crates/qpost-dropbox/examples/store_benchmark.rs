//! Measures the store in a temporary directory, with the rows of a 500-server network.
//!
//! Usage: `cargo run --release -p qpost-dropbox --example store_benchmark [ROW_COUNT]`

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use qpost_dropbox::Dropbox;
use qpost_field::Prf;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::COLUMN_COUNT;

const REPEAT_COUNT: usize = 5;
/// The rows of one round of 5,000 clients.
const ROUND_ROWS: u64 = 417;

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
    let row_count: u64 = std::env::args().nth(1).map_or(Ok(500_000), |argument| argument.parse())?;
    let directory = tempfile::tempdir()?;
    let environment = qpost_runtime::open_directory_environment(directory.path())?;
    let code = Code::from_membership(500, 100);
    let round_elements = Prf::new(&[0; 32], b"").take_elements(ROUND_ROWS as usize * code.get_row_elements());

    let store = Dropbox::open(&environment, COLUMN_COUNT)?.open_code(code);
    let first_rows = (0..row_count).step_by(ROUND_ROWS as usize);
    first_rows.clone().try_for_each(|first_row| store.write_rows(first_row, &round_elements))?;
    let mut end_row = row_count.next_multiple_of(ROUND_ROWS);
    println!("{end_row} rows of {} bytes", code.get_row_bytes());
    report_durations("open", || Dropbox::open(&environment, COLUMN_COUNT).map(drop))?;
    report_durations("read all rows", || {
        first_rows.clone().try_for_each(|row| store.read_rows(row..row + ROUND_ROWS).map(|rows| _ = black_box(rows)))
    })?;

    let mut buffer = vec![0; 128 << 10];
    report_durations("read the same bytes without checks", || {
        for name in environment.disk.list_files("dropbox/")? {
            let file = environment.disk.open_file(&name)?;
            let length = file.get_length()?;
            for offset in (0..length).step_by(buffer.len()) {
                let chunk_bytes = buffer.len().min((length - offset) as usize);
                file.read_at(offset, &mut buffer[..chunk_bytes])?;
            }
        }
        Ok::<_, std::io::Error>(())
    })?;
    Ok(report_durations("write one round", || {
        end_row += ROUND_ROWS;
        store.write_rows(end_row - ROUND_ROWS, &round_elements)
    })?)
}
