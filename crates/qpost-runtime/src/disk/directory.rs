//! Files under a directory of the operating system.

use std::fs;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::volume::{MountPointTest, check_volume, create_unmounted_error, is_mount_point, parse_record_name};
use crate::{Disk, File, add_context, create_lock_error, platform, validate_file_name};

/// The directory of `fsck` at each mount point, which only root can read.
const RECOVERY_DIRECTORY: &str = "lost+found";
const TEMPORARY_SUFFIX_BYTES: usize = 6;
/// Follows the temporary prefix in the name of a link to a file that is being replaced.
const LINK_SUFFIX: &str = "replaced";

/// A [`Disk`] whose files and new directories only their owner can access. An operation fails while a volume on its path
/// is not mounted.
pub struct DirectoryDisk {
    root: PathBuf,
    is_root_mount_point: bool,
    is_mount_point: MountPointTest,
}

impl DirectoryDisk {
    /// Opens `directory`, and creates it if it is absent.
    pub fn open(directory: &Path) -> io::Result<Self> {
        Self::open_with_test(directory, is_mount_point)
    }

    /// If `name` is that of a temporary file of [`Disk::replace_file`], returns the name of the file that it replaces.
    pub fn find_original_name(name: &str) -> Option<String> {
        parse_temporary_name(name).map(|(original_name, _)| original_name)
    }

    pub(super) fn open_with_test(directory: &Path, is_mount_point: MountPointTest) -> io::Result<Self> {
        let root = std::path::absolute(directory)?;
        run_operation("create directory", &root, create_directory)?;
        Ok(Self { is_root_mount_point: run_operation("open", &root, is_mount_point)?, root, is_mount_point })
    }

    /// Checks the root, and each directory that ends at a slash of `name`.
    fn check_volumes(&self, name: &str) -> io::Result<()> {
        let is_mounted = ignore_absence((self.is_mount_point)(&self.root))?;
        if is_mounted.is_none_or(|is_mounted| self.is_root_mount_point && !is_mounted) {
            return Err(create_unmounted_error(&self.root, ", or that directory was removed"));
        }
        let mut directories = name.match_indices('/').map(|(length, _)| self.root.join(&name[..length]));
        directories.try_for_each(|directory| check_volume(&directory, self.is_mount_point))
    }

    /// Runs `operation` between two checks of the volumes of `name`, so that its result is from those volumes.
    fn run_on_volumes<T>(&self, name: &str, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.check_volumes(name)?;
        let result = operation();
        self.check_volumes(name).and(result)
    }

    fn run_on_file<T>(&self, verb: &str, name: &str, operation: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        validate_file_name(name)?;
        run_operation(verb, &self.root.join(name), |path| self.run_on_volumes(name, || operation(path)))
    }

    /// Appends the names that start with `prefix` under `directory`, which is empty or ends with a slash. They include
    /// hidden files, but not the content of hidden directories.
    fn collect_names(&self, directory: &str, prefix: &str, names: &mut Vec<String>) -> io::Result<()> {
        for entry in ignore_absence(fs::read_dir(self.root.join(directory)))?.into_iter().flatten() {
            let entry = entry?;
            let Ok(component) = entry.file_name().into_string() else { continue };
            let (name, file_type) = (format!("{directory}{component}"), entry.file_type()?);
            // Only its marker remains of a volume whose mount point was removed.
            if let Some(volume) = parse_record_name(&component).map(|volume| format!("{directory}{volume}/"))
                && (volume.starts_with(prefix) || prefix.starts_with(&volume))
            {
                self.check_volumes(&volume)?;
            }
            if file_type.is_dir() || (file_type.is_symlink() && entry.path().is_dir()) {
                let is_listed = validate_file_name(&name).is_ok() && component != RECOVERY_DIRECTORY;
                let subdirectory = name + "/";
                if is_listed && (subdirectory.starts_with(prefix) || prefix.starts_with(&subdirectory)) {
                    self.run_on_volumes(&subdirectory, || self.collect_names(&subdirectory, prefix, names))?;
                }
            } else if name.starts_with(prefix) {
                names.push(name);
            }
        }
        Ok(())
    }

