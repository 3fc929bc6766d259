//! `qpost web`.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::Args;
use qpost_runtime::Environment;

use super::passphrase::open_client;
use crate::output::print_line;

const OPENER: &str = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };
/// A private file that redirects to the link, which other users could read in the arguments of a process.
const REDIRECT_FILE: &str = "login.html";

/// The arguments of `qpost web`.
#[derive(Args)]
pub struct WebArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Also open the link in the default browser
    #[arg(long)]
    open: bool,
}

/// Prints a link to the daemon's web page, which works once.
pub fn run_web(args: WebArgs) -> Result<()> {
    let url = open_client(&args.directory).create_page_link()?;
    print_line(&url)?;
    if args.open {
        let page = format!(r#"<!doctype html><title>qpost</title><meta http-equiv="refresh" content="0;url={url}">"#);
        Environment::from_directory(&args.directory)?
            .disk
            .replace_file(REDIRECT_FILE, page.as_bytes())
            .context("cannot pass the link to a browser, so paste it")?;
        let path = std::path::absolute(args.directory.join(REDIRECT_FILE))?;
        let status = Command::new(OPENER).arg(path).stdin(Stdio::null()).status();
        let status = status.with_context(|| format!("cannot run {OPENER}, so paste the link into a browser"))?;
        ensure!(status.success(), "{OPENER} failed with {status}, so paste the link into a browser");
    }
    Ok(())
}
