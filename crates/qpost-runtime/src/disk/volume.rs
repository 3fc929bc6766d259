//! Detects a directory whose volume is not mounted. It looks empty, and the next mount would conceal every write to it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::directory::{get_parent, ignore_absence, sync_parent};

/// A file of this name is on each volume, and one with this suffix is beside its mount point.
const MARKER_NAME: &str = ".mount-point";

/// Tests whether an existing directory, or the target of a link to one, is a mount point.
pub(super) type MountPointTest = fn(&Path) -> io::Result<bool>;

pub(super) fn is_mount_point(path: &Path) -> io::Result<bool> {
    // A bind mount can have the device of its parent.
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
        if let Ok(status) = statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
            && status.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT)
        {
            return Ok(status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
        }
    }
    Ok(path.metadata()?.dev() != path.join("..").metadata()?.dev())
}

/// The error has kind [`io::ErrorKind::ResourceBusy`], because it says nothing about any file.
pub(super) fn create_unmounted_error(path: &Path, remedy: &str) -> io::Error {
    io::Error::new(io::ErrorKind::ResourceBusy, format!("the volume of {} is not mounted{remedy}", path.display()))
}

fn get_record_path(path: &Path) -> PathBuf {
    get_parent(path).join(format!(".{}{MARKER_NAME}", path.file_name().unwrap_or_default().display()))
}

/// Returns the name of the mount point beside which `name` is the marker.
pub(super) fn parse_record_name(name: &str) -> Option<&str> {
    name.strip_prefix('.')?.strip_suffix(MARKER_NAME).filter(|volume| !volume.is_empty())
}

fn create_marker(path: &Path) -> io::Result<()> {
    if path.exists() { Ok(()) } else { fs::File::create(path).and_then(|_| sync_parent(path)) }
}

