//! The client for browsers on a local network: its bridge, its invitation, and a server of its files.

use std::ffi::OsString;
use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, Uri};
use axum::response::IntoResponse;
use qpost_daemon::serve_connections;
use serde::{Deserialize, Serialize};

use super::process::Daemon;
use super::{Localnet, Node, StopMode, find_free_ports};
use crate::error::{AdminError, IoContext};
use crate::files::{OutputFile, lock_directory, open_environment, read_optional_file};
use crate::organizer::Organizer;
use crate::token::encode_token;

const SETTINGS_FILE: &str = "page.json";
const URL_FILE: &str = "page-url.txt";
const INVITATION_FILE: &str = "page-invitation.txt";
const CREDENTIAL_FILE: &str = "credential";
const MODULE_FILE: &str = "qpost.wasm";
const CLIENT_NAME: &str = "browser";
const TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

/// The policy of the daemon's page, with the module, its workers and the frame. The bridge's URL is appended.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; \
    img-src 'self' blob:; frame-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'self'; \
    require-trusted-types-for 'script'; trusted-types workers; connect-src 'self'";
/// A page has shared memory only with the first two.
const RESPONSE_HEADERS: [(&str, &str); 6] = [
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-embedder-policy", "require-corp"),
    ("cross-origin-resource-policy", "same-origin"),
    ("cache-control", "no-cache"),
    ("referrer-policy", "no-referrer"),
    ("x-content-type-options", "nosniff"),
];

/// The ports stay the same, because a browser's storage belongs to the page's origin.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct PageSettings {
    directory: PathBuf,
    page_port: u16,
    bridge_port: u16,
}

impl PageSettings {
    pub fn read_file(root: &Path) -> Result<Option<Self>, AdminError> {
        let path = root.join(SETTINGS_FILE);
        let settings = read_optional_file(&path)?.map(|text| serde_json::from_str(&text)).transpose();
        settings.map_err(|cause| AdminError::InvalidState(format!("cannot read {}: {cause}", path.display())))
    }

    fn format_url(&self) -> String {
        format!("http://127.0.0.1:{}/", self.page_port)
    }

    /// Returns the port on which `node` listens once it has started, if it is the bridge or the page's server.
    pub fn find_port(&self, node: Node) -> Option<u16> {
        match node {
            Node::Bridge => Some(self.bridge_port),
            Node::Page => Some(self.page_port),
            Node::Server(_) | Node::Client(_) => None,
        }
    }

    async fn answer_request(self, uri: Uri) -> impl IntoResponse {
        let bridge_url = format!("ws://127.0.0.1:{}/", self.bridge_port);
        let name = Some(uri.path().trim_start_matches('/')).filter(|name| !name.is_empty()).unwrap_or("index.html");
        let (stem, extension) = name.split_once('.').unwrap_or_default();
        let media_type = match extension {
            // No other name reaches the file system, so none leaves the directory.
            _ if !stem.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-') => None,
            "html" => Some("text/html; charset=utf-8"),
            "css" => Some("text/css; charset=utf-8"),
            "js" => Some("text/javascript; charset=utf-8"),
            "json" => Some("application/json"),
            "svg" => Some("image/svg+xml"),
            "wasm" => Some("application/wasm"),
            _ => None,
        };
        let media_type = media_type.ok_or(StatusCode::NOT_FOUND)?;
        let content = match name {
            "bridges.json" => serde_json::json!([bridge_url]).to_string().into_bytes(),
            _ => fs::read(self.directory.join(name)).or(Err(StatusCode::NOT_FOUND))?,
        };
        let policy = format!("{CONTENT_SECURITY_POLICY} {bridge_url}");
        let headers = [("content-type", media_type.to_owned()), ("content-security-policy", policy)];
        Ok::<_, StatusCode>((RESPONSE_HEADERS, headers, content))
    }
}

/// Refuses a `directory` without the output of `crates/qpost-browser/build`, and returns its canonical path.
pub fn check_page_directory(directory: &Path) -> Result<PathBuf, AdminError> {
    if !directory.join(MODULE_FILE).is_file() {
        let directory = directory.display();
        return Err(AdminError::InvalidInput(format!(
            "{directory} has no {MODULE_FILE}: run `crates/qpost-browser/build {directory}`"
        )));
    }
    directory.canonicalize().with_path("open", directory)
}

