//! Errors of the disk that end by themselves.

use std::io;

use qpost_runtime::{Disk, File, MemoryDisk};

use super::*;

/// A disk on which the reads after the next `failure_count` openings of the directory fail with EIO.
struct FlakyDisk {
    inner: Arc<dyn Disk>,
    failure_count: Arc<Mutex<usize>>,
}

impl Disk for FlakyDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut failure_count = self.failure_count.lock();
        if name != DIRECTORY_FILE || *failure_count == 0 {
            return self.inner.open_file(name);
        }
        *failure_count -= 1;
        let disk = MemoryDisk::new();
        disk.replace_file(name, &[1; 100])?;
        disk.set_unreadable_offset(name, 0);
        disk.open_file(name)
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        if name != DIRECTORY_FILE || *self.failure_count.lock() == 0 {
            return self.inner.read_file(name);
        }
        self.open_file(name)?.read_at(0, &mut [0]).map(|()| None)
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.inner.replace_file(name, content)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        match *self.failure_count.lock() {
            0 => self.inner.remove_file(name),
            _ => Err(io::Error::other("the disk is failing")),
        }
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.inner.erase_file(name)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.inner.list_files(prefix)
    }
}

#[test]
fn client_keeps_running_after_transient_read_errors_of_the_directory() {
    for (expected_failure_count, is_restarted) in [(1, false), (5, false), (1, true), (5, true)] {
        let (mut network, failure_count) = (Network::new(1), Arc::<Mutex<usize>>::default());
        let disk_failure_count = failure_count.clone();
        let wrap_environment = move |environment: Environment| Environment {
            disk: Arc::new(FlakyDisk { inner: environment.disk.clone(), failure_count: disk_failure_count.clone() }),
            ..environment
        };
        network.start_wrapped_client(|environment| create_client(environment, 1), wrap_environment);
        network.run_rounds(3.0);
        *failure_count.lock() = expected_failure_count;
        if is_restarted {
            network.simulation.restart_host(network.clients[1].host);
        }
        network.queue_message(0, 1, "text");
        network.run_rounds(12.0);
        // A running client must not read the file, since the records that it needs depend on its mail.
        let remaining_count = if is_restarted { 0 } else { expected_failure_count };
        assert_eq!((network.list_texts(1), *failure_count.lock()), (vec!["text".to_owned()], remaining_count));
    }
}