    /// Keeps the old file under a temporary name instead of a handle, because not every Windows can replace an open file.
    pub(super) fn replace_and_erase_linked_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let link_path = self.run_on_file("link", name, |path| {
            fs::OpenOptions::new().write(true).open(path)?;
            let link_path = path.with_file_name(get_temporary_prefix(path) + LINK_SUFFIX);
            erase_link(&link_path)?;
            fs::hard_link(path, &link_path).map(|()| link_path)
        })?;
        self.replace_file(name, content).and(run_operation("erase", &link_path, erase_link))
    }

    /// Erases each temporary file whose name starts with `prefix`, and whose original satisfies `is_selected`. It goes on
    /// after an error, and returns the first.
    fn erase_temporary_copies(&self, prefix: &str, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
        let erase_copy = |name: String| {
            let path = self.root.join(&name);
            match parse_temporary_name(&name).filter(|(original_name, _)| is_selected(original_name)) {
                // No temporary file is a symbolic link.
                Some(_) if !path.symlink_metadata().is_ok_and(|metadata| metadata.is_file()) => Ok(()),
                Some((_, LINK_SUFFIX)) => run_operation("erase", &path, erase_link),
                Some(_) => run_operation("erase", &path, erase_path),
                None => Ok(()),
            }
        };
        self.list_names(prefix)?.into_iter().map(erase_copy).fold(Ok(()), Result::and)
    }

    /// Erases the temporary files of [`Disk::replace_link_target`], if `name` is a symbolic link.
    fn erase_target_copies(&self, name: &str) -> io::Result<()> {
        let link = self.root.join(name);
        let Some(target) = link.canonicalize().ok().filter(|target| link.is_symlink() && target.is_file()) else {
            return Ok(());
        };
        let (disk, target_name) =
            (Self::open_with_test(get_parent(&target), self.is_mount_point)?, target.file_name().unwrap_or_default());
        // A directory that cannot be listed cannot be synced either, so nothing was replaced in it.
        match disk.erase_temporary_copies(&get_temporary_prefix(&target), |original_name| original_name == target_name)
        {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
            result => result,
        }
    }

    fn list_names(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        run_operation("list", &self.root, |_| {
            self.run_on_volumes(prefix, || self.collect_names("", prefix, &mut names))
        })?;
        Ok(names)
    }
}

/// Runs `operation`, and names `verb` and `path` in its error.
fn run_operation<T>(verb: &str, path: &Path, operation: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    operation(path).map_err(|error| add_context(error, format_args!("cannot {verb} {}", path.display())))
}

fn replace_path(path: &Path, content: &[u8]) -> io::Result<()> {
    create_directory(get_parent(path))?;
    let mut temporary = tempfile::Builder::new()
        .prefix(&get_temporary_prefix(path))
        .rand_bytes(TEMPORARY_SUFFIX_BYTES)
        .tempfile_in(get_parent(path))?;
    temporary.write_all(content)?;
    temporary.as_file().sync_all()?;
    // On Windows, `persist` cannot replace a file that is open.
    let temporary_path = temporary.into_temp_path().keep()?;
    fs::rename(&temporary_path, path).inspect_err(|_| _ = fs::remove_file(&temporary_path))?;
    sync_parent(path)
}

pub(super) fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(super) fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    platform::open_directory(get_parent(path))?.sync_all()
}

/// Durably creates `path` and its missing ancestors.
fn create_directory(path: &Path) -> io::Result<()> {
    let missing: Vec<&Path> = path.ancestors().take_while(|ancestor| !ancestor.is_dir()).collect();
    if !missing.is_empty() {
        platform::create_private_directories(path)?;
    }
    missing.into_iter().try_for_each(sync_parent)
}

/// Returns the start of the names of temporary files that replace `path`.
fn get_temporary_prefix(path: &Path) -> String {
    format!(".{}~", path.file_name().unwrap_or_default().display())
}

/// If `name` is that of a temporary file, returns the name of the file that it replaces, and its suffix.
fn parse_temporary_name(name: &str) -> Option<(String, &str)> {
    let (directory, file_name) = name.split_at(name.rfind('/').map_or(0, |index| index + 1));
    let (original_name, suffix) = file_name.strip_prefix('.')?.rsplit_once('~')?;
    let is_random = suffix.len() == TEMPORARY_SUFFIX_BYTES && suffix.bytes().all(|byte| byte.is_ascii_alphanumeric());
    (is_random || suffix == LINK_SUFFIX).then(|| (format!("{directory}{original_name}"), suffix))
}

fn remove_path(path: &Path) -> io::Result<()> {
    ignore_absence(fs::remove_file(path))?.map_or(Ok(()), |()| sync_parent(path))
}

fn erase_path(path: &Path) -> io::Result<()> {
    if let Some(mut file) = ignore_absence(fs::OpenOptions::new().write(true).open(path))? {
        io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
        file.sync_data()?;
    }
    remove_path(path)
}

