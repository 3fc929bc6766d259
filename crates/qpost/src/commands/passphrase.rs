//! The sources of a client's passphrase: the environment, a file, or a prompt on the terminal.

use std::io::{self, IsTerminal};
use std::path::Path;
use std::{env, fs};

use clap::Args;
use qpost_client::{KeystoreError, Passphrase};
use qpost_daemon::{LocalClient, protect_memory};
use zeroize::Zeroizing;

/// Holds the passphrase. With the suffix `_FILE`, it names a file whose first line does.
const PASSPHRASE_VARIABLE: &str = "QPOST_PASSPHRASE";
/// The same for the replacement of a passphrase.
pub const NEW_PASSPHRASE_VARIABLE: &str = "QPOST_NEW_PASSPHRASE";
/// If it is 1, a command without a terminal and without a supplied passphrase stores keys unencrypted.
const NO_PASSPHRASE_VARIABLE: &str = "QPOST_NO_PASSPHRASE";

/// The option of every command that stores a client's or the organizer's keys.
#[derive(Args)]
pub struct ProtectionArgs {
    /// Store keys that have no passphrase yet unencrypted, so that whoever can read the files can use them
    ///
    /// Otherwise a passphrase comes from QPOST_PASSPHRASE, from the file that QPOST_PASSPHRASE_FILE names, or from a prompt.
    /// Without any of these, the command fails, unless QPOST_NO_PASSPHRASE is 1.
    #[arg(long)]
    no_passphrase: bool,
}

impl ProtectionArgs {
    /// Returns the passphrase for keys that have none yet. It is `None` only by the user's choice.
    pub fn choose_passphrase(&self) -> Result<Option<Passphrase>, KeystoreError> {
        if self.no_passphrase {
            return Ok(None);
        }
        match read_new_passphrase(PASSPHRASE_VARIABLE)? {
            None if env::var_os(NO_PASSPHRASE_VARIABLE).is_none_or(|value| value != "1") => {
                Err(KeystoreError::PassphraseInput(format!(
                    "no terminal to ask for a passphrase; set {PASSPHRASE_VARIABLE} or {PASSPHRASE_VARIABLE}_FILE, or store the \
                     keys unencrypted with --no-passphrase or {NO_PASSPHRASE_VARIABLE}=1"
                )))
            }
            passphrase => Ok(passphrase),
        }
    }
}

/// Refers to the client in `directory`. Its passphrase is read only if it has one and no daemon runs.
pub fn open_client(directory: &Path) -> LocalClient {
    LocalClient::new(directory).with_passphrase_source(read_passphrase)
}

/// Returns the passphrase of an existing client.
pub fn read_passphrase() -> Result<Passphrase, KeystoreError> {
    read_with_prompt("Passphrase: ")
}

/// Returns the passphrase of a backup, which the client may have changed since.
pub fn read_backup_passphrase() -> Result<Passphrase, KeystoreError> {
    let text = read_variable("QPOST_BACKUP_PASSPHRASE", false)?;
    text.map_or_else(|| read_with_prompt("Passphrase of the backup: "), |text| Passphrase::new(&text))
}

fn read_with_prompt(prompt: &str) -> Result<Passphrase, KeystoreError> {
    match read_variable(PASSPHRASE_VARIABLE, false)? {
        Some(text) => Passphrase::new(&text),
        None if io::stderr().is_terminal() => Passphrase::new(&prompt_text(prompt)?),
        None => Err(KeystoreError::PassphraseRequired),
    }
}

/// Returns a new passphrase from `variable`, or from two prompts, or `None` if there is no terminal either.
fn read_new_passphrase(variable: &str) -> Result<Option<Passphrase>, KeystoreError> {
    if let Some(text) = read_variable(variable, true)? {
        return Passphrase::new(&text).map(Some);
    }
    if !io::stderr().is_terminal() {
        return Ok(None);
    }
    let text = prompt_text("New passphrase (six random words are enough; it cannot be recovered): ")?;
    let passphrase = Passphrase::new(&text)?;
    match prompt_text("Repeat it: ")? == text {
        true => Ok(Some(passphrase)),
        false => Err(KeystoreError::PassphraseInput("the two passphrases differ".to_owned())),
    }
}

/// Returns the passphrase that replaces the current one, or `None` if that `is_removed`.
pub fn choose_replacement(is_removed: bool) -> anyhow::Result<Option<Passphrase>> {
    let passphrase = if is_removed { None } else { read_new_passphrase(NEW_PASSPHRASE_VARIABLE)? };
    anyhow::ensure!(
        is_removed || passphrase.is_some(),
        "no terminal to ask for the new passphrase; set {NEW_PASSPHRASE_VARIABLE}"
    );
    Ok(passphrase)
}

fn prompt_text(prompt: &str) -> io::Result<Zeroizing<String>> {
    rpassword::prompt_password(prompt).map(Zeroizing::new)
}

/// Unless the passphrase `is_new`, further lines of a file are ignored, as they were when releases up to 0.2.0 set it.
fn read_variable(variable: &str, is_new: bool) -> Result<Option<Zeroizing<String>>, KeystoreError> {
    // Every input of a passphrase, also a prompt, starts here.
    protect_memory();
    if let Some(value) = env::var_os(variable) {
        let text =
            value.into_string().map_err(|_| KeystoreError::PassphraseInput(format!("{variable} is not UTF-8")))?;
        return Ok(Some(Zeroizing::new(text)));
    }
    let Some(path) = env::var_os(format!("{variable}_FILE")) else { return Ok(None) };
    let content = fs::read_to_string(&path).map(Zeroizing::new).map_err(|error| {
        KeystoreError::PassphraseInput(format!("cannot read the passphrase from {}: {error}", path.display()))
    })?;
    if is_new && content.lines().skip(1).any(|line| !line.trim().is_empty()) {
        let message = format!("{} has several lines; put the whole passphrase on one line", path.display());
        return Err(KeystoreError::PassphraseInput(message));
    }
    let line = content.lines().next().unwrap_or_default();
    // Nobody would type these invisible characters at the prompt.
    if is_new
        && (line.contains('\r') || line.trim_start_matches('\u{feff}').trim() != line.trim_start_matches('\u{feff}'))
    {
        let message = format!(
            "the passphrase in {} has a carriage return, or starts or ends with a space; remove that",
            path.display()
        );
        return Err(KeystoreError::PassphraseInput(message));
    }
    Ok(Some(Zeroizing::new(line.to_owned())))
}
