//! The files of the web page, which are built into the binary and hold no secret.

use axum::Router;
use axum::http::header;
use axum::routing::get;

macro_rules! include_asset {
    ($name:literal, $media_type:expr) => {
        (concat!("/", $name), $media_type, include_str!(concat!("../web/assets/", $name)))
    };
}

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, media type and content of each file.
pub const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../web/assets/index.html")),
    include_asset!("style.css", "text/css; charset=utf-8"),
    include_asset!("icon.svg", "image/svg+xml"),
    include_asset!("api.js", JAVASCRIPT),
    include_asset!("attachment.js", JAVASCRIPT),
    include_asset!("backups.js", JAVASCRIPT),
    include_asset!("cancellation.js", JAVASCRIPT),
    include_asset!("composer.js", JAVASCRIPT),
    include_asset!("contact.js", JAVASCRIPT),
    include_asset!("device.js", JAVASCRIPT),
    include_asset!("dom.js", JAVASCRIPT),
    include_asset!("drafts.js", JAVASCRIPT),
    include_asset!("erasure.js", JAVASCRIPT),
    include_asset!("files.js", JAVASCRIPT),
    include_asset!("floods.js", JAVASCRIPT),
    include_asset!("forwarding.js", JAVASCRIPT),
    include_asset!("groups.js", JAVASCRIPT),
    include_asset!("list.js", JAVASCRIPT),
    include_asset!("mailboxes.js", JAVASCRIPT),
    include_asset!("main.js", JAVASCRIPT),
    include_asset!("message.js", JAVASCRIPT),
    include_asset!("presence.js", JAVASCRIPT),
    include_asset!("recipients.js", JAVASCRIPT),
    include_asset!("session.js", JAVASCRIPT),
    include_asset!("setup.html", "text/html; charset=utf-8"),
    include_asset!("setup.js", JAVASCRIPT),
    include_asset!("status.js", JAVASCRIPT),
    include_asset!("thread.js", JAVASCRIPT),
    include_asset!("timers.js", JAVASCRIPT),
    include_asset!("transport.js", JAVASCRIPT),
];

pub fn create_router() -> Router {
    ASSETS.iter().fold(Router::new(), |router, &(path, media_type, content)| {
        router.route(path, get(move || async move { ([(header::CONTENT_TYPE, media_type)], content) }))
    })
}
