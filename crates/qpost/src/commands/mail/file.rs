//! `qpost file`, and the file of `qpost send`.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args, Subcommand};
use indicatif::DecimalBytes;
use qpost_client::{ClientError, FileStatus, MessageReference, NewFile, ShownMessages};
use qpost_daemon::{DaemonError, LocalClient, MAX_PHOTO_BYTES, PreparedFile, prepare_file};
use zeroize::Zeroizing;

use super::{escape_line, wait_until};
use crate::arguments::parse_seconds;
use crate::commands::passphrase::open_client;
use crate::output::{print_line, print_remark, start_spinner};

/// The subcommands of `qpost file`.
#[derive(Subcommand)]
pub enum FileCommand {
    /// Wait until a file is complete, and write it
    Save(SaveArgs),
}

/// The arguments of `qpost file save`.
#[derive(Args)]
pub struct SaveArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The file's id, which `qpost inbox` prints
    id: u64,
    /// The path to write; a directory, in which the file gets its own name and replaces nothing; or - for standard output
    output: PathBuf,
    /// Save the file of a sent message, whose id `qpost outbox` prints
    #[arg(long)]
    sent: bool,
    /// Fail if waiting takes longer
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

/// Reads the file at `path`, and reduces it if it is a photo, unless `keeps_original`.
pub(super) fn read_new_file(path: &Path, keeps_original: bool) -> Result<(NewFile, String)> {
    let (mut content, context) = (Zeroizing::new(Vec::new()), || format!("cannot send {}", path.display()));
    File::open(path)
        .and_then(|file| file.take(MAX_PHOTO_BYTES as u64 + 1).read_to_end(&mut content))
        .with_context(context)?;
    ensure!(
        content.len() <= MAX_PHOTO_BYTES,
        "{}: it exceeds 64 MiB; the limit is 512 KiB, except for a photo",
        context()
    );
    let (name, original_bytes) = (path.file_name().unwrap_or_default().to_string_lossy(), content.len());
    let PreparedFile { file, reduced_size } = prepare_file(&name, content, keeps_original)
        .map_err(|error| match error {
            DaemonError::Photo(error) => anyhow!("{error}, or add --original to send up to 512 KiB as it is"),
            error => error.into(),
        })
        .with_context(context)?;
    let [size, original_size] = [file.content.len(), original_bytes].map(|count| DecimalBytes(count as u64));
    let remark = match reduced_size {
        Some((width, height)) => {
            format!(
                "Reduced the photo from {original_size} to {size} and {width} x {height} pixels, without its metadata."
            )
        }
        None => format!("The file has {size}, and is sent as it is, with any metadata in it."),
    };
    Ok((file, remark))
}

/// Returns one line with the name, the size and the progress of `file`.
pub(super) fn describe_file(file: &FileStatus) -> String {
    let progress = match file {
        FileStatus { is_complete: true, .. } => String::new(),
        FileStatus { is_damaged: true, .. } => ", DAMAGED".to_owned(),
        FileStatus { is_cancelled: true, .. } => ", incomplete and no longer being sent".to_owned(),
        FileStatus { is_stalled: true, .. } => {
            format!(", stalled at {} of {} parts; ask its sender", file.stored_part_count, file.part_count)
        }
        _ => format!(", {} of {} parts have arrived", file.stored_part_count, file.part_count),
    };
    format!("file {}: \"{}\", {}{progress}", file.id, escape_line(&file.name), DecimalBytes(file.bytes as u64))
}

/// Runs a subcommand of `qpost file`.
pub fn run_file(FileCommand::Save(args): FileCommand) -> Result<()> {
    let client = open_client(&args.directory);
    let reference = if args.sent { MessageReference::Outbox(args.id) } else { MessageReference::Inbox(args.id) };
    let name = client.get_file_status(reference)?.name;
    // A wrong path must fail before a long wait.
    let output = Output::open(&args.output, &name)?;
    wait_for_file(&client, reference, args.timeout)?;
    let path = output.write_content(&client.peek_file_content(reference)?)?;
    if !args.sent {
        client.record_shown_messages(ShownMessages { file_indices: vec![args.id], ..ShownMessages::default() })?;
    }
    path.map_or(Ok(()), |path| print_line(escape_line(&path.display().to_string())))
}

fn wait_for_file(client: &LocalClient, reference: MessageReference, timeout: Option<Duration>) -> Result<()> {
    let spinner = start_spinner("");
    wait_until(client, timeout, || match client.get_file_status(reference)?.check_completion() {
        Err(error @ ClientError::IncompleteFile { .. }) => {
            let status = client.get_status()?;
            ensure!(!status.is_revoked, "this device is revoked, so it receives nothing more: {error}");
            let hint = if status.network.is_none() { "; `qpost client run` fetches the others" } else { "" };
            spinner.set_message(escape_line(&format!("{error}{hint}")));
            Ok(Some(error.to_string()))
        }
        result => Ok(result.map(|()| None)?),
    })
}

/// Where a file is saved.
enum Output {
    Stdout,
    /// A pipe or a device, which cannot be replaced.
    Stream(PathBuf),
    /// A file appears at `path` only once it is complete, and only its owner can read it.
    File {
        path: PathBuf,
        may_replace: bool,
    },
}

impl Output {
    fn open(path: &Path, name: &str) -> Result<Self> {
        if path == "-" {
            ensure!(
                !io::stdout().is_terminal(),
                "a received file is not written to a terminal; redirect standard output"
            );
            return Ok(Self::Stdout);
        }
        let (path, may_replace) = match path.metadata() {
            Ok(metadata) if metadata.is_dir() => (path.join(name), false),
            Ok(metadata) if !metadata.is_file() => return Ok(Self::Stream(path.to_owned())),
            Ok(_) => (path.canonicalize()?, true),
            Err(_) => (path.to_owned(), true),
        };
        if !may_replace && path.symlink_metadata().is_ok() {
            bail!(
                "{} exists, and a name that a sender has chosen replaces nothing; name the output file",
                path.display()
            );
        }
        create_temporary_file(&path)?;
        Ok(Self::File { path, may_replace })
    }

    /// Returns the path of a new file.
    fn write_content(self, content: &[u8]) -> Result<Option<PathBuf>> {
        let (path, may_replace) = match self {
            Self::Stdout => {
                return Ok(io::stdout().write_all(content).and_then(|()| io::stdout().flush()).map(|()| None)?);
            }
            Self::Stream(path) => {
                return std::fs::write(&path, content).map(|()| None).with_context(|| describe_failure(&path));
            }
            Self::File { path, may_replace } => (path, may_replace),
        };
        let mut file = create_temporary_file(&path)?;
        file.write_all(content).and_then(|()| file.as_file().sync_all()).with_context(|| describe_failure(&path))?;
        let result = if may_replace { file.persist(&path) } else { file.persist_noclobber(&path) };
        result.map_err(|error| error.error).with_context(|| describe_failure(&path))?;
        if io::stderr().is_terminal() {
            print_remark("The saved file is not encrypted, and no deletion, lock or wipe of qpost affects it.");
        }
        Ok(Some(path))
    }
}

fn describe_failure(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// Its name is not hidden, because a kill leaves it with a part of the decrypted content.
fn create_temporary_file(path: &Path) -> Result<tempfile::NamedTempFile> {
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    tempfile::NamedTempFile::with_prefix_in("qpost-incomplete-", directory).with_context(|| describe_failure(path))
}
