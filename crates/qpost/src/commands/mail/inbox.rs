//! `qpost inbox` and `qpost search`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use qpost_client::{
    ANNOUNCEMENTS_ID, ConversationId, Direction, FileStatus, InboxFilter, InboxMessage, Membership, MessageTimer,
    SearchQuery, SearchResult, ShownMessages, Trust,
};
use qpost_daemon::LocalClient;
use serde::Serialize;

use super::erasure::describe_timer;
use super::file::describe_file;
use super::group::list_reading_warnings;
use super::{escape_line, wait_until};
use crate::arguments::parse_seconds;
use crate::commands::passphrase::open_client;
use crate::output::{print_json, print_line, print_remark};

const KEY_CHANGE_WARNING: &str = " (KEY CHANGED: compare fingerprints with `qpost contacts`)";
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
const MAX_INDICES_PER_REQUEST: usize = 10_000;

/// The arguments of `qpost inbox`.
#[derive(Args)]
pub struct InboxArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Print a JSON array, or with --follow one object on each line
    #[arg(long)]
    json: bool,
    /// Show only the senders whose names contain these words
    #[arg(long, value_name = "NAME", default_value = "", hide_default_value = true)]
    from: String,
    /// Show only the latest COUNT of the messages
    #[arg(long, short = 'n', value_name = "COUNT")]
    limit: Option<usize>,
    /// Show only the messages that neither the page nor --mark-read has marked as read
    #[arg(long)]
    unread: bool,
    /// Show the unread messages, and mark them as read
    #[arg(long, conflicts_with_all = ["limit", "follow"])]
    mark_read: bool,
    /// Print each message's index, which `qpost delete --received` takes
    #[arg(long)]
    show_index: bool,
    /// Keep running, and print each new message
    #[arg(long, short, conflicts_with_all = ["wait_count", "timeout"])]
    follow: bool,
    /// Wait until the inbox has at least this many messages
    #[arg(long, value_name = "COUNT")]
    wait_count: Option<usize>,
    /// Fail if waiting takes longer
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

/// The arguments of `qpost search`.
#[derive(Args)]
pub struct SearchArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The words that a message must contain; case and diacritics do not matter
    #[arg(required = true)]
    words: Vec<String>,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

/// A message, with what is now known about its sender's key.
#[derive(Serialize)]
struct InboxEntry {
    #[serde(flatten)]
    message: InboxMessage,
    is_sender_key_changed: bool,
    is_sender_accepted: bool,
}

/// Returns the messages of `filter`, and advances it past them. Deletions leave gaps between indices.
fn read_inbox(client: &LocalClient, senders: &SearchQuery, filter: &mut InboxFilter) -> Result<Vec<InboxEntry>> {
    let messages = client.filter_inbox(filter.clone())?;
    filter.start_index = messages.last().map_or(filter.start_index, |message| message.index + 1);
    create_entries(client, senders, messages)
}

/// Returns the entries of those `messages` that are from `senders`.
fn create_entries(client: &LocalClient, senders: &SearchQuery, messages: Vec<InboxMessage>) -> Result<Vec<InboxEntry>> {
    let names = BTreeMap::from_iter(messages.iter().map(|message| (message.from_id, &message.from)));
    let ids = Vec::from_iter(names.into_iter().filter(|(_, name)| senders.matches_text(name)).map(|(id, _)| id));
    let cards = BTreeMap::from_iter(client.list_contacts(&ids)?.into_iter().map(|card| (card.id, card)));
    let create_entry = |message: InboxMessage| {
        let card = cards.get(&message.from_id)?;
        Some(InboxEntry {
            message: InboxMessage { is_sender_revoked: message.is_sender_revoked || card.is_revoked, ..message },
            is_sender_key_changed: card.trust == Trust::Changed,
            is_sender_accepted: card.is_accepted,
        })
    };
    Ok(messages.into_iter().filter_map(create_entry).collect())
}

