//! The methods of [`Client`] that send and load files.

use qpost_messaging::messages::files::{EncryptedFile, MAX_FILE_BYTES};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::error::{ClientError, Result};
use crate::{Client, MessageReference, NewMessage, Recipients, ShownMessages};

/// The file of a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStatus {
    /// The inbox index or the outbox identifier of its message.
    pub id: u64,
    /// Its sender has chosen it. It is one component of a path, and has no control character.
    pub name: String,
    /// The length of its content.
    pub bytes: usize,
    /// Whether this device has all of it.
    pub is_complete: bool,
    /// The number of its parts after compression, each of which fills one cell.
    pub part_count: usize,
    /// The number of those that this device has.
    pub stored_part_count: usize,
    /// Whether it is incomplete and no longer being sent, as after a cancellation or a restore.
    pub is_cancelled: bool,
    /// Whether it is incomplete, and its sender has sent nothing of it for a retention period. It can still resume.
    pub is_stalled: bool,
    /// Whether its parts do not form the file that its caption describes.
    pub is_damaged: bool,
}

impl FileStatus {
    /// Returns whether further parts are expected.
    pub fn is_arriving(&self) -> bool {
        !(self.is_complete || self.is_cancelled || self.is_damaged)
    }

    /// Returns the reason that the file cannot be loaded, if there is one.
    pub fn check_completion(&self) -> Result<()> {
        let Self { name, part_count, stored_part_count, .. } = self.clone();
        match self {
            Self { is_complete: true, .. } => Ok(()),
            Self { is_damaged: true, .. } => Err(ClientError::DamagedFile(name)),
            Self { is_cancelled: true, .. } => Err(ClientError::CancelledFile(name)),
            _ => Err(ClientError::IncompleteFile { name, stored_part_count, part_count }),
        }
    }
}

/// A file to be sent. The client sends its content as it is, with any metadata.
#[derive(Clone)]
pub struct NewFile {
    /// Only its last component is sent, without characters that are unsafe in a path.
    pub name: String,
    /// At most [`MAX_FILE_BYTES`].
    pub content: Zeroizing<Vec<u8>>,
}

impl Client {
    /// Like [`Client::queue_messages`], but with `file`, of which the text is the caption. That may be empty.
    pub async fn queue_file(&self, recipients: Recipients, caption: &str, file: NewFile) -> Result<Vec<u64>> {
        self.queue_new_message(NewMessage { file: Some(file), ..NewMessage::from_text(recipients, caption) }).await
    }

    /// Returns the number of cells that `file` fills.
    pub async fn count_file_parts(&self, file: NewFile) -> Result<usize> {
        self.run_blocking(move |client| Ok(client.encrypt_file(&file)?.manifest.chunk_count.into())).await
    }

    pub(crate) fn encrypt_file(&self, NewFile { name, content }: &NewFile) -> Result<EncryptedFile> {
        let file = EncryptedFile::encrypt_content(name, content, &mut self.environment.entropy.create_rng());
        file.ok_or(ClientError::FileTooLarge(content.len()))
    }

    /// Returns the file of a message.
    pub async fn get_file_status(&self, reference: MessageReference) -> Result<FileStatus> {
        let find_status = move |client: &Client| client.store.read(|records| records.find_file_status(reference));
        self.run_blocking(find_status).await?.ok_or(ClientError::UnknownFile(reference))
    }

    /// Returns the content of the complete file of a message. It is untrusted. A received one counts as shown, which starts its timer.
    pub async fn load_file_content(&self, reference: MessageReference) -> Result<Zeroizing<Vec<u8>>> {
        let content = self.peek_file_content(reference).await?;
        if let MessageReference::Inbox(index) = reference {
            self.record_shown_messages(ShownMessages { file_indices: vec![index], ..ShownMessages::default() }).await?;
        }
        Ok(content)
    }

    /// Like [`Client::load_file_content`], for a caller that reports the file once it has shown or saved it.
    pub async fn peek_file_content(&self, reference: MessageReference) -> Result<Zeroizing<Vec<u8>>> {
        let load_content =
            move |client: &Client| client.store.read(|records| records.load_file_content(reference).map(Some));
        self.run_blocking(load_content).await?.ok_or(ClientError::UnknownFile(reference))
    }
}

/// Refuses a file of `byte_count` bytes if it exceeds the limit.
pub fn check_file_length(byte_count: usize) -> Result<()> {
    if byte_count > MAX_FILE_BYTES { Err(ClientError::FileTooLarge(byte_count)) } else { Ok(()) }
}
