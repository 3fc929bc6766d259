//! Durable storage in a directory of the operating system.

mod directory;
mod volume;

pub use directory::DirectoryDisk;

#[cfg(test)]
mod tests {
    use std::io;

    use qpost_environment::{Disk, File, check_disk_contract};

    use super::*;

    #[test]
    fn directory_disk_follows_the_contract_with_private_files() {
        use std::os::unix::fs::PermissionsExt;

        let parent = tempfile::tempdir().unwrap();
        let root = parent.path().join("root");
        let disk = DirectoryDisk::open(&root).unwrap();
        check_disk_contract(&disk);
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
