//! The account as which a command runs. Files that root created in another account's directory would lock that account out.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{ArgMatches, Command};
use nix::unistd::{Gid, Uid, User, setgid, setuid};
use qpost_admin::{ORGANIZER_KEY_FILE, load_token_text};
use qpost_client::IDENTITY_FILE;
use qpost_protocol::codec::TOKEN_PREFIX;

use crate::commands::{Cli, run_command};

/// Returns the value of `--dir` of the subcommand that `matches` selects.
pub fn find_directory<'a>(command: &Command, matches: &'a ArgMatches) -> Option<&'a PathBuf> {
    match matches.subcommand() {
        Some((name, matches)) => find_directory(command.find_subcommand(name)?, matches),
        None => {
            let argument = command.get_arguments().find(|argument| argument.get_long() == Some("dir"))?;
            matches.get_one(argument.get_id().as_str())
        }
    }
}

/// Replaces `argument` by the content of the file that it names, if that has a token. The path must have no symbolic link, and only
/// root or the user of `sudo` may be able to change it, since another account could redirect it to another secret of root.
fn inline_token_file(argument: &mut String) {
    const STICKY_BIT: u32 = 0o1000;
    const SHARED_WRITE_BITS: u32 = 0o022;
    let sudo_user_id = std::env::var("SUDO_UID").ok().and_then(|text| text.parse().ok());
    let is_protected = |path: &Path| {
        path.symlink_metadata().is_ok_and(|metadata| {
            !metadata.is_symlink()
                && (metadata.uid() == 0 || Some(metadata.uid()) == sudo_user_id)
                && (metadata.mode() & SHARED_WRITE_BITS == 0 || metadata.mode() & STICKY_BIT != 0)
        })
    };
    let is_trusted =
        std::path::absolute(&argument).is_ok_and(|path| path.is_file() && path.ancestors().all(is_protected));
    let text = is_trusted.then(|| load_token_text(argument).ok()).flatten();
    if let Some(text) = text.filter(|text| text.contains(TOKEN_PREFIX)) {
        *argument = text;
    }
}

/// Runs the command of `cli`. A process of root first becomes the owner of the key in `directory`, or else of `directory`.
pub fn run_as_owner(directory: &Path, mut cli: Cli) -> Result<()> {
    let metadata =
        [IDENTITY_FILE, ORGANIZER_KEY_FILE, "."].iter().find_map(|name| directory.join(name).metadata().ok());
    let Some(metadata) = metadata.filter(|metadata| Uid::effective().is_root() && metadata.uid() != 0) else {
        return run_command(cli);
    };
    // A token is secret, so only root may be able to read its file.
    cli.find_token_argument().into_iter().for_each(inline_token_file);
    let user_id = Uid::from_raw(metadata.uid());
    let user = User::from_uid(user_id).ok().flatten();
    let group_id = user.as_ref().map_or(Gid::from_raw(metadata.gid()), |user| user.gid);
    let name = user.map_or(user_id.to_string(), |user| user.name);
    // A user namespace can forbid this call. Supplementary groups do not affect the owner of new files.
    #[cfg(target_os = "linux")]
    let _ = nix::unistd::setgroups(&[]);
    let result = setgid(group_id).and_then(|()| setuid(user_id)).context("cannot change the process's user");
    result.and_then(|()| run_command(cli)).with_context(|| format!("as user {name}, who owns {}", directory.display()))
}
