//! The authentication of [`DOWNLOADED_FILES`]. Whoever could replace those of a stopped client would choose its key holders, or
//! conceal a revocation. Each therefore ends with a tag of its name and content, under a key of the identity.

use std::io;
use std::sync::Arc;

use qpost_runtime::{Disk, File};

use crate::Identity;
use crate::file_names::DOWNLOADED_FILES;

fn compute_tag(identity: &Identity, name: &str, content: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(identity.seed.0.derive_secret("downloaded file", name).expose_bytes(), content)
}

fn append_tag(identity: &Identity, name: &str, content: &[u8]) -> Vec<u8> {
    [content, compute_tag(identity, name, content).as_bytes()].concat()
}

/// Returns the content of `bytes` if they end with its tag.
fn verify_tag<'a>(identity: &Identity, name: &str, bytes: &'a [u8]) -> Option<&'a [u8]> {
    let (content, tag) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
    (compute_tag(identity, name, content) == *tag).then_some(content)
}

impl Identity {
    /// Returns the content of the downloaded file `name`, which has `bytes`, or `None` if it lacks a tag that is required.
    pub fn verify_download<'a>(&self, name: &str, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let content = verify_tag(self, name, bytes);
        if content.is_none() && self.requires_tags() && !bytes.is_empty() {
            tracing::warn!("ignoring {name}: it is damaged, or this client has not written it");
            return None;
        }
        content.or(Some(bytes))
    }

    /// Trusts the files that `disk` has now, and adds each missing tag. The next write of the identity under a passphrase makes
    /// the tags required.
    pub fn trust_downloads(&self, disk: &dyn Disk) -> io::Result<()> {
        for name in DOWNLOADED_FILES {
            // An unreadable file is discarded anyway.
            if let Ok(Some(bytes)) = disk.read_file(name)
                && !bytes.is_empty()
                && verify_tag(self, name, &bytes).is_none()
            {
                disk.replace_file(name, &append_tag(self, name, &bytes))?;
            }
        }
        self.set_requires_tags(true);
        Ok(())
    }
}

/// A disk whose `replace_file` tags a downloaded file, and whose `read_file` takes an unauthentic one for absent. `open_file`
/// verifies nothing.
pub struct TaggingDisk {
    /// It has the files with their tags.
    pub inner: Arc<dyn Disk>,
    /// It has the key of the tags.
    pub identity: Arc<Identity>,
}

impl Disk for TaggingDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.inner.open_file(name)
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(match self.inner.read_file(name)? {
            Some(bytes) if DOWNLOADED_FILES.contains(&name) => {
                self.identity.verify_download(name, &bytes).map(<[u8]>::to_vec)
            }
            bytes => bytes,
        })
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        match DOWNLOADED_FILES.contains(&name) {
            true => self.inner.replace_file(name, &append_tag(&self.identity, name, content)),
            false => self.inner.replace_file(name, content),
        }
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.inner.erase_file(name)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.inner.list_files(prefix)
    }
}