/// Prints the messages that have been read, in reading order.
pub fn run_inbox(args: InboxArgs) -> Result<()> {
    let client = open_client(&args.directory);
    let status = client.get_status()?;
    if let Some(warning) = status.describe_flooders() {
        print_remark(format!("Possible flood: {warning}."));
    }
    if let Some(warning) = status.describe_missed_cells() {
        print_remark(format!("Mail may be missing: {warning}."));
    }
    let notices = client.list_notices()?;
    for card in notices.iter().filter(|card| card.withheld_message_count > 0) {
        let name = escape_line(&card.name);
        print_remark(format!("Mail from {name} waits for an earlier message. `qpost contacts --reveal` shows it now."));
    }
    for card in notices.iter().filter(|card| card.has_unreadable_mail) {
        let name = escape_line(&card.name);
        print_remark(format!(
            "Mail from {name} cannot be read until you accept that contact with `qpost contacts --accept`."
        ));
    }
    notices.iter().filter_map(crate::commands::backup::describe_undecryptable_mail).for_each(print_remark);
    for group in client.list_groups()? {
        list_reading_warnings(&group).into_iter().for_each(print_remark);
        if let (Membership::Invited, Some(owner)) = (group.membership, &group.owner) {
            print_remark(format!(
                "{owner:?} invites you to the group {:?}. `qpost group accept` joins it.",
                group.name
            ));
        }
    }
    let senders = SearchQuery::new(&args.from);
    let mut filter = InboxFilter { is_unread: args.unread || args.mark_read, is_peek: true, ..InboxFilter::default() };
    // A wait counts the messages beyond the limit too.
    if args.limit.is_some() && args.wait_count.is_none() {
        (filter.limit, filter.from) = (args.limit, args.from.clone());
    }
    if args.follow {
        return follow_inbox(&client, &senders, InboxFilter { is_follower: true, ..filter }, &args);
    }
    let (expected_count, mut count, mut entries) = (args.wait_count.unwrap_or(0), 0, Vec::new());
    wait_until(&client, args.timeout, || {
        if count < expected_count {
            count += read_inbox(&client, &senders, &mut filter)?.len();
        }
        // Counted messages can have been erased, hidden or marked as read since, so the output is one new listing.
        if count >= expected_count {
            filter.start_index = 0;
            entries = read_inbox(&client, &senders, &mut filter)?;
            count = entries.len();
        }
        Ok((count < expected_count).then(|| format!("the inbox has {count} of {expected_count} messages")))
    })?;
    entries.drain(..entries.len().saturating_sub(args.limit.unwrap_or(usize::MAX)));
    if args.json { print_json(&entries) } else { print_messages(&entries, args.show_index) }?;
    record_shown_entries(&client, &entries, args.mark_read)
}

/// Starts the timers of the disappearing messages among the printed `entries`. With `marks_read`, it marks all as read.
fn record_shown_entries(client: &LocalClient, entries: &[InboxEntry], marks_read: bool) -> Result<()> {
    let messages =
        entries.iter().map(|entry| &entry.message).filter(|message| marks_read || has_unstarted_timer(message.timer));
    record_shown_indices(client, &Vec::from_iter(messages.map(|message| message.index)), marks_read)
}

fn has_unstarted_timer(timer: Option<MessageTimer>) -> bool {
    timer.is_some_and(|timer| timer.expiry_unix_millis.is_none())
}

fn record_shown_indices(client: &LocalClient, indices: &[u64], marks_read: bool) -> Result<()> {
    Ok(indices.chunks(MAX_INDICES_PER_REQUEST).try_for_each(|indices| {
        client.record_shown_messages(ShownMessages { indices: indices.to_vec(), file_indices: Vec::new(), marks_read })
    })?)
}

