#![doc = include_str!("../README.md")]

#[cfg(unix)]
mod account;
mod arguments;
mod commands;
mod logging;
mod output;
mod text_input;

use std::alloc::System;
use std::io;
use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches};
use zeroizing_alloc::ZeroAlloc;

#[cfg(fast_simulation)]
compile_error!("`--cfg fast_simulation` caches private keys, so it is only for qpost-lab");

/// Wipes all freed heap memory. That covers shares, and the copies of keys that libraries make and do not wipe.
#[global_allocator]
static ALLOCATOR: ZeroAlloc<System> = ZeroAlloc(System);

const USAGE_EXIT_CODE: u8 = 2;

fn main() -> ExitCode {
    let mut command = commands::Cli::command();
    let matches = command.try_get_matches_from_mut(std::env::args_os());
    let (cli, matches) = match matches.and_then(|matches| Ok((commands::Cli::from_arg_matches(&matches)?, matches))) {
        Ok(parsed) => parsed,
        Err(error) if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand => {
            error.exit()
        }
        Err(error) => {
            let message = error.to_string();
            let cause = message.lines().take_while(|line| !line.starts_with("Usage:") && !line.starts_with("For more"));
            output::print_remark(format!("{} (see --help)", join_lines(cause)));
            return ExitCode::from(USAGE_EXIT_CODE);
        }
    };
    let result = match &matches {
        #[cfg(unix)]
        matches if let Some(directory) = account::find_directory(&command, matches) => {
            account::run_as_owner(directory, cli)
        }
        _ => commands::run_command(cli),
    };
    let Err(error) = result else { return ExitCode::SUCCESS };
    // A reader such as `head` closes the pipe on purpose.
    if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        output::print_remark(format!("error: {}", join_lines(format_error(&error).lines())));
    }
    ExitCode::FAILURE
}

/// Joins the messages of an error's chain, and omits a source that its parent already displays.
fn format_error(error: &anyhow::Error) -> String {
    let messages = error.chain().map(ToString::to_string);
    messages
        .reduce(|text, source| if text.contains(&source) { text } else { format!("{text}: {source}") })
        .unwrap_or_default()
}

fn join_lines<'a>(lines: impl Iterator<Item = &'a str>) -> String {
    lines.map(str::trim).filter(|line| !line.is_empty()).collect::<Vec<_>>().join(" ")
}
