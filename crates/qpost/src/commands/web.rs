//! `qpost web`.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::Args;

use super::passphrase::open_client;
use crate::output::print_line;

const OPENER: &str = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };

/// The arguments of `qpost web`.
#[derive(Args)]
pub struct WebArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Also open the link in the default browser; other local users can see it in the process list until it is used
    #[arg(long)]
    open: bool,
}

/// Prints a link to the daemon's web page, which works once.
pub fn run_web(args: WebArgs) -> Result<()> {
    let url = open_client(&args.directory).create_page_link()?;
    print_line(&url)?;
    if args.open {
        let status = Command::new(OPENER).arg(&url).stdin(Stdio::null()).status();
        let status = status.with_context(|| format!("cannot run {OPENER}, so paste the link into a browser"))?;
        ensure!(status.success(), "{OPENER} failed with {status}, so paste the link into a browser");
    }
    Ok(())
}
