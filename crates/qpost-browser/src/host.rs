//! The functions that `web/rust-thread.js` gives to each thread. All but [`Channel::send_message`] block.

#![allow(unsafe_code, reason = "a call of an imported function is unsafe")]

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_environment::File;

use crate::disk::Volume;

#[link(wasm_import_module = "host")]
unsafe extern "C" {
    fn send_message(channel: u32, id: u32, data: *const u8, length: usize);
    fn wait_for_message(channel: u32) -> usize;
    /// Copies the message whose length `wait_for_message` has returned, and returns its identifier.
    fn take_message(channel: u32, output: *mut u8, length: usize) -> u32;
    fn call_volume(volume: u32, operation: u32, number: u32, offset: f64, data: *const u8, length: usize) -> f64;
}

/// A queue of messages in each direction. Each has one receiving thread.
#[derive(Clone, Copy)]
pub enum Channel {
    /// To the WebSocket. The identifier is the number of a link.
    Bridge,
    /// To the page. The identifier is that of a request, or 0 for the client's exit.
    Page,
}

impl Channel {
    pub fn send_message(self, id: u32, data: &[u8]) {
        // SAFETY: The host reads only `data`, and only during the call.
        unsafe { send_message(self as u32, id, data.as_ptr(), data.len()) }
    }

    /// Returns the identifier and the data of the next message.
    pub fn receive_message(self) -> (u32, Vec<u8>) {
        // SAFETY: The function has no pointer argument.
        let mut data = vec![0; unsafe { wait_for_message(self as u32) }];
        // SAFETY: The host writes at most `data.len()` bytes, and only during the call.
        (unsafe { take_message(self as u32, data.as_mut_ptr(), data.len()) }, data)
    }
}

/// The indices of `OPERATIONS` in `web/volume.js`.
#[derive(Clone, Copy, Debug)]
enum Operation {
    List,
    Open,
    Remove,
    Read,
    Write,
    GetLength,
    SetLength,
    Sync,
}

/// The result of an operation that has exceeded the quota. Every other failure has a lower one.
const QUOTA_RESULT: f64 = -1.0;
/// The most files that one listing returns.
const MAX_LISTED_COUNT: usize = 4096;

/// A directory of the origin private file system. Its worker runs one operation at a time.
#[derive(Clone)]
pub struct OpfsVolume(Arc<Mutex<u32>>);

impl OpfsVolume {
    pub fn new(index: u32) -> Self {
        Self(Arc::new(Mutex::new(index)))
    }

    /// # Safety
    /// `data` must be valid for reads, and for `List` and `Read` also for writes.
    unsafe fn call_with_data(
        &self,
        operation: Operation,
        number: u32,
        offset: u64,
        data: *const [u8],
    ) -> io::Result<u64> {
        let index = self.0.lock();
        // SAFETY: The host accesses only `data`, and only during the call.
        match unsafe { call_volume(*index, operation as u32, number, offset as f64, data.cast(), data.len()) } {
            result if result >= 0.0 => Ok(result as u64),
            QUOTA_RESULT => {
                Err(io::Error::new(io::ErrorKind::QuotaExceeded, "the browser's storage for this site is full"))
            }
            _ => Err(io::Error::other(format!("the browser's storage has failed in operation {operation:?}"))),
        }
    }

    fn call_operation(&self, operation: Operation, number: u32, offset: u64) -> io::Result<u64> {
        // SAFETY: An empty slice is valid for every access.
        unsafe { self.call_with_data(operation, number, offset, &[]) }
    }
}

impl Volume for OpfsVolume {
    fn list_numbers(&self) -> io::Result<Vec<u32>> {
        let mut numbers = vec![[0; 4]; MAX_LISTED_COUNT];
        // SAFETY: The buffer is borrowed mutably.
        let count = unsafe { self.call_with_data(Operation::List, 0, 0, &raw mut *numbers.as_flattened_mut()) }?;
        Ok(numbers.into_iter().take(count as usize).map(u32::from_le_bytes).collect())
    }

    fn open_file(&self, number: u32) -> io::Result<Arc<dyn File>> {
        self.call_operation(Operation::Open, number, 0)?;
        Ok(Arc::new(OpfsFile { volume: self.clone(), number }))
    }

    fn remove_file(&self, number: u32) -> io::Result<()> {
        self.call_operation(Operation::Remove, number, 0).map(drop)
    }
}

struct OpfsFile {
    volume: OpfsVolume,
    number: u32,
}

impl File for OpfsFile {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        // SAFETY: `output` is borrowed mutably.
        let length = unsafe { self.volume.call_with_data(Operation::Read, self.number, offset, &raw mut *output) }?;
        if length == output.len() as u64 { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        // An empty write would extend the file.
        if data.is_empty() {
            return Ok(());
        }
        // SAFETY: `Write` only reads `data`.
        unsafe { self.volume.call_with_data(Operation::Write, self.number, offset, data) }.map(drop)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.volume.call_operation(Operation::GetLength, self.number, 0)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.volume.call_operation(Operation::SetLength, self.number, length).map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        self.volume.call_operation(Operation::Sync, self.number, 0).map(drop)
    }

    /// The browser gives the file's handle to one worker, and `NumberedDisk` has the locks within this program.
    fn try_lock(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