fn follow_inbox(client: &LocalClient, senders: &SearchQuery, mut filter: InboxFilter, args: &InboxArgs) -> Result<()> {
    if client.get_status()?.network.is_none() {
        print_remark("The client is not running, so no mail arrives until `qpost client run` starts.");
    }
    // Otherwise a limit that selects no message would not advance.
    let last_message =
        client.filter_inbox(InboxFilter { limit: Some(1), is_peek: true, ..InboxFilter::default() })?.pop();
    let end_index = last_message.filter(|_| filter.limit.is_some()).map(|last| last.index + 1);
    loop {
        let entries = read_inbox(client, senders, &mut filter)?;
        let start_index = filter.start_index.max(end_index.unwrap_or(0));
        filter = InboxFilter { start_index, from: String::new(), limit: None, ..filter };
        match args.json {
            true => entries
                .iter()
                .try_for_each(|entry| print_line(qpost_client::escape_json(&serde_json::to_string(entry)?)))?,
            false => print_messages(&entries, args.show_index)?,
        }
        record_shown_entries(client, &entries, false)?;
        std::thread::sleep(FOLLOW_INTERVAL);
    }
}

fn print_messages(entries: &[InboxEntry], shows_index: bool) -> Result<()> {
    let mut output = io::BufWriter::new(io::stdout().lock());
    for entry in entries {
        if shows_index {
            writeln!(output, "Message {}", entry.message.index)?;
        }
        write_message(&mut output, entry)?;
    }
    Ok(output.flush()?)
}

fn write_message(output: &mut impl Write, entry: &InboxEntry) -> io::Result<()> {
    let (message, sender) = (&entry.message, escape_line(&entry.message.from));
    if message.missing_count > 0 {
        writeln!(output, "[unavailable: {} earlier message(s) from {sender}]", message.missing_count)?;
    }
    let warning = match (message.is_sender_revoked, entry.is_sender_key_changed) {
        (true, _) => " (revoked)",
        (false, true) => KEY_CHANGE_WARNING,
        (false, false) if !entry.is_sender_accepted && message.group.is_none() => " (not accepted)",
        (false, false) => "",
    };
    let heading = match &message.group {
        None => format!("From {sender}{warning}"),
        Some(_) if message.group_id == Some(ANNOUNCEMENTS_ID) => format!("Announcement from {sender}{warning}"),
        Some(group) => format!("In group \"{}\" from {sender}{warning}", escape_line(group)),
    };
    let notes = list_notes(message.file.as_ref(), message.timer.as_ref());
    write_text(output, &heading, message.sent_unix_millis, &message.text, notes)
}

fn list_notes(file: Option<&FileStatus>, timer: Option<&MessageTimer>) -> Vec<String> {
    file.map(describe_file).into_iter().chain(timer.map(describe_timer)).collect()
}

/// Indents every line of the text, so that a sender cannot imitate the heading of another message.
fn write_text(
    output: &mut impl Write,
    heading: &str,
    unix_millis: u64,
    text: &str,
    notes: Vec<String>,
) -> io::Result<()> {
    writeln!(output, "{heading}, {}:", format_time(unix_millis))?;
    notes.iter().try_for_each(|note| writeln!(output, "  [{note}]"))?;
    text.lines().try_for_each(|line| writeln!(output, "    {}", escape_line(line)))?;
    writeln!(output)
}

/// A sender can state any `unix_millis`.
pub fn format_time(unix_millis: u64) -> String {
    match i64::try_from(unix_millis).ok().and_then(|millis| Timestamp::from_millisecond(millis).ok()) {
        Some(time) => time.to_zoned(TimeZone::system()).strftime("%F %R %Z").to_string(),
        None => "invalid time".to_owned(),
    }
}