impl Localnet {
    /// Makes this and every later start run a bridge, and serve the files in `directory`. The first call invites a client.
    pub fn add_page(&mut self, directory: &Path) -> Result<(), AdminError> {
        let (directory, _lock) = (check_page_directory(directory)?, lock_directory(&self.root)?);
        let write_file =
            |path: PathBuf, line: &str| OutputFile::create_replacement(&path)?.commit_content(&format!("{line}\n"));
        let settings = match self.page.clone() {
            Some(settings) if settings.directory == directory => return Ok(()),
            Some(settings) => {
                self.stop_nodes(&[Node::Page], StopMode::Immediate)?;
                PageSettings { directory, ..settings }
            }
            None => {
                for Daemon { directory, .. } in [Node::Bridge, Node::Page].map(|node| self.get_daemon(node)) {
                    fs::create_dir_all(&directory).with_path("create", &directory)?;
                }
                let mut organizer = Organizer::open(&open_environment(&self.layout.get_organizer_directory())?)?;
                let credential = encode_token(&organizer.authorize_monitor(TOKEN_LIFETIME));
                write_file(self.get_daemon(Node::Bridge).directory.join(CREDENTIAL_FILE), &credential)?;
                if !self.root.join(INVITATION_FILE).exists() {
                    let invitations = organizer.invite_clients(&[CLIENT_NAME.to_owned()], TOKEN_LIFETIME)?;
                    write_file(self.root.join(INVITATION_FILE), &encode_token(&invitations[0]))?;
                }
                let page_port = find_free_ports(2)?;
                PageSettings { directory, page_port, bridge_port: page_port + 1 }
            }
        };
        write_file(self.root.join(URL_FILE), &settings.format_url())?;
        let text =
            serde_json::to_string_pretty(&settings).map_err(|cause| AdminError::InvalidInput(cause.to_string()))?;
        write_file(self.root.join(SETTINGS_FILE), &text)?;
        self.page = Some(settings);
        Ok(())
    }

    /// Returns the URL of the page, and the path of its invitation.
    pub fn find_page(&self) -> Option<(String, PathBuf)> {
        self.page.as_ref().map(|settings| (settings.format_url(), self.root.join(INVITATION_FILE)))
    }

    /// Returns the bridge, which a network has only with a page.
    pub fn find_bridge(&self) -> Result<Node, AdminError> {
        self.get_page_settings().map(|_| Node::Bridge)
    }

    fn get_page_settings(&self) -> Result<PageSettings, AdminError> {
        let create_error =
            || AdminError::InvalidState("this network has no page: run `qpost localnet up` with --page".into());
        self.page.clone().ok_or_else(create_error)
    }

    /// Serves the page's files on loopback. It returns only after an error.
    pub async fn serve_page(&self) -> Result<(), AdminError> {
        let settings = self.get_page_settings()?;
        let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, settings.page_port)).await;
        let listener = listener.with_operation(format!("listen on 127.0.0.1:{}", settings.page_port))?;
        let router = Router::new().fallback(move |uri| settings.clone().answer_request(uri));
        serve_connections(listener, router, std::future::pending::<()>()).await;
        Ok(())
    }

    pub(super) fn get_bridge_daemon(&self) -> Daemon {
        let (directory, port) = (self.root.join("bridge"), self.page.as_ref().map_or(0, |page| page.bridge_port));
        let options = ["--allow-private-addresses", "--listen", &format!("127.0.0.1:{port}")].map(OsString::from);
        let arguments = [&["bridge".into(), directory.join(CREDENTIAL_FILE).into()][..], &options].concat();
        Daemon { label: "the bridge".into(), directory, arguments }
    }

    pub(super) fn get_page_daemon(&self) -> Daemon {
        let arguments = vec!["localnet".into(), "serve-page".into(), "--dir".into(), self.root.clone().into()];
        Daemon { label: "the page's server".into(), directory: self.root.join("page-server"), arguments }
    }
}
