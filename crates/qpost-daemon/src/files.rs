//! The routes of files, and the methods of [`LocalClient`] that use them.

use std::io;

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::header;
use axum::middleware::from_fn;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
use qpost_client::{
    Client, FileStatus, MessageReference, NewFile, NewMessage, Recipients, check_file_length, sanitize_file_name,
};
use qpost_photo::{MAX_INPUT_BYTES, reduce_photo};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use zeroize::Zeroizing;

#[cfg(not(target_family = "wasm"))]
use crate::LocalClient;
use crate::command::{Command, Output, SendResponse, execute_command};
use crate::error::{DaemonError, Result};

/// It holds the longest photo in Base64, and a caption.
const MAX_FILE_BODY_BYTES: usize = MAX_INPUT_BYTES / 2 * 3;

/// One photo is decoded at a time, because each can take 400 MB.
static DECODER_PERMITS: Semaphore = Semaphore::const_new(1);

/// A file as it is sent.
pub struct PreparedFile {
    /// Its name and content.
    pub file: NewFile,
    /// The width and height of a photo that has been reduced and stripped of its metadata.
    pub reduced_size: Option<(u32, u32)>,
}

/// Reduces `content` if it is a photo, unless `keeps_original`. Fails if it is too large then. Blocks.
pub fn prepare_file(name: &str, content: Zeroizing<Vec<u8>>, keeps_original: bool) -> Result<PreparedFile> {
    let (name, content, reduced_size) = match if keeps_original { None } else { reduce_photo(&content)? } {
        Some(photo) => (photo.adapt_name(name), photo.bytes.into(), Some((photo.width, photo.height))),
        None => (name.to_owned(), content, None),
    };
    check_file_length(content.len())?;
    Ok(PreparedFile { file: NewFile { name: sanitize_file_name(&name), content }, reduced_size })
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FileUpload {
    name: String,
    /// In Base64.
    content: Zeroizing<String>,
    #[serde(default, rename = "original")]
    keeps_original: bool,
}

impl FileUpload {
    async fn prepare_file(self) -> Result<PreparedFile> {
        let decode_and_prepare = move || {
            let content =
                BASE64_STANDARD.decode(&*self.content).map_err(|error| DaemonError::InvalidBase64("content", error))?;
            prepare_file(&self.name, content.into(), self.keeps_original)
        };
        run_with_permit(&DECODER_PERMITS, decode_and_prepare).await?
    }
}

/// Runs `function` on a blocking thread. That holds the permit, because it goes on after its request is abandoned.
async fn run_with_permit<T: Send + 'static>(
    permits: &'static Semaphore,
    function: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let permit = permits.acquire().await.map_err(io::Error::other)?;
    tokio::task::spawn_blocking(move || (function(), drop(permit)).0).await.map_err(io::Error::other)
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SendFileRequest {
    to: String,
    #[serde(default)]
    also_to: Vec<String>,
    #[serde(default)]
    text: String,
    file: FileUpload,
    #[serde(default)]
    allow_longer_lifetime: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConversationFileRequest {
    #[serde(default)]
    also_to: Vec<ClientId>,
    /// Whether `text` and `also_to` must equal the stored draft.
    #[serde(default)]
    is_draft: bool,
    #[serde(default)]
    allow_longer_lifetime: bool,
    #[serde(default)]
    text: String,
    file: FileUpload,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ContentQuery {
    #[serde(default)]
    peek: bool,
}

#[derive(Serialize)]
struct PreviewResponse {
    name: String,
    /// In Base64.
    content: Zeroizing<String>,
    bytes: usize,
    part_count: usize,
    is_reduced: bool,
}

pub fn create_router() -> Router<Client> {
    let add_routes = |router: Router<Client>, (route, create_reference): (&str, fn(u64) -> MessageReference)| {
        let get_status = move |State(client): State<Client>, Path(id)| async move {
            execute_command(&client, Command::GetFileStatus(create_reference(id))).await
        };
        router.route(&format!("/v1/{route}/{{id}}/file"), get(get_status)).route(
            &format!("/v1/{route}/{{id}}/file/content"),
            get(move |State(client), Path(id), Query(query)| send_content(client, create_reference(id), query)),
        )
    };
    let routes: [(_, fn(_) -> _); 2] = [("inbox", MessageReference::Inbox), ("outbox", MessageReference::Outbox)];
    routes.into_iter().fold(Router::new(), add_routes)
}

/// Returns the routes whose body is a whole photo. The caller must check the token before that is received.
pub fn create_upload_router() -> Router<Client> {
    Router::new()
        .route("/v1/files", post(queue_file))
        .route("/v1/files/preview", post(preview_file))
        .route("/v1/conversations/{id}/files", post(queue_conversation_file))
        .route_layer(from_fn(crate::http::receive_body))
        .route_layer(DefaultBodyLimit::max(MAX_FILE_BODY_BYTES))
}

/// The type and the disposition keep a browser from interpreting the content.
async fn send_content(client: Client, reference: MessageReference, query: ContentQuery) -> Result<impl IntoResponse> {
    let command = if query.peek { Command::PeekFileContent(reference) } else { Command::LoadFileContent(reference) };
    let headers = [(header::CONTENT_TYPE, "application/octet-stream"), (header::CONTENT_DISPOSITION, "attachment")];
    Ok((headers, execute_command(&client, command).await?))
}

async fn preview_file(State(client): State<Client>, Json(upload): Json<FileUpload>) -> Result<Json<PreviewResponse>> {
    let PreparedFile { file, reduced_size } = upload.prepare_file().await?;
    let (name, content, bytes) = (file.name.clone(), BASE64_STANDARD.encode(&*file.content).into(), file.content.len());
    let part_count = client.count_file_parts(file).await?;
    Ok(Json(PreviewResponse { name, content, bytes, part_count, is_reduced: reduced_size.is_some() }))
}

async fn queue_upload(client: &Client, message: NewMessage, upload: FileUpload) -> Result<Output> {
    let file = Some(upload.prepare_file().await?.file);
    execute_command(client, Command::QueueNewMessage(NewMessage { file, ..message })).await
}

async fn queue_file(State(client): State<Client>, Json(request): Json<SendFileRequest>) -> Result<Output> {
    let message = NewMessage::from_text(Recipients::Names([vec![request.to], request.also_to].concat()), &request.text);
    queue_upload(&client, NewMessage { allows_longer_lifetime: request.allow_longer_lifetime, ..message }, request.file)
        .await
}

async fn queue_conversation_file(
    State(client): State<Client>,
    Path(peer): Path<ClientId>,
    Json(ConversationFileRequest { also_to, is_draft, allow_longer_lifetime, text, file }): Json<
        ConversationFileRequest,
    >,
) -> Result<Output> {
    let recipients = Recipients::Ids([vec![peer], also_to].concat());
    let message = NewMessage { recipients, text, file: None, is_draft, allows_longer_lifetime: allow_longer_lifetime };
    queue_upload(&client, message, file).await
}

/// Returns the route of the message `reference`.
pub fn format_route(reference: MessageReference) -> String {
    match reference {
        MessageReference::Inbox(index) => format!("inbox/{index}"),
        MessageReference::Outbox(id) => format!("outbox/{id}"),
    }
}

#[cfg(not(target_family = "wasm"))]
impl LocalClient {
    /// See [`Client::queue_file`]. `file` is a result of [`prepare_file`].
    pub fn queue_file(
        &self,
        recipient: &str,
        also_to: &[String],
        caption: &str,
        file: NewFile,
        allow_longer_lifetime: bool,
    ) -> Result<Vec<u64>> {
        let content = BASE64_STANDARD.encode(&*file.content).into();
        let upload = FileUpload { name: file.name.clone(), content, keeps_original: true };
        let request = SendFileRequest {
            to: recipient.into(),
            also_to: also_to.into(),
            text: caption.into(),
            file: upload,
            allow_longer_lifetime,
        };
        let body = Zeroizing::new(serde_json::to_vec(&request).map_err(io::Error::from)?);
        let recipients = Recipients::Names([vec![request.to], request.also_to].concat());
        let message = NewMessage {
            file: Some(file),
            allows_longer_lifetime: allow_longer_lifetime,
            ..NewMessage::from_text(recipients, caption)
        };
        let SendResponse { id, other_ids } = self.call("files", Some(&body), Command::QueueNewMessage(message))?;
        Ok([vec![id], other_ids].concat())
    }

    /// See [`Client::get_file_status`].
    pub fn get_file_status(&self, reference: MessageReference) -> Result<FileStatus> {
        self.call(&format!("{}/file", format_route(reference)), None, Command::GetFileStatus(reference))
    }

    /// See [`Client::peek_file_content`].
    pub fn peek_file_content(&self, reference: MessageReference) -> Result<Zeroizing<Vec<u8>>> {
        let route = format!("{}/file/content?peek=true", format_route(reference));
        Ok(self.run_command(&route, None, Command::PeekFileContent(reference))?.into())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn abandoned_request_holds_its_permit_until_the_decoder_ends() {
        static PERMITS: Semaphore = Semaphore::const_new(1);
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        assert!(run_with_permit(&PERMITS, move || receiver.recv()).now_or_never().is_none());
        assert_eq!(PERMITS.available_permits(), 0, "H469");
        drop(sender);
        drop(PERMITS.acquire().await.unwrap());
    }
}