/// Creates the markers of `path` if it is a mount point. The handle keeps an unmount from redirecting the inner marker to
/// the empty mount point, which would then pass for a copy of the volume.
fn mark_volume(path: &Path, is_mount_point: MountPointTest) -> io::Result<()> {
    use rustix::fs::{Mode, OFlags, openat};

    let directory = fs::File::open(path)?;
    let get_inode = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    if is_mount_point(path)? && get_inode(path.metadata()?) == get_inode(directory.metadata()?) {
        let result = create_marker(&get_record_path(path));
        openat(&directory, MARKER_NAME, OFlags::CREATE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?;
        directory.sync_all().and(result)?;
    }
    Ok(())
}

/// Fails if the subdirectory `path` is a dangling link, or was a mount point and has lost its content with its volume.
pub(super) fn check_volume(path: &Path, is_mount_point: MountPointTest) -> io::Result<()> {
    let (record_path, marker_path) = (get_record_path(path), path.join(MARKER_NAME));
    let is_mounted = ignore_absence(is_mount_point(path))?;
    let create_error = |file: &Path| {
        create_unmounted_error(path, &format!(": mount it, or remove {} to continue without its data", file.display()))
    };
    // A full or read-only disk must stay readable. The next operation tries to update the markers again.
    match is_mounted {
        Some(true) if record_path.exists() && marker_path.exists() => {}
        Some(true) => _ = mark_volume(path, is_mount_point),
        None if path.is_symlink() => return Err(create_error(path)),
        _ if !record_path.exists() => {}
        // An automounter also removes the mount point.
        _ if !marker_path.exists() => return Err(create_error(&record_path)),
        // The directory has a copy of the volume's content.
        _ => {
            _ = fs::remove_file(record_path)
                .and_then(|()| sync_parent(path))
                .and_then(|()| fs::remove_file(marker_path))
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DirectoryDisk, Disk};

    /// Mounting needs privileges, so a directory that has this file stands for a mount point.
    const MOUNTED_NAME: &str = ".mounted";

    fn open_disk(root: &Path) -> DirectoryDisk {
        DirectoryDisk::open_with_test(root, |path| path.metadata().map(|_| path.join(MOUNTED_NAME).exists())).unwrap()
    }

    /// Returns a directory in which `root/volume/file` exists, and `mount_point` is a mount point.
    fn create_volume(mount_point: &str) -> (tempfile::TempDir, DirectoryDisk) {
        let parent = tempfile::tempdir().unwrap();
        fs::create_dir_all(parent.path().join("root/volume")).unwrap();
        fs::write(parent.path().join(mount_point).join(MOUNTED_NAME), b"").unwrap();
        let disk = open_disk(&parent.path().join("root"));
        disk.replace_file("volume/file", b"rows").unwrap();
        (parent, disk)
    }

    fn assert_unavailable(disk: &DirectoryDisk) {
        let results = [
            disk.read_file("volume/file").map(drop),
            disk.open_file("volume/code/file").map(drop),
            disk.replace_file("volume/file", b""),
            disk.remove_file("volume/file"),
            disk.erase_file("volume/file"),
            disk.list_files("volume/").map(drop),
        ];
        for result in results {
            let error = result.expect_err("an operation succeeded without the volume");
            assert!(
                error.kind() == io::ErrorKind::ResourceBusy && error.to_string().contains("not mounted"),
                "{error}"
            );
        }
    }

    #[test]
    fn unmounted_volume_is_neither_read_as_empty_nor_written() {
        for mount_point in ["root/volume", "root"] {
            let (parent, disk) = create_volume(mount_point);
            let [path, device] = [mount_point, "device"].map(|name| parent.path().join(name));
            fs::rename(&path, &device).and_then(|()| fs::create_dir(&path)).unwrap();
            assert_unavailable(&disk);
            if mount_point != "root" {
                assert_unavailable(&open_disk(&parent.path().join("root")));
                disk.list_files("").unwrap_err();
                disk.replace_file("other/file", b"").unwrap();
            }
            fs::remove_dir(&path).and_then(|()| fs::rename(&device, &path)).unwrap();
            assert_eq!(disk.read_file("volume/file").unwrap().unwrap(), b"rows");
            assert_eq!(disk.list_files("volume/").unwrap(), ["volume/file"]);
        }
    }

    #[test]
    fn dangling_link_and_absent_root_are_not_empty_directories() {
        let (parent, disk) = create_volume("");
        let [root, path, device] = ["root", "root/volume", "device"].map(|name| parent.path().join(name));
        fs::remove_dir_all(&path).and_then(|()| std::os::unix::fs::symlink(device, &path)).unwrap();
        assert_unavailable(&disk);
        fs::remove_dir_all(&root).unwrap();
        assert_unavailable(&disk);
    }

    #[test]
    fn volume_whose_mount_point_is_removed_at_the_unmount_is_not_abandoned() {
        let (parent, disk) = create_volume("root/volume");
        let [path, device] = ["root/volume", "device"].map(|name| parent.path().join(name));
        fs::rename(&path, &device).unwrap();
        assert_unavailable(&disk);
        disk.list_files("").unwrap_err();
        fs::rename(&device, &path).unwrap();
        assert_eq!(disk.read_file("volume/file").unwrap().unwrap(), b"rows");
    }

    #[test]
    fn unmount_directly_after_the_test_leaves_no_marker_in_the_mount_point() {
        let (parent, disk) = create_volume("root/volume");
        let unmount_after_test = |path: &Path| {
            let (is_mounted, device) = (path.join(MOUNTED_NAME).exists(), get_parent(get_parent(path)).join("device"));
            if is_mounted {
                fs::rename(path, device).and_then(|()| fs::create_dir(path))?;
            }
            Ok(is_mounted)
        };
        _ = check_volume(&parent.path().join("root/volume"), unmount_after_test);
        assert_unavailable(&disk);
    }

    #[test]
    fn volume_can_be_replaced_copied_or_abandoned() {
        let remedies: [fn(&Path) -> io::Result<()>; 4] = [
            |path| fs::remove_file(path.join(MARKER_NAME)),
            |path| fs::remove_file(path.join(MOUNTED_NAME)),
            |path| fs::remove_dir_all(path).and(fs::remove_file(get_record_path(path))),
            |path| fs::remove_dir_all(path).and(fs::create_dir(path)).and(fs::remove_file(get_record_path(path))),
        ];
        for apply_remedy in remedies {
            let (parent, disk) = create_volume("root/volume");
            apply_remedy(&parent.path().join("root/volume")).unwrap();
            disk.replace_file("volume/file", b"new").unwrap();
            assert_eq!(disk.read_file("volume/file").unwrap().unwrap(), b"new");
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn proc_is_a_mount_point_also_behind_a_link() {
        let directory = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/proc", directory.path().join("link")).unwrap();
        assert!(is_mount_point(&directory.path().join("link")).unwrap() && !is_mount_point(directory.path()).unwrap());
    }
}