/// Prints the sent and received messages that contain each word, the latest last.
pub fn run_search(args: SearchArgs) -> Result<()> {
    let client = open_client(&args.directory);
    let mut results = client.search_messages(&args.words.join(" "), usize::MAX)?;
    results.reverse();
    let peer_ids = Vec::from_iter(BTreeSet::from_iter(results.iter().map(|result| result.peer_id)));
    let cards = BTreeMap::from_iter(client.list_contacts(&peer_ids)?.into_iter().map(|card| (card.id, card)));
    for result in &mut results {
        if let Direction::Incoming { is_sender_revoked, .. } = &mut result.message.direction {
            *is_sender_revoked |= cards.get(&result.peer_id).is_some_and(|card| card.is_revoked);
        }
    }
    let find_timed_index = |result: &SearchResult| match result.message.direction {
        Direction::Incoming { index, .. } if has_unstarted_timer(result.message.timer) => Some(index),
        _ => None,
    };
    let indices = Vec::from_iter(results.iter().filter_map(find_timed_index));
    if args.json {
        return print_json(&results).and_then(|()| record_shown_indices(&client, &indices, false));
    }
    if results.is_empty() {
        return print_line("No message has these words.");
    }
    let mut output = io::BufWriter::new(io::stdout().lock());
    for result in results {
        let is_key_changed = cards.get(&result.peer_id).is_some_and(|card| card.trust == Trust::Changed)
            || result.message.author.as_ref().is_some_and(|author| author.is_key_changed);
        write_search_result(&mut output, result, is_key_changed)?;
    }
    output.flush()?;
    record_shown_indices(&client, &indices, false)
}

fn write_search_result(output: &mut impl Write, result: SearchResult, is_key_changed: bool) -> io::Result<()> {
    let SearchResult { peer_id, mut name, message, .. } = result;
    if !ConversationId::from_number(peer_id).is_contact() {
        name = format!(
            "{}group {name:?}",
            message.author.map(|author| format!("{} in ", author.name)).unwrap_or_default()
        );
    }
    let (heading, unix_millis) = match message.direction {
        Direction::Incoming { sent_unix_millis, is_sender_revoked: true, .. } => {
            (format!("From {name} (revoked)"), sent_unix_millis)
        }
        Direction::Incoming { sent_unix_millis, .. } if is_key_changed => {
            (format!("From {name}{KEY_CHANGE_WARNING}"), sent_unix_millis)
        }
        Direction::Incoming { sent_unix_millis, .. } => (format!("From {name}"), sent_unix_millis),
        Direction::Outgoing { .. } => (format!("To {name}"), message.unix_millis),
    };
    write_text(
        output,
        &escape_line(&heading),
        unix_millis,
        &message.text,
        list_notes(message.file.as_ref(), message.timer.as_ref()),
    )
}

#[cfg(test)]
mod tests {
    use qpost_protocol::ClientId;

    use super::*;

    #[test]
    fn search_result_warns_of_a_changed_key() {
        for is_key_changed in [false, true] {
            let direction =
                Direction::Incoming { index: 0, missing_count: 0, is_sender_revoked: false, sent_unix_millis: 0 };
            let message = qpost_client::ConversationMessage {
                position: 0,
                unix_millis: 0,
                text: "text".to_owned(),
                direction,
                copies: Vec::new(),
                author: None,
                file: None,
                timer: None,
            };
            let (result, mut output) =
                (SearchResult { peer_id: ClientId(1), name: "ben".to_owned(), match_range: None, message }, Vec::new());
            write_search_result(&mut output, result, is_key_changed).unwrap();
            assert_eq!(String::from_utf8(output).unwrap().starts_with("From ben (KEY CHANGED"), is_key_changed);
        }
    }

    #[test]
    fn message_text_is_inert() {
        let message = InboxMessage {
            index: 0,
            from: "eve\n".to_owned(),
            from_id: ClientId(1),
            text: "\x1b[2J\u{9b}a\rb\u{202e}שלום\nFrom kiona:".to_owned(),
            missing_count: 2,
            is_sender_revoked: false,
            sent_unix_millis: u64::MAX,
            group: None,
            group_id: None,
            file: None,
            timer: None,
        };
        let mut output = Vec::new();
        write_message(&mut output, &InboxEntry { message, is_sender_key_changed: false, is_sender_accepted: true })
            .unwrap();
        let expected = "[unavailable: 2 earlier message(s) from eve\\u{a}]\nFrom eve\\u{a}, invalid time:\n    \
                        \\u{1b}[2J\\u{9b}a\\u{d}b\\u{202e}שלום\n    From kiona:\n\n";
        assert_eq!(String::from_utf8(output).unwrap(), expected);
    }
}
