//! Detects a directory whose volume is not mounted. It looks empty, and the next mount would conceal every write to it.

#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::directory::{get_parent, ignore_absence, sync_parent};
use crate::platform;

/// A file of this name is on each volume, and one with this suffix is beside its mount point. Both hold the volume's
/// identifier, except that those of releases up to 0.3.0 are empty.
const MARKER_NAME: &str = ".mount-point";
/// The format version, which a random [`VolumeId`] follows in 32 hexadecimal digits.
const MARKER_PREFIX: &str = "1:";

type VolumeId = u128;

/// Tests whether an existing directory, or the target of a link to one, is a mount point.
pub(super) type MountPointTest = fn(&Path) -> io::Result<bool>;

/// An absent drive has no directories, so it cannot look empty.
#[cfg(windows)]
pub(super) fn is_mount_point(path: &Path) -> io::Result<bool> {
    path.metadata().map(|_| false)
}

#[cfg(unix)]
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

/// Returns whether `path` is a bind mount of a subdirectory. Unlike the root of a file system, that can be the empty mount
/// point of a volume that a container's host has not mounted.
fn is_subdirectory_mount(path: &Path) -> io::Result<bool> {
    let Ok(mounts) = fs::read("/proc/self/mountinfo") else { return Ok(cfg!(target_os = "linux")) };
    let escape_path = |path: String, character| path.replace(character, &format!("\\{:03o}", u32::from(character)));
    let mount_point = "\\ \t\n".chars().fold(path.canonicalize()?.to_string_lossy().into_owned(), escape_path);
    let mounts = String::from_utf8_lossy(&mounts);
    // The fourth field is the mounted directory within its file system. The last mount covers the earlier ones.
    let mut roots = mounts.lines().filter_map(|line| {
        let mut fields = line.split(' ').skip(3);
        fields.next().filter(|_| fields.next() == Some(&mount_point))
    });
    Ok(roots.next_back().is_some_and(|root| root != "/"))
}

/// Returns `None` if `marker` is empty, torn or unreadable.
fn read_volume_id(marker: &fs::File) -> Option<VolumeId> {
    let mut bytes = [0; MARKER_PREFIX.len() + 32];
    platform::read_exact_at(marker, &mut bytes, 0).ok()?;
    VolumeId::from_str_radix(str::from_utf8(&bytes).ok()?.strip_prefix(MARKER_PREFIX)?, 16).ok()
}

#[cfg(unix)]
fn write_volume_id(marker: &fs::File, id: VolumeId) -> io::Result<()> {
    platform::write_all_at(marker, format!("{MARKER_PREFIX}{id:032x}").as_bytes(), 0).and_then(|()| marker.sync_all())
}

/// Creates the markers of `path` if it is a mount point. The handle keeps an unmount from redirecting the inner marker to
/// the empty mount point, which would then pass for a copy of the volume.
#[cfg(unix)]
fn mark_volume(path: &Path, is_mount_point: MountPointTest) -> io::Result<()> {
    use rustix::fs::{Mode, OFlags, openat};

    let directory = fs::File::open(path)?;
    let get_inode = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    if !is_mount_point(path)? || get_inode(path.metadata()?) != get_inode(directory.metadata()?) {
        return Ok(());
    }
    let flags = OFlags::CREATE | OFlags::RDWR | OFlags::CLOEXEC;
    let marker = fs::File::from(openat(&directory, MARKER_NAME, flags, Mode::RUSR | Mode::WUSR)?);
    directory.sync_all()?;
    // The outer marker is empty until the inner one is complete, so that no crash leaves two different identifiers.
    let record = fs::File::create(get_record_path(path))?;
    record.sync_all().and_then(|()| sync_parent(path))?;
    let id = read_volume_id(&marker).unwrap_or_else(rand::random);
    write_volume_id(&marker, id).and_then(|()| write_volume_id(&record, id))
}

#[cfg(windows)]
fn mark_volume(_: &Path, _: MountPointTest) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Fails if the subdirectory `path` is a dangling link, or was a mount point and does not have the content of that volume.
pub(super) fn check_volume(path: &Path, is_mount_point: MountPointTest) -> io::Result<()> {
    check_markers(path, is_mount_point, is_subdirectory_mount)
}

