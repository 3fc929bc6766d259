//! The behavior that every [`Disk`] must have.

#![allow(clippy::unwrap_used, reason = "only tests call it")]

use std::io;

use super::Disk;

/// Panics unless the empty `disk` behaves as [`Disk`] and [`super::File`] describe.
pub fn check_disk_contract(disk: &dyn Disk) {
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
