//! Durable storage.

mod directory;
mod memory;
mod pages;
mod volume;
mod write_back;

use std::io;
use std::sync::Arc;

pub use directory::DirectoryDisk;
pub use memory::MemoryDisk;
pub use write_back::WriteBackDisk;

/// The unit in which the operating system reads and writes a file.
pub const DISK_PAGE_BYTES: usize = 4096;

/// A set of named files. Every operation blocks, and is durable when it returns.
///
/// A name has one or more components, separated by `/`. No component is empty or starts with a dot.
pub trait Disk: Send + Sync {
    /// Opens file `name`, and creates it empty if it is absent. A read-only file opens, and its writes fail.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Returns the content of file `name`, or `None` if it is absent.
    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>>;

    /// Atomically creates or replaces file `name`. Open handles keep the old file.
    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()>;

    /// Like [`Self::replace_file`], but a symbolic link stays, and its target is replaced.
    fn replace_link_target(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.replace_file(name, content)
    }

    /// Like [`Self::replace_file`], and then overwrites the old file with zeros. One that cannot be written fails before any change.
    fn replace_and_erase_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        replace_and_erase_open_file(self, name, content)
    }

    /// Removes file `name` if it exists.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Overwrites file `name` with zeros, syncs it and removes it, if it exists. Flash storage and copy-on-write file
    /// systems may still keep the old blocks.
    fn erase_file(&self, name: &str) -> io::Result<()>;

    /// Returns the sorted names that start with `prefix`.
    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>>;

    /// Erases the copies that crashes during [`Self::replace_file`] have left, on a disk that makes such copies. The
    /// caller must exclude all other writers.
    ///
    /// The directory can have other programs' files, so this covers only the files that `patterns` match. Each is a name
    /// without a slash, or the start of the names of directories and a `*`.
    fn erase_temporary_files(&self, _patterns: &[&str]) -> io::Result<()> {
        Ok(())
    }
}

fn replace_and_erase_open_file(disk: &(impl Disk + ?Sized), name: &str, content: &[u8]) -> io::Result<()> {
    let old_file = disk.open_file(name)?;
    old_file.write_at(0, &[])?;
    let zeros = vec![0; old_file.get_length()? as usize];
    disk.replace_file(name, content)?;
    old_file.write_at(0, &zeros)?;
    old_file.sync()
}

/// A value that stays with a file for its lifetime, and that a copy of the file does not have.
pub type FileIdentity = u128;

/// An open file. Every operation blocks.
pub trait File: Send + Sync {
    /// Fills `output` from `offset`. The error has kind [`io::ErrorKind::UnexpectedEof`] if the file is too short.
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()>;

    /// Writes all of `data` at `offset`, and extends the file with zeros if necessary.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Truncates the file to `length`, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Makes all earlier writes and length changes durable.
    fn sync(&self) -> io::Result<()>;

    /// Makes the whole content durable by writing it again. After a failed sync, even that of another process, Linux
    /// returns the unwritten pages to readers, and a later [`Self::sync`] skips them.
    fn rewrite_content(&self) -> io::Result<()> {
        let (length, mut buffer) = (self.get_length()?, vec![0; DISK_PAGE_BYTES]);
        for offset in (0..length).step_by(DISK_PAGE_BYTES) {
            let chunk = &mut buffer[..(length - offset).min(DISK_PAGE_BYTES as u64) as usize];
            self.read_at(offset, chunk)?;
            match self.write_at(offset, chunk) {
                // The page is a hole.
                Err(error) if crate::is_disk_full(&error) && chunk.iter().all(|&byte| byte == 0) => {}
                result => result?,
            }
        }
        self.sync()
    }

    /// Returns the identity of the file, if its disk has such values.
    fn get_identity(&self) -> io::Result<Option<FileIdentity>> {
        Ok(None)
    }

    /// Takes an exclusive advisory lock until this handle is dropped. The error has kind
    /// [`io::ErrorKind::WouldBlock`] if another handle holds it.
    fn try_lock(&self) -> io::Result<()>;
}

