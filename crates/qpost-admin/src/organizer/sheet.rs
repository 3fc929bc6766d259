//! CSV files as spreadsheets save and open them.

use std::path::Path;

use csv::{ReaderBuilder, StringRecord, WriterBuilder};
use encoding_rs::Encoding;

use super::name::compute_name_key;
use crate::error::AdminError;
use crate::files::read_bytes;

const DELIMITERS: [u8; 4] = *b"|\t;,";
/// The first bytes of a ZIP archive (.xlsx, .ods, .numbers) and of a compound file (.xls).
const WORKBOOK_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

/// A row below the header.
pub(super) struct Row {
    pub line: usize,
    cells: StringRecord,
    has_unclosed_quote: bool,
}

/// The header and the non-empty rows of a CSV file that has a column of names.
pub struct Sheet {
    /// The file's name in errors.
    source: String,
    delimiter: u8,
    header: StringRecord,
    pub(super) name_index: usize,
    pub(super) rows: Vec<Row>,
}

/// A record's position precedes the blank lines before it, so those are added.
fn find_line_number(text: &str, record: &StringRecord) -> usize {
    record.position().map_or(0, |position| {
        let rest = text.as_bytes().iter().skip(position.byte() as usize);
        position.line() as usize + rest.take_while(|&&byte| byte == b'\n').count()
    })
}

/// Returns whether a cell of `record` spans several lines without a closing quote at its end. The parser accepts that, and
/// makes the following rows a part of the cell.
fn has_unclosed_quote(text: &str, record: &StringRecord) -> bool {
    let rest = record.position().and_then(|position| text.get(position.byte() as usize..)).unwrap_or(text);
    record.iter().any(|cell| cell.contains('\n') && !rest.contains(&format!("\"{}\"", cell.replace('"', "\"\""))))
}

fn find_title(header: &StringRecord, title: &str) -> Option<usize> {
    let key = compute_name_key(title);
    header.iter().position(|cell| compute_name_key(cell) == key)
}

/// Makes `cell` inert in a spreadsheet and on a terminal. A phone number or a signed number stays as it is.
fn escape_cell(cell: &str) -> String {
    let cell = cell.replace(|character: char| character.is_control() && character != '\n', " ");
    let is_numeric = cell.chars().all(|character| character.is_ascii_digit() || "+-(). ,/".contains(character));
    if cell.trim_start().starts_with(['=', '+', '-', '@']) && !is_numeric { format!("'{cell}") } else { cell }
}

impl Sheet {
    /// Reads a file in `encoding`. Its header is the first row with the title `name_column`.
    pub fn read_file(path: &Path, name_column: &str, encoding: &str) -> Result<Self, AdminError> {
        let encoding = Encoding::for_label(encoding.as_bytes())
            .ok_or_else(|| AdminError::InvalidInput(format!("unknown text encoding {encoding:?}")))?;
        let (bytes, source) = (read_bytes(path)?, path.display().to_string());
        if WORKBOOK_SIGNATURES.iter().any(|signature| bytes.starts_with(signature)) {
            return Err(AdminError::InvalidInput(format!(
                "{source} is a workbook: open it, and save the sheet as CSV (UTF-8)"
            )));
        }
        let (text, encoding, is_malformed) = encoding.decode(&bytes);
        if is_malformed {
            let line = 1 + text
                .chars()
                .take_while(|&character| character != char::REPLACEMENT_CHARACTER)
                .filter(|&character| character == '\n')
                .count();
            let cause =
                format!("line {line} is not valid {}; save the file as UTF-8, or pass --encoding", encoding.name());
            return Err(AdminError::InvalidInput(format!("{source}: {cause}")));
        }
        Self::parse_text(&source, &text, name_column)
    }

