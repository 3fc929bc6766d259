//! `qpost open` and `qpost web`.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::Args;
use qpost_admin::{check_invitation_expiry, decode_token};
use qpost_daemon::run_with_setup_page;

use super::passphrase::open_client;
use crate::logging::{LogFormat, init_logging};
use crate::output::{print_line, print_remark};

/// The program that opens a file, and its first arguments.
const OPENER: (&str, &[&str]) = cfg_select! {
    windows => ("rundll32", &["url.dll,FileProtocolHandler"]),
    target_os = "macos" => ("open", &[]),
    _ => ("xdg-open", &[]),
};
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

/// The arguments of `qpost open`.
#[derive(Args)]
pub struct OpenArgs {
    /// The client's directory [default: qpost/client in the user's local data directory]
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: Option<PathBuf>,
    /// Only print the link
    #[arg(long)]
    no_browser: bool,
}

/// Prints a link to the daemon's web page, which works once.
pub fn run_web(args: WebArgs) -> Result<()> {
    show_link(&args.directory, &open_client(&args.directory).create_page_link()?, args.open)
}

/// Opens the page of the running client, or else one that starts it in this process.
pub fn run_open(OpenArgs { directory, no_browser }: OpenArgs) -> Result<()> {
    let directory = directory.or_else(|| Some(dirs::data_local_dir()?.join("qpost").join("client")));
    let directory = &directory.context("this user has no data directory, so pass --dir")?;
    if let Ok(url) = open_client(directory).create_page_link() {
        return show_link(directory, &url, !no_browser);
    }
    print_remark(format!("qpost runs until you close this window. Its directory is {}.", directory.display()));
    let open_link = |url: &str| {
        let (directory, url) = (directory.clone(), url.to_owned());
        // The opener can run as long as the browser.
        std::thread::spawn(move || {
            show_link(&directory, &url, !no_browser).map_err(|error| print_remark(format!("{error:#}")))
        });
    };
    let parse_invitation = |text: &str| {
        let invitation =
            decode_token(text).and_then(|invitation| check_invitation_expiry(&invitation).map(|()| invitation));
        invitation.map_err(|error| error.to_string())
    };
    let _log_guard = init_logging(LogFormat::Text);
    super::run_future(async {
        Ok(run_with_setup_page(directory, parse_invitation, open_link, super::listen_for_graceful_stop()?).await?)
    })
}

/// Prints `url`, and passes it to the default browser if `uses_browser`.
fn show_link(directory: &Path, url: &str, uses_browser: bool) -> Result<()> {
    print_line(url)?;
    if uses_browser {
        let page = format!(r#"<!doctype html><title>qpost</title><meta http-equiv="refresh" content="0;url={url}">"#);
        qpost_runtime::open_directory_environment(directory)?
            .disk
            .replace_file(REDIRECT_FILE, page.as_bytes())
            .context("cannot pass the link to a browser, so paste it")?;
        let (path, (opener, arguments)) = (std::path::absolute(directory.join(REDIRECT_FILE))?, OPENER);
        let status = Command::new(opener).args(arguments).arg(path).stdin(Stdio::null()).status();
        let status = status.with_context(|| format!("cannot run {opener}, so paste the link into a browser"))?;
        ensure!(status.success(), "{opener} failed with {status}, so paste the link into a browser");
    }
    Ok(())
}