fn check_markers(path: &Path, is_mount_point: MountPointTest, is_subdirectory_mount: MountPointTest) -> io::Result<()> {
    let (record_path, marker_path) = (get_record_path(path), path.join(MARKER_NAME));
    let create_error = |file: &Path| {
        create_unmounted_error(path, &format!(": mount it, or remove {} to continue without its data", file.display()))
    };
    match ignore_absence(is_mount_point(path))? {
        None if path.is_symlink() => return Err(create_error(path)),
        None | Some(false) if !record_path.exists() => return Ok(()),
        _ => {}
    }
    let read_state = || {
        let read_id = |marker: &Path| read_volume_id(&fs::File::open(marker).ok()?);
        io::Result::Ok((
            ignore_absence(is_mount_point(path))? == Some(true),
            read_id(&record_path),
            read_id(&marker_path),
        ))
    };
    if matches!(read_state()?, (true, Some(expected_id), Some(id)) if id == expected_id) {
        return Ok(());
    }
    // Another thread or process may be updating the markers. Some file systems cannot lock a directory.
    let parent = fs::File::open(get_parent(path))?;
    _ = parent.lock();
    // A full or read-only disk must stay readable. The next operation tries to update the markers again.
    match read_state()? {
        // A new disk has replaced the volume.
        (true, Some(_), None) if !is_subdirectory_mount(path)? => _ = mark_volume(path, is_mount_point),
        (_, Some(expected_id), id) if id != Some(expected_id) => return Err(create_error(&record_path)),
        (true, ..) if record_path.exists() && !marker_path.exists() && is_subdirectory_mount(path)? => {
            return Err(create_error(&record_path));
        }
        (true, ..) => _ = mark_volume(path, is_mount_point),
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
        assert!(!is_subdirectory_mount(&directory.path().join("link")).unwrap());
    }

    #[test]
    fn bind_mount_of_an_unmounted_host_volume_is_not_a_new_disk() {
        let other_marker = format!("{MARKER_PREFIX}{:032x}", 7);
        // The host's mount point has a marker if the server has once started without the volume.
        for host_marker in [None, Some(""), Some(&*other_marker)] {
            let (parent, _) = create_volume("root/volume");
            let [path, device] = ["root/volume", "device"].map(|name| parent.path().join(name));
            let check_bind_mount = || check_markers(&path, |_| Ok(true), |_| Ok(true)).map_err(|error| error.kind());
            fs::rename(&path, &device).and_then(|()| fs::create_dir(&path)).unwrap();
            host_marker.inspect(|content| fs::write(path.join(MARKER_NAME), content).unwrap());
            assert_eq!([check_bind_mount(), check_bind_mount()], [Err(io::ErrorKind::ResourceBusy); 2]);
            fs::remove_dir_all(&path).and_then(|()| fs::rename(&device, &path)).unwrap();
            assert_eq!(check_bind_mount(), Ok(()));

            fs::remove_dir_all(&path).and(fs::create_dir(&path)).and(fs::remove_file(get_record_path(&path))).unwrap();
            assert_eq!([check_bind_mount(), check_bind_mount()], [Ok(()); 2]);
        }
    }

    #[test]
    fn empty_markers_of_release_0_3_0_get_one_identifier_from_concurrent_operations() {
        let (parent, disk) = create_volume("root/volume");
        let path = parent.path().join("root/volume");
        let markers = [get_record_path(&path), path.join(MARKER_NAME)];
        fs::write(&markers[0], b"").and(fs::remove_file(&markers[1])).unwrap();
        check_markers(&path, |_| Ok(true), |_| Ok(true)).unwrap_err();
        fs::write(&markers[1], b"").unwrap();
        std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(|| disk.read_file("volume/file").unwrap())));
        let ids = markers.map(|marker| read_volume_id(&fs::File::open(marker).unwrap()));
        assert!(ids[0].is_some() && ids[0] == ids[1], "{ids:?}");
    }
}
