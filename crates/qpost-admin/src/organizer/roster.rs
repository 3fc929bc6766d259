//! Invitations for the clients or operators in a sheet. Importing a sheet again adds only what is new in it.

use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::time::Duration;

use qpost_protocol::ClientId;

use super::name::{NameIndex, compute_name_key, normalize_name};
use super::registry::iter_with_ids;
use super::sheet::{Row, Sheet};
use super::{Invitee, Organizer, Registry, SheetKind, renew_client};
use crate::error::AdminError;
use crate::token::encode_token;

/// The result of importing a sheet.
pub struct RosterImport {
    /// A CSV file of the rows that got a token, with all of their columns.
    pub output: String,
    /// The number of those rows.
    pub new_count: usize,
    /// The rows that were invited before.
    pub known_count: usize,
    /// The names among the latter that are revoked. An outdated sheet must not admit them again.
    pub revoked_names: Vec<String>,
    /// The operators that have more slots than their rows state. An outdated sheet must not revoke a server.
    pub unreduced_names: Vec<String>,
    /// The skipped rows whose invitations have expired, and are not known to be used.
    pub expired_count: usize,
}

/// Returns whether `name` is the label of a spreadsheet's total row.
fn is_total_label(name: &str) -> bool {
    let name = name.to_lowercase();
    let words =
        Vec::from_iter(name.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty()));
    let is_total = |word: &&str| ["total", "totals", "subtotal", "sum", "summe"].contains(word);
    let is_qualifier = |word: &&str| ["grand", "of", "all", "servers", "clients", "mailboxes"].contains(word);
    words.iter().any(is_total) && words.iter().all(|word| is_total(word) || is_qualifier(word))
}

/// Returns each row with its name. An error names the first line whose name is invalid, repeated, or looks like another
/// in the sheet or in `invitees`.
fn list_named_rows<'a>(sheet: &'a Sheet, invitees: &[Invitee]) -> Result<Vec<(String, &'a Row)>, AdminError> {
    let (mut index, mut lines) = (NameIndex::from_iter(invitees.iter().map(|invitee| &invitee.name)), BTreeMap::new());
    let parse_row = |row| {
        let create_error = |cause| sheet.create_error(row, cause);
        let name = normalize_name(sheet.get_cell(row, sheet.name_index)?).map_err(create_error)?;
        if is_total_label(&name) {
            return Err(create_error("the row is the total of those above it; remove it".into()));
        }
        if let Some(first_line) = lines.insert(compute_name_key(&name), row.line) {
            return Err(create_error(format!("name {name:?} repeats line {first_line}")));
        }
        let list_words = |name: &str| Vec::from_iter(name.split(' ').map(compute_name_key));
        if let Some(other) = index.find_name(&name).map_err(create_error)?
            && list_words(other) != list_words(&name)
        {
            return Err(create_error(format!(
                "name {name:?} differs from the invited {other:?} only in spaces; use that spelling, or add a word or a \
                 number that distinguishes them"
            )));
        }
        index.insert_name(&name);
        Ok((name, row))
    };
    sheet.rows.iter().map(parse_row).collect()
}

/// Parses a positive whole number in a spreadsheet's spelling. "1.000" is refused, because it may mean a thousand.
fn parse_count(cell: &str) -> Option<u16> {
    let text = compute_name_key(cell).replace(',', ".");
    let value: f64 = text.parse().ok().filter(|_| !text.ends_with(".000"))?;
    Some(value as u16).filter(|&count| count > 0 && f64::from(count) == value)
}

/// The invitees of each name key that are not revoked.
struct ActiveInvitees<'a>(BTreeMap<String, Vec<&'a Invitee>>);

impl<'a> ActiveInvitees<'a> {
    fn new(registry: &'a Registry, kind: SheetKind) -> Self {
        let revoked_names = registry.revoked_names.iter().filter(|(other, ..)| *other == kind);
        let mut groups = BTreeMap::from_iter(revoked_names.map(|(_, name, _)| (compute_name_key(name), Vec::new())));
        let (invitees, active_invitees) = match kind {
            SheetKind::Clients => (&registry.clients, Vec::from_iter(registry.iter_active_mailboxes())),
            SheetKind::Operators => (&registry.servers, Vec::from_iter(registry.iter_active_servers())),
        };
        groups.extend(invitees.iter().map(|invitee| (compute_name_key(&invitee.name), Vec::new())));
        for invitee in active_invitees {
            groups.entry(compute_name_key(&invitee.name)).or_default().push(invitee);
        }
        Self(groups)
    }

    /// Returns `None` if `name` was never invited.
    fn find_invitees(&self, name: &str) -> Option<&[&'a Invitee]> {
        self.0.get(&compute_name_key(name)).map(Vec::as_slice)
    }

    fn list_revoked_names(&self, rows: &[(String, &Row)]) -> Vec<String> {
        rows.iter().map(|(name, _)| name).filter(|name| self.find_invitees(name) == Some(&[])).cloned().collect()
    }
}

