//! The routes of backups, and the methods of [`LocalClient`] that use them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Path, State};
use axum::middleware::from_fn;
use axum::response::{AppendHeaders, IntoResponse};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
use qpost_client::{Client, Passphrase, Recovery, find_backup_key_id};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::Instant;
use zeroize::Zeroizing;

#[cfg(not(target_family = "wasm"))]
use crate::LocalClient;
use crate::command::{Command, Output, execute_command};
use crate::error::{DaemonError, Result};

/// The header of a response with a backup that has a key.
const KEY_ID_HEADER: &str = "backup-key-id";
/// The least time between two checks of a passphrase.
const PASSPHRASE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RECOVERY_BODY_BYTES: usize = 1 << 30;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BackupRequest {
    passphrase: Option<Zeroizing<String>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RecoveryRequest {
    /// The file, in Base64.
    backup: String,
    passphrase: Option<Zeroizing<String>>,
}

/// Limits the rate at which a holder of the token can guess the passphrase.
#[derive(Clone, Default)]
pub struct PassphraseLimiter(Arc<Mutex<Option<Instant>>>);

impl PassphraseLimiter {
    /// Returns the passphrase of `text` once it may be checked.
    pub async fn wait_for_check(&self, text: Option<Zeroizing<String>>) -> Result<Option<Passphrase>> {
        let Some(text) = text else { return Ok(None) };
        let mut last_check = self.0.lock().await;
        if let Some(instant) = *last_check {
            tokio::time::sleep_until(instant + PASSPHRASE_INTERVAL).await;
        }
        *last_check = Some(Instant::now());
        Ok(Some(Passphrase::new(&text)?))
    }
}

pub fn create_router() -> Router<Client> {
    let run_for_id = |create_command: fn(u32) -> Command| {
        post(
            move |State(client): State<Client>, Path(id)| async move { execute_command(&client, create_command(id)).await },
        )
    };
    Router::new()
        .route("/v1/backup", get(|State(client)| send_backup(client, None)).post(create_backup))
        .route("/v1/backups/snapshot", get(create_snapshot))
        .route("/v1/backups/forget", post(forget_backups))
        .route("/v1/backups/erase-secret", post(erase_backup_secret))
        .route("/v1/backups/{id}/confirm", run_for_id(Command::ConfirmBackup))
        .route("/v1/backups/{id}/withdraw", run_for_id(Command::WithdrawBackup))
        .route("/v1/contacts/{id}/dismiss", run_for_id(|id| Command::DismissUndecryptableMail(ClientId(id))))
}

/// Returns the route whose body is a whole backup. The caller must check the token before that is received.
pub fn create_recovery_router() -> Router<Client> {
    Router::new()
        .route("/v1/recover", post(recover_mail))
        .route_layer(from_fn(crate::http::receive_body))
        .route_layer(DefaultBodyLimit::max(MAX_RECOVERY_BODY_BYTES))
}

async fn send_backup(client: Client, passphrase: Option<Passphrase>) -> Result<impl IntoResponse> {
    let bytes = client.create_backup_with_passphrase(passphrase).await?;
    Ok((AppendHeaders(find_backup_key_id(&bytes)?.map(|id| (KEY_ID_HEADER, id))), bytes))
}

async fn create_backup(
    State(client): State<Client>,
    Extension(limiter): Extension<PassphraseLimiter>,
    Json(request): Json<BackupRequest>,
) -> Result<impl IntoResponse> {
    send_backup(client, limiter.wait_for_check(request.passphrase).await?).await
}

async fn create_snapshot(State(client): State<Client>) -> Result<Output> {
    execute_command(&client, Command::CreateSnapshot).await
}

async fn forget_backups(State(client): State<Client>) -> Result<Output> {
    execute_command(&client, Command::ForgetBackups).await
}

async fn erase_backup_secret(State(client): State<Client>) -> Result<Output> {
    execute_command(&client, Command::EraseBackupSecret).await
}

async fn recover_mail(
    State(client): State<Client>,
    Extension(limiter): Extension<PassphraseLimiter>,
    Json(request): Json<RecoveryRequest>,
) -> Result<Output> {
    let backup = BASE64_STANDARD.decode(request.backup).map_err(|error| DaemonError::InvalidBase64("backup", error))?;
    let passphrase = limiter.wait_for_check(request.passphrase).await?;
    execute_command(&client, Command::RecoverMail { backup, passphrase }).await
}

fn copy_text(passphrase: Option<&Passphrase>) -> Option<Zeroizing<String>> {
    passphrase.map(|passphrase| passphrase.expose_text().to_owned().into())
}

pub fn encode_body(request: &impl Serialize) -> io::Result<Zeroizing<Vec<u8>>> {
    Ok(serde_json::to_vec(request)?.into())
}

#[cfg(not(target_family = "wasm"))]
impl LocalClient {
    /// See [`Client::create_backup`].
    pub fn create_backup(&self) -> Result<Vec<u8>> {
        self.create_backup_with_passphrase(None)
    }

    /// See [`Client::create_backup_with_passphrase`].
    pub fn create_backup_with_passphrase(&self, passphrase: Option<Passphrase>) -> Result<Vec<u8>> {
        let body = encode_body(&BackupRequest { passphrase: copy_text(passphrase.as_ref()) })?;
        self.run_command("backup", passphrase.is_some().then_some(&body), Command::CreateBackup(passphrase))
    }

    /// See [`Client::create_snapshot`].
    pub fn create_snapshot(&self) -> Result<Vec<u8>> {
        self.run_command("backups/snapshot", None, Command::CreateSnapshot)
    }

    /// See [`Client::confirm_backup`].
    pub fn confirm_backup(&self, id: u32) -> Result<()> {
        self.call(&format!("backups/{id}/confirm"), Some(&[]), Command::ConfirmBackup(id))
    }

    /// See [`Client::withdraw_backup`].
    pub fn withdraw_backup(&self, id: u32) -> Result<()> {
        self.call(&format!("backups/{id}/withdraw"), Some(&[]), Command::WithdrawBackup(id))
    }

    /// See [`Client::forget_backups`].
    pub fn forget_backups(&self) -> Result<()> {
        self.call("backups/forget", Some(&[]), Command::ForgetBackups)
    }

    /// See [`Client::erase_backup_secret`].
    pub fn erase_backup_secret(&self) -> Result<()> {
        self.call("backups/erase-secret", Some(&[]), Command::EraseBackupSecret)
    }

    /// See [`Client::recover_mail`].
    pub fn recover_mail(&self, backup: Vec<u8>, passphrase: Option<Passphrase>) -> Result<Recovery> {
        let request =
            RecoveryRequest { backup: BASE64_STANDARD.encode(&backup), passphrase: copy_text(passphrase.as_ref()) };
        self.call("recover", Some(&encode_body(&request)?), Command::RecoverMail { backup, passphrase })
    }

    /// See [`Client::dismiss_undecryptable_mail`].
    pub fn dismiss_undecryptable_mail(&self, id: ClientId) -> Result<()> {
        self.call(&format!("contacts/{}/dismiss", id.0), Some(&[]), Command::DismissUndecryptableMail(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_passphrases_are_checked_one_per_interval() {
        let (limiter, start) = (PassphraseLimiter::default(), Instant::now());
        futures::future::join_all((0..10).map(|_| limiter.wait_for_check(Some("guess".to_owned().into())))).await;
        assert_eq!(start.elapsed(), 9 * PASSPHRASE_INTERVAL);
    }
}