fn validate_name(name: &str) -> io::Result<()> {
    if name.split('/').any(|component| component.is_empty() || component.starts_with('.')) {
        let message = format!("file name {name:?} has a component that is empty or starts with a dot");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    Ok(())
}

fn create_lock_error() -> io::Error {
    io::Error::new(io::ErrorKind::WouldBlock, "another process has locked the file")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_contract(disk: &dyn Disk) {
        assert_eq!(disk.read_file("a/b").unwrap(), None);
        assert!(disk.list_files("a/").unwrap().is_empty());
        let file = disk.open_file("a/b").unwrap();
        file.write_at(2, b"xyz").unwrap();
        file.set_length(4).unwrap();
        file.write_at(9, b"").unwrap();
        file.sync().unwrap();
        assert_eq!(file.get_length().unwrap(), 4);
        assert_eq!(disk.read_file("a/b").unwrap().unwrap(), b"\0\0xy");
        assert_eq!(file.read_at(3, &mut [0; 2]).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);

        file.try_lock().unwrap();
        assert_eq!(disk.open_file("a/b").unwrap().try_lock().unwrap_err().kind(), io::ErrorKind::WouldBlock);
        drop(file);
        let file = disk.open_file("a/b").unwrap();
        file.try_lock().unwrap();

        for name in ["ab", "a/c/d", "b", "b"] {
            disk.replace_file(name, name.as_bytes()).unwrap();
        }
        assert_eq!(disk.list_files("").unwrap(), ["a/b", "a/c/d", "ab", "b"]);
        assert_eq!(disk.list_files("a").unwrap(), ["a/b", "a/c/d", "ab"]);
        assert_eq!(disk.list_files("a/c").unwrap(), ["a/c/d"]);

        for _ in 0..2 {
            disk.erase_file("a/b").unwrap();
            disk.remove_file("ab").unwrap();
            disk.erase_file("absent/file").unwrap();
        }
        let mut erased = [1; 4];
        file.read_at(0, &mut erased).unwrap();
        assert_eq!(erased, [0; 4]);
        assert_eq!(disk.list_files("").unwrap(), ["a/c/d", "b"]);

        for name in ["", "a/../b", "a//b", "a/"] {
            assert_eq!(disk.read_file(name).unwrap_err().kind(), io::ErrorKind::InvalidInput);
        }
    }

    #[test]
    fn memory_disk_follows_the_contract() {
        check_contract(&MemoryDisk::new());
        check_contract(&WriteBackDisk::new(Arc::new(MemoryDisk::new())));
    }

    #[test]
    fn directory_disk_follows_the_contract_with_private_files() {
        use std::os::unix::fs::PermissionsExt;

        let parent = tempfile::tempdir().unwrap();
        let root = parent.path().join("root");
        let disk = DirectoryDisk::open(&root).unwrap();
        check_contract(&disk);
        disk.open_file("opened").unwrap();
        for name in ["", "a/c", "a/c/d", "opened"] {
            assert_eq!(root.join(name).metadata().unwrap().permissions().mode() & 0o077, 0, "{name}");
        }
    }

    #[test]
    fn listing_follows_links_to_directories_and_omits_lost_and_found() {
        let [root, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(target.path(), root.path().join("linked")).unwrap();
        let disk = DirectoryDisk::open(root.path()).unwrap();
        disk.replace_file("linked/a/b", b"").unwrap();
        disk.replace_file("linked/lost+found/c", b"").unwrap();
        assert_eq!(disk.list_files("linked/").unwrap(), ["linked/a/b"]);
    }

    #[test]
    fn temporary_files_of_a_crash_are_overwritten_and_other_files_stay() {
        let root = tempfile::tempdir().unwrap();
        let disk = DirectoryDisk::open(root.path()).unwrap();
        disk.replace_file("keys/link", b"secret").unwrap();
        std::fs::hard_link(root.path().join("keys/link"), root.path().join("keys/.key~aB3dE9")).unwrap();
        std::fs::create_dir(root.path().join("notes")).unwrap();
        let other_paths = [".profile~", ".notes~1", "key~aB3dE9", ".notes~backup", ".key~", "notes/.key~backup"]
            .map(|name| root.path().join(name));
        other_paths.iter().for_each(|path| std::fs::write(path, b"kept").unwrap());
        disk.erase_temporary_files(&["key", "keys/*"]).and_then(|()| disk.erase_file("key")).unwrap();
        assert_eq!(disk.read_file("keys/link").unwrap().unwrap(), [0; 6]);
        assert_eq!(std::fs::read_dir(root.path().join("keys")).unwrap().count(), 1);
        assert!(other_paths.iter().all(|path| std::fs::read(path).unwrap() == b"kept"));
    }

    #[cfg(unix)]
    #[test]
    fn temporary_file_beside_the_target_of_a_link_is_overwritten() {
        let (root, volume) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let [target, copy, other] = ["target", ".target~aB3dE9", ".key~aB3dE9"].map(|name| volume.path().join(name));
        [&target, &copy, &other].into_iter().for_each(|path| std::fs::write(path, b"secret").unwrap());
        std::fs::hard_link(&copy, root.path().join("witness")).unwrap();
        std::os::unix::fs::symlink(&target, root.path().join("key")).unwrap();
        let disk = DirectoryDisk::open(root.path()).unwrap();
        disk.erase_temporary_files(&["key"]).unwrap();
        assert_eq!(disk.read_file("witness").unwrap().unwrap(), [0; 6]);
        assert!(!copy.exists() && [target, other].iter().all(|path| std::fs::read(path).unwrap() == b"secret"));
    }

    #[test]
    fn replaced_file_is_erased_through_its_link_also_after_a_crash_but_never_while_it_is_current() {
        let root = tempfile::tempdir().unwrap();
        let disk = DirectoryDisk::open(root.path()).unwrap();
        let create_link = || std::fs::hard_link(root.path().join("key"), root.path().join(".key~replaced")).unwrap();
        let operations: [(&dyn Fn() -> io::Result<()>, _, _); 3] = [
            (&|| disk.erase_temporary_files(&["key"]), b"old", *b"old"),
            (&|| disk.replace_file("key", b"new").and_then(|()| disk.erase_temporary_files(&["key"])), b"new", [0; 3]),
            (&|| disk.replace_and_erase_linked_file("key", b"new"), b"new", [0; 3]),
        ];
        for (run_operation, expected_content, expected_old_content) in operations {
            disk.replace_file("key", b"old").unwrap();
            let (old_file, mut old_content) = (disk.open_file("key").unwrap(), [1; 3]);
            create_link();
            run_operation().unwrap();
            old_file.read_at(0, &mut old_content).unwrap();
            assert_eq!(disk.read_file("key").unwrap().unwrap(), expected_content);
            assert_eq!((old_content, std::fs::read_dir(root.path()).unwrap().count()), (expected_old_content, 1));
        }
    }

    /// A file whose second page is a hole, in which writes fail with this error.
    struct SparseFile(rustix::io::Errno);

    impl File for SparseFile {
        fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
            output.iter_mut().zip(offset..).for_each(|(byte, offset)| *byte = u8::from(offset < 4096));
            Ok(())
        }

        fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
            if offset + data.len() as u64 > 4096 { Err(self.0.into()) } else { Ok(()) }
        }

        fn get_length(&self) -> io::Result<u64> {
            Ok(8192)
        }

        fn set_length(&self, _: u64) -> io::Result<()> {
            unreachable!()
        }

        fn sync(&self) -> io::Result<()> {
            Ok(())
        }

        fn try_lock(&self) -> io::Result<()> {
            unreachable!()
        }
    }

    #[test]
    fn sparse_file_is_rewritten_on_a_full_disk() {
        SparseFile(rustix::io::Errno::NOSPC).rewrite_content().unwrap();
    }

    #[test]
    fn sparse_file_is_rewritten_at_the_quota() {
        SparseFile(rustix::io::Errno::DQUOT).rewrite_content().unwrap();
    }
}
