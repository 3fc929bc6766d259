//! CSV files of client names and of their invitations.

use std::collections::BTreeMap;
use std::path::Path;

use csv::{ReaderBuilder, StringRecord};
use encoding_rs::Encoding;
use qpost_protocol::ClientId;
use qpost_protocol::admission::Invitation;

use super::name::{compute_name_key, normalize_name};
use super::registry::Registry;
use crate::error::AdminError;
use crate::files::read_text;
use crate::token::encode_token;

const DELIMITERS: [u8; 4] = *b"|\t;,";

/// Reads the names in the column titled `column` of a CSV file. Rows above the header and empty rows
/// are skipped. An error names the first line whose name is invalid, repeated or in `registry`.
pub fn read_roster(path: &Path, column: &str, encoding: &str, registry: &Registry) -> Result<Vec<String>, AdminError> {
    let encoding = Encoding::for_label(encoding.as_bytes())
        .ok_or_else(|| AdminError::InvalidInput(format!("unknown text encoding {encoding:?}")))?;
    parse_roster(&read_text(path, encoding)?, column, registry)
        .map_err(|cause| AdminError::InvalidInput(format!("{}: {cause}", path.display())))
}

/// Returns a CSV file with the columns `name` and `invitation`. It starts with a byte order mark,
/// without which spreadsheets do not read it as UTF-8.
pub fn format_invitations(invitations: &[Invitation<ClientId>]) -> String {
    let mut writer = csv::Writer::from_writer(Vec::new());
    let rows = invitations.iter().map(|invitation| [invitation.grant.value.name.clone(), encode_token(invitation)]);
    for row in std::iter::once(["name".to_owned(), "invitation".to_owned()]).chain(rows) {
        writer.write_record(row).expect("rows of equal length can be written to memory");
    }
    let bytes = writer.into_inner().expect("flushing to memory cannot fail");
    format!("\u{feff}{}", String::from_utf8_lossy(&bytes))
}

/// A header and the rows below it, each with its line number.
struct Table {
    header: StringRecord,
    name_index: usize,
    rows: Vec<(usize, StringRecord)>,
}

/// Splits `text` at `delimiter`, or returns `None` if no cell then equals `column`.
fn split_table(text: &str, delimiter: u8, column: &str) -> Option<Table> {
    let mut reader =
        ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    let mut rows = reader.records().filter_map(Result::ok).map(|record| (find_line_number(text, &record), record));
    let column_key = compute_name_key(column);
    let (header, name_index) = rows.find_map(|(_, record)| {
        let name_index = record.iter().position(|cell| compute_name_key(cell) == column_key)?;
        Some((record, name_index))
    })?;
    Some(Table { header, name_index, rows: rows.collect() })
}

/// A record's position precedes the blank lines before it, so those are added.
fn find_line_number(text: &str, record: &StringRecord) -> usize {
    record.position().map_or(0, |position| {
        let rest = text.as_bytes().iter().skip(position.byte() as usize);
        position.line() as usize + rest.take_while(|&&byte| byte == b'\n').count()
    })
}

fn parse_roster(text: &str, column: &str, registry: &Registry) -> Result<Vec<String>, String> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let table = DELIMITERS
        .iter()
        .filter_map(|&delimiter| split_table(&text, delimiter, column))
        .max_by_key(|table| table.header.len())
        .ok_or_else(|| format!("no header row has a column {column:?}; add one, or pass --column"))?;

    let invited_clients = registry.clients.iter().filter(|client| !client.is_revoked);
    let mut first_lines: BTreeMap<String, Option<usize>> =
        invited_clients.map(|client| (compute_name_key(&client.name), None)).collect();
    let mut names = Vec::new();
    for (line, record) in table.rows.iter().filter(|(_, record)| record.iter().any(|cell| !cell.trim().is_empty())) {
        let name = parse_row(&table, record).map_err(|cause| format!("line {line}: {cause}"))?;
        match first_lines.insert(compute_name_key(&name), Some(*line)) {
            None => names.push(name),
            Some(None) => return Err(format!("line {line}: a client named {name:?} is already invited")),
            Some(Some(first_line)) => return Err(format!("line {line}: name {name:?} repeats line {first_line}")),
        }
    }
    if names.is_empty() { Err("there are no names below the header".into()) } else { Ok(names) }
}

fn parse_row(table: &Table, record: &StringRecord) -> Result<String, String> {
    let cell = record.get(table.name_index).unwrap_or_default();
    if record.iter().skip(table.header.len()).any(|cell| !cell.trim().is_empty()) {
        let (cell_count, column_count) = (record.len(), table.header.len());
        Err(format!(
            "the row has {cell_count} cells, but the header has {column_count}; quote cells that hold a delimiter"
        ))
    } else if cell.trim().contains('\n') {
        Err("the name spans several lines; check for an unclosed quote".into())
    } else if compute_name_key(cell) == compute_name_key(&table.header[table.name_index]) {
        Err("the row repeats the header".into())
    } else {
        normalize_name(cell)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::test_support::create_proptest_config;

    fn parse_names(text: &str) -> Result<Vec<String>, String> {
        parse_roster(text, "name", &Registry::default())
    }

    #[test]
    fn spreadsheet_dialects_give_the_same_names() {
        for text in [
            "name\nAna\n\"Okafor, Ben\"\n",
            "desk;Name\r\n1;Ana\r\n;\r\n2;Okafor, Ben\r\n",
            "Staff list\t\n\n NAME \tdesk\nAna \t1\nOkafor,  Ben\t2",
            "sep=;\rname;desk;;\rAna\rOkafor, Ben;2;;\r",
        ] {
            assert_eq!(parse_names(text).unwrap(), ["Ana", "Okafor, Ben"], "{text:?}");
        }
    }

    #[test]
    fn errors_name_the_line() {
        for (text, expected) in [
            ("name,desk\r\nAna,1\r\n\r\n,2\r\n", "line 4: the name is empty"),
            ("name\nAna\nBen\nANA\n", "line 4: name \"ANA\" repeats line 2"),
            ("name\nOkafor, Ben\n", "line 2: the row has 2 cells"),
            ("name\n\"Ana\nBen\n", "line 2: the name spans several lines"),
            ("name\nAna\nname\nBen\n", "line 3: the row repeats the header"),
            ("Ana\nBen\n", "no header row"),
        ] {
            let error = parse_names(text).unwrap_err();
            assert!(error.starts_with(expected), "{error}");
        }
    }

    proptest! {
        #![proptest_config(create_proptest_config())]

        #[test]
        fn accepted_names_are_normalized(body in "[a-c\u{e9},;\"\t\r\n ]{0,40}") {
            for name in parse_names(&format!("name\n{body}")).unwrap_or_default() {
                prop_assert_eq!(normalize_name(&name).unwrap(), name);
            }
        }
    }
}