/// Erases a replaced file by its link. A crash can leave the link of one that is still in use, whose content must stay.
fn erase_link(path: &Path) -> io::Result<()> {
    match ignore_absence(platform::count_links(path))? {
        Some(2..) => remove_path(path),
        _ => erase_path(path),
    }
}

impl Disk for DirectoryDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.run_on_file("open", name, |path| {
            create_directory(get_parent(path))?;
            let mut options = platform::create_private_options();
            let (file, write_error) = match options.read(true).write(true).create(true).truncate(false).open(path) {
                Ok(file) => (file, None),
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem) =>
                {
                    let kind = error.kind();
                    (fs::File::open(path).or(Err(error))?, Some(kind))
                }
                Err(error) => return Err(error),
            };
            // An existing empty file may come from a process that was killed before it synced the directory.
            if write_error.is_none() && file.metadata()?.len() == 0 {
                sync_parent(path)?;
            }
            Ok(Arc::new(DirectoryFile { file, path: path.to_owned(), write_error }) as Arc<dyn File>)
        })
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.run_on_file("read", name, |path| ignore_absence(fs::read(path)))
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.run_on_file("write", name, |path| replace_path(path, content))
    }

    fn replace_link_target(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.run_on_file("write", name, |path| match path.is_symlink() {
            true => replace_path(&path.canonicalize()?, content),
            false => replace_path(path, content),
        })
    }

    fn replace_and_erase_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        match cfg!(windows) {
            true => self.replace_and_erase_linked_file(name, content),
            false => crate::replace_and_erase_open_file(self, name, content),
        }
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.run_on_file("remove", name, remove_path)
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.run_on_file("erase", name, |path| {
            // A crash during `replace_file` leaves a temporary copy of the secret.
            let directory = &name[..name.rfind('/').map_or(0, |index| index + 1)];
            self.erase_temporary_copies(&format!("{directory}."), |original_name| original_name == name)?;
            erase_path(path)
        })
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = self.list_names(prefix)?;
        names.retain(|name| validate_file_name(name).is_ok());
        names.sort_unstable();
        Ok(names)
    }

    fn erase_temporary_files(&self, patterns: &[&str]) -> io::Result<()> {
        let result = self.erase_temporary_copies(".", |name| patterns.contains(&name));
        let result = patterns.iter().map(|name| self.erase_target_copies(name)).fold(result, Result::and);
        let prefixes = patterns.iter().filter_map(|pattern| pattern.strip_suffix('*'));
        prefixes.map(|prefix| self.erase_temporary_copies(prefix, |_| true)).fold(result, Result::and)
    }
}

struct DirectoryFile {
    file: fs::File,
    path: PathBuf,
    /// The reason that `file` is open for reading only.
    write_error: Option<io::ErrorKind>,
}

impl DirectoryFile {
    fn get_writable_file(&self) -> io::Result<&fs::File> {
        self.write_error.map_or(Ok(&self.file), |kind| Err(kind.into()))
    }
}

impl File for DirectoryFile {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        run_operation("read", &self.path, |_| platform::read_exact_at(&self.file, output, offset))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        run_operation("write", &self.path, |_| platform::write_all_at(self.get_writable_file()?, data, offset))
    }

    fn get_length(&self) -> io::Result<u64> {
        run_operation("read the length of", &self.path, |_| Ok(self.file.metadata()?.len()))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        run_operation("resize", &self.path, |_| self.get_writable_file()?.set_len(length))
    }

    fn sync(&self) -> io::Result<()> {
        run_operation("sync", &self.path, |_| self.file.sync_data())
    }

    /// The birth time goes first, because FAT and exFAT assign new inode numbers at each mount, and ext4 reuses them.
    fn get_identity(&self) -> io::Result<Option<crate::FileIdentity>> {
        let metadata = run_operation("read the metadata of", &self.path, |_| self.file.metadata())?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
        let birth_nanos = birth_time.map(|time| time.as_nanos()).filter(|&nanos| nanos > 0);
        Ok(birth_nanos.or(platform::find_inode(&metadata).map(Into::into)))
    }

    fn try_lock(&self) -> io::Result<()> {
        run_operation("lock", &self.path, |_| {
            platform::try_lock_file(&self.file, false).map_err(|error| match error {
                fs::TryLockError::WouldBlock => create_lock_error(),
                fs::TryLockError::Error(error) => error,
            })
        })
    }
}