impl Organizer {
    /// Returns whether an import of an earlier process has recorded `name`, and may have ended before it wrote the token.
    fn is_token_unwritten(&self, kind: SheetKind, name: &str) -> bool {
        let key = (kind, compute_name_key(name));
        self.registry.unwritten_names.contains(&key) && !self.returned_names.contains(&key)
    }

    /// Runs `sign_tokens`, whose update of the registry also records `names` as unwritten.
    fn sign_unwritten_tokens<'a, T>(
        &mut self,
        kind: SheetKind,
        names: impl Iterator<Item = &'a String>,
        sign_tokens: impl FnOnce(&mut Self) -> Result<T, AdminError>,
    ) -> Result<T, AdminError> {
        let (keys, old_keys) =
            (Vec::from_iter(names.map(|name| (kind, compute_name_key(name)))), self.registry.unwritten_names.clone());
        self.registry.unwritten_names.extend(keys.iter().cloned());
        let tokens = sign_tokens(self).inspect_err(|_| self.registry.unwritten_names = old_keys)?;
        self.returned_names.extend(keys);
        Ok(tokens)
    }

    /// Records that the output of each import of this instance is written, so that the next import skips its names.
    pub fn confirm_output(&mut self) -> Result<(), AdminError> {
        let names = std::mem::take(&mut self.returned_names);
        if names.is_empty() {
            return Ok(());
        }
        self.update_registry(|registry| {
            registry.unwritten_names.retain(|name| !names.contains(name));
            Ok(())
        })
    }

    /// Invites each client in `sheet` whose name was never invited, or none if a row is invalid or contradicts an invitation.
    pub fn import_clients(&mut self, sheet: &Sheet, lifetime: Duration) -> Result<RosterImport, AdminError> {
        self.import_client_rows(sheet, lifetime, false)
    }

    /// Like [`Self::import_clients`]. If it `renews_expired`, it also replaces each row's invitation that [`Invitee::is_expired`].
    pub fn import_client_rows(
        &mut self,
        sheet: &Sheet,
        lifetime: Duration,
        renews_expired: bool,
    ) -> Result<RosterImport, AdminError> {
        let (rows, known) =
            (list_named_rows(sheet, &self.registry.clients)?, ActiveInvitees::new(&self.registry, SheetKind::Clients));
        let revoked_names = known.list_revoked_names(&rows);
        let count_index = sheet.find_column("mailboxes").ok();
        let parse_mailbox_count = |row: &Row| {
            let cell = count_index.map_or(Ok(""), |index| sheet.get_cell(row, index))?;
            let count = parse_count(cell).and_then(|count| NonZeroU8::new(count.try_into().ok()?));
            if count.is_none() && !cell.is_empty() {
                let cause = format!("mailboxes must be a whole number from 1 to {}, but is {cell:?}", u8::MAX);
                return Err(sheet.create_error(row, cause));
            }
            Ok(count)
        };
        for (name, row) in &rows {
            if let Some(invited_count @ 1..) = known.find_invitees(name).map(<[_]>::len)
                && let Some(count) = parse_mailbox_count(row)?.filter(|count| usize::from(count.get()) != invited_count)
            {
                let cause = format!(
                    "{name:?} was invited with {invited_count} as its number of mailboxes, but the row has {count}; restore \
                     that value, or first raise the number with `qpost network add-mailboxes`"
                );
                return Err(sheet.create_error(row, cause));
            }
        }
        let parse_row =
            |(name, row)| parse_mailbox_count(row).map(|count| ((name, count.unwrap_or(NonZeroU8::MIN)), row));
        let (new_rows, mut repeated_rows): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|(name, _)| known.find_invitees(name).is_none());
        let is_unused = |mailboxes: &[&Invitee]| mailboxes.first().is_some_and(|mailbox| !mailbox.has_joined);
        let (unix_millis, mut expired_count) = (self.environment.clock.get_unix_millis(), 0);
        repeated_rows.retain(|(name, _)| {
            let mailboxes = known.find_invitees(name).unwrap_or_default();
            let is_expired = mailboxes.first().is_some_and(|mailbox| mailbox.is_expired(unix_millis));
            let is_repeated = (is_expired && renews_expired)
                || (self.is_token_unwritten(SheetKind::Clients, name) && is_unused(mailboxes));
            expired_count += usize::from(is_expired && !is_repeated);
            is_repeated
        });
        let (clients, mut rows): (Vec<_>, Vec<_>) = new_rows.into_iter().map(parse_row).collect::<Result<_, _>>()?;
        self.registry.get_parameters()?;
        let active_clients = iter_with_ids(&self.registry.clients).filter(|(_, client)| client.is_active());
        let mut first_ids = BTreeMap::<_, ClientId>::new();
        active_clients.for_each(|(id, client)| _ = first_ids.entry(compute_name_key(&client.name)).or_insert(id));
        let repeated_ids = Vec::from_iter(repeated_rows.iter().map(|(name, _)| first_ids[&compute_name_key(name)]));
        let names = clients.iter().map(|(name, _)| name).chain(repeated_rows.iter().map(|(name, _)| name));
        // The earlier output may have been complete, so an invitation stays while half of `lifetime` remains.
        let (seed, expiry, min_expiry) =
            (self.seed.clone(), self.compute_expiry(lifetime), self.compute_expiry(lifetime / 2));
        let mut expiring_ids = repeated_ids.clone();
        expiring_ids.retain(|id| self.registry.clients[id.0 as usize].expiry_unix_millis < min_expiry);
        let new_ids = self.sign_unwritten_tokens(SheetKind::Clients, names, |organizer| {
            organizer.update_invited_clients(|registry| {
                expiring_ids.iter().try_for_each(|&id| renew_client(registry, &seed, id, expiry).map(drop))?;
                registry.add_clients(&clients, expiry)
            })
        })?;
        let invitations = self.sign_client_invitations(&[new_ids, repeated_ids].concat());
        rows.extend(repeated_rows.iter().map(|&(_, row)| row));
        let output = sheet.format_rows("invitation", rows.into_iter().zip(invitations.iter().map(encode_token)));
        Ok(RosterImport {
            output,
            new_count: invitations.len(),
            known_count: sheet.rows.len() - invitations.len(),
            revoked_names,
            unreduced_names: Vec::new(),
            expired_count,
        })
    }

    /// Signs a grant for each operator in `sheet` that is new, or was granted fewer slots than the column `servers` states.
    pub fn import_operators(&mut self, sheet: &Sheet) -> Result<RosterImport, AdminError> {
        let (rows, known) = (
            list_named_rows(sheet, &self.registry.servers)?,
            ActiveInvitees::new(&self.registry, SheetKind::Operators),
        );
        let (revoked_names, count_index) = (known.list_revoked_names(&rows), sheet.find_column("servers")?);
        let max_counts = self.registry.list_max_slot_counts();
        let (mut operators, mut new_rows, mut unreduced_names) = (Vec::new(), Vec::new(), Vec::new());
        for (name, row) in rows {
            let cell = sheet.get_cell(row, count_index)?;
            let slot_count = parse_count(cell).ok_or_else(|| {
                sheet.create_error(
                    row,
                    format!("servers must be a whole number from 1 to {}, but is {cell:?}", u16::MAX),
                )
            })?;
            let known_count =
                known.find_invitees(&name).unwrap_or_default().iter().filter(|server| server.is_slot).count();
            unreduced_names.extend((known_count > slot_count.into()).then(|| name.clone()));
            let needs_slots = |servers: &[&Invitee]| {
                let is_unwritten = self.is_token_unwritten(SheetKind::Operators, &name);
                // An outdated sheet must not replace a revoked slot, of the current grant or of an earlier one.
                let granted_count = known_count.max(max_counts.get(&compute_name_key(&name)).copied().unwrap_or(0));
                !servers.is_empty()
                    && (granted_count < slot_count.into() || (is_unwritten && known_count == usize::from(slot_count)))
            };
            if known.find_invitees(&name).is_none_or(needs_slots) {
                operators.push((name, slot_count));
                new_rows.push(row);
            }
        }
        let names = operators.iter().map(|(name, _)| name);
        let grants = self
            .sign_unwritten_tokens(SheetKind::Operators, names, |organizer| organizer.invite_operators(&operators))?;
        let output = sheet.format_rows("grant", new_rows.into_iter().zip(grants.iter().map(encode_token)));
        Ok(RosterImport {
            output,
            new_count: grants.len(),
            known_count: sheet.rows.len() - grants.len(),
            revoked_names,
            unreduced_names,
            expired_count: 0,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::test_support::create_proptest_config;

    fn parse_names(text: &str) -> Result<Vec<String>, String> {
        let list_names = |sheet| Ok(list_named_rows(&sheet, &[])?.into_iter().map(|(name, _)| name).collect());
        Sheet::parse_text("file", text, "name")
            .and_then(list_names)
            .map_err(|error| error.to_string().replace("file: ", ""))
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
            ("name\nAna\n\u{410}na\n", "line 3: name \"\u{410}na\" looks like \"Ana\""),
            ("name\nSum Yi\nTotal Media\nGrand total:\n", "line 4: the row is the total"),
            ("Ana\nBen\n", "no header row"),
        ] {
            let error = parse_names(text).unwrap_err();
            assert!(error.starts_with(expected), "{error}");
        }
    }

    #[test]
    fn fuzz_sheet_is_written_without_control_characters() {
        let seeds = ["name,mailboxes\nAna,2\n\"Okafor, Ben\",=1\n", "Staff\r\ndesk;Name\r\n1;\u{141}ukasz\r\n;\r\n"];
        qpost_simulation::fuzz_parser(&seeds, 2000, |bytes| {
            let Ok(sheet) = Sheet::parse_text("file", &String::from_utf8_lossy(bytes), "name") else { return false };
            let Ok(rows) = list_named_rows(&sheet, &[]) else { return false };
            rows.iter().for_each(|(name, _)| assert_eq!(normalize_name(name).as_ref(), Ok(name)));
            let output = sheet.format_rows("invitation", rows.into_iter().map(|(_, row)| (row, "token".into())));
            assert!(output.chars().all(|character| !character.is_control() || "\t\n".contains(character)));
            true
        });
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