    pub(super) fn parse_text(source: &str, text: &str, name_column: &str) -> Result<Self, AdminError> {
        let text = &text.replace("\r\n", "\n").replace('\r', "\n");
        let split_text = |delimiter| {
            let mut reader = ReaderBuilder::new()
                .delimiter(delimiter)
                .has_headers(false)
                .flexible(true)
                .from_reader(text.as_bytes());
            let mut records = reader.records().filter_map(Result::ok);
            let (name_index, header) = records.find_map(|record| Some((find_title(&record, name_column)?, record)))?;
            let records = records.filter(|record| record.iter().any(|cell| !cell.trim().is_empty()));
            let rows = records
                .map(|cells| Row {
                    line: find_line_number(text, &cells),
                    has_unclosed_quote: has_unclosed_quote(text, &cells),
                    cells,
                })
                .collect();
            Some(Self { source: source.to_owned(), delimiter, header, name_index, rows })
        };
        let cause = match DELIMITERS.into_iter().filter_map(split_text).max_by_key(|sheet| sheet.header.len()) {
            None => format!("no header row has a column {name_column:?}; add one, or pass --column"),
            Some(sheet) if has_unclosed_quote(text, &sheet.header) => "the header has an unclosed quote".into(),
            Some(sheet) if sheet.rows.is_empty() => "there are no names below the header".into(),
            Some(sheet) => return Ok(sheet),
        };
        Err(AdminError::InvalidInput(format!("{source}: {cause}")))
    }

    pub(super) fn create_error(&self, row: &Row, cause: impl std::fmt::Display) -> AdminError {
        AdminError::InvalidInput(format!("{}: line {}: {cause}", self.source, row.line))
    }

    pub(super) fn find_column(&self, title: &str) -> Result<usize, AdminError> {
        find_title(&self.header, title)
            .ok_or_else(|| AdminError::InvalidInput(format!("{}: the header has no column {title:?}", self.source)))
    }

    /// Returns the cell of `row` in the column `index`, unless the row is malformed.
    pub(super) fn get_cell<'a>(&self, row: &'a Row, index: usize) -> Result<&'a str, AdminError> {
        let cell = row.cells.get(index).unwrap_or_default().trim();
        let cause = if row.cells.iter().skip(self.header.len()).any(|cell| !cell.trim().is_empty()) {
            let (cell_count, column_count) = (row.cells.len(), self.header.len());
            format!(
                "the row has {cell_count} cells, but the header has {column_count}; quote cells that hold a delimiter"
            )
        } else if cell.contains('\n') && index == self.name_index {
            "the name spans several lines; check for an unclosed quote".into()
        } else if row.has_unclosed_quote {
            "a cell has an unclosed quote, and so includes the following rows".into()
        } else if compute_name_key(cell) == compute_name_key(&self.header[index]) {
            "the row repeats the header".into()
        } else {
            return Ok(cell);
        };
        Err(self.create_error(row, cause))
    }

    /// Returns a CSV file of `rows`, each with its token in the column `token_column`. It starts with a byte order mark,
    /// without which spreadsheets do not read it as UTF-8.
    pub(super) fn format_rows<'a>(&self, token_column: &str, rows: impl Iterator<Item = (&'a Row, String)>) -> String {
        let token_index = find_title(&self.header, token_column).unwrap_or(self.header.len());
        let mut writer = WriterBuilder::new().delimiter(self.delimiter).from_writer(Vec::new());
        let mut write_row = |cells: &StringRecord, token: &str| {
            let get_cell =
                |index| escape_cell(if index == token_index { token } else { cells.get(index).unwrap_or_default() });
            let result = writer.write_record((0..self.header.len().max(token_index + 1)).map(get_cell));
            result.expect("rows of equal length can be written to memory");
        };
        write_row(&self.header, token_column);
        rows.for_each(|(row, token)| write_row(&row.cells, &token));
        format!("\u{feff}{}", String::from_utf8_lossy(&writer.into_inner().expect("flushing to memory cannot fail")))
    }
}
