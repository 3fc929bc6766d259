//! The C functions that Rust's standard library calls on WASI, and the module's exports. See journal/browser.md for why no C
//! library is linked. If this file lacks a function, the module fails to start with an error that names it.

#![allow(unsafe_code, non_upper_case_globals, reason = "these are C's symbols")]

use std::alloc::{GlobalAlloc, Layout, alloc, dealloc};
use std::ffi::{c_char, c_int, c_long};
use std::ptr::null_mut;
use std::sync::{Mutex, MutexGuard, PoisonError};

use dlmalloc::Dlmalloc;
use zeroizing_alloc::ZeroAlloc;

/// Rust's default. A thread's local storage is at the end of its stack.
const STACK_BYTES: usize = 2 << 20;
/// The bytes before a block of `malloc`, which hold its layout. It is also the least alignment.
const HEADER_BYTES: usize = 16;
const ENOMEM: c_int = 48;
const ENOTSUP: c_int = 58;

#[link(wasm_import_module = "host")]
unsafe extern "C" {
    fn start_thread(function: usize, argument: usize, stack_end: usize);
    fn write_log(text: *const u8, length: usize);
    safe fn get_clock_millis(is_monotonic: bool) -> f64;
}

struct Heap(Mutex<Dlmalloc>);

impl Heap {
    fn lock_heap(&self) -> MutexGuard<'_, Dlmalloc> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

// SAFETY: `Dlmalloc` has the contract of `GlobalAlloc`, and the mutex allocates nothing.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { self.lock_heap().malloc(layout.size(), layout.align()) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { self.lock_heap().free(block, layout.size(), layout.align()) }
    }
}

/// Wipes all freed heap memory, as the native program does.
#[global_allocator]
static ALLOCATOR: ZeroAlloc<Heap> = ZeroAlloc(Heap(Mutex::new(Dlmalloc::new())));

#[unsafe(no_mangle)]
extern "C" fn run_main() {
    crate::run_client();
}

#[unsafe(no_mangle)]
extern "C" fn run_thread(function: extern "C" fn(usize) -> usize, argument: usize) {
    function(argument);
}

// SAFETY: The callers of all functions below keep the contracts that POSIX states for them.

#[unsafe(no_mangle)]
#[thread_local]
static mut errno: c_int = 0;

/// Returns null on failure. The block is one alignment after the start of its allocation, whose layout precedes it.
fn allocate_block(size: usize, alignment: usize) -> *mut u8 {
    let offset = alignment.max(HEADER_BYTES);
    let Ok(layout) = Layout::from_size_align(size.saturating_add(offset), offset) else { return null_mut() };
    // SAFETY: The layout is not empty, and the header lies within its first `offset` bytes.
    unsafe {
        let start = alloc(layout);
        if start.is_null() {
            return start;
        }
        start.add(offset - HEADER_BYTES).cast::<Layout>().write(layout);
        start.add(offset)
    }
}

#[unsafe(no_mangle)]
extern "C" fn malloc(size: usize) -> *mut u8 {
    allocate_block(size, 1)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn posix_memalign(output: *mut *mut u8, alignment: usize, size: usize) -> c_int {
    let block = allocate_block(size, alignment);
    unsafe { output.write(block) };
    if block.is_null() { ENOMEM } else { 0 }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn free(block: *mut u8) {
    if !block.is_null() {
        unsafe {
            let layout = block.sub(HEADER_BYTES).cast::<Layout>().read();
            dealloc(block.sub(layout.align()), layout);
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn realloc(block: *mut u8, size: usize) -> *mut u8 {
    let new_block = malloc(size);
    if !block.is_null() && !new_block.is_null() {
        unsafe {
            let layout = block.sub(HEADER_BYTES).cast::<Layout>().read();
            new_block.copy_from_nonoverlapping(block, size.min(layout.size() - layout.align()));
            free(block);
        }
    }
    new_block
}

/// It must not compare slices, which would call this function.
#[unsafe(no_mangle)]
unsafe extern "C" fn memcmp(left: *const u8, right: *const u8, length: usize) -> c_int {
    let read_word = |start: *const u8, offset| unsafe { start.add(offset).cast::<u64>().read_unaligned() };
    let mut offset = 0;
    while offset + 8 <= length && read_word(left, offset) == read_word(right, offset) {
        offset += 8;
    }
    let subtract_bytes = |offset| unsafe { c_int::from(*left.add(offset)) - c_int::from(*right.add(offset)) };
    (offset..length).map(subtract_bytes).find(|&difference| difference != 0).unwrap_or(0)
}

/// The volatile read keeps the compiler from replacing the loop with a call of this function.
#[unsafe(no_mangle)]
unsafe extern "C" fn strlen(text: *const u8) -> usize {
    (0..).take_while(|&offset| unsafe { text.add(offset).read_volatile() } != 0).count()
}

/// Defines functions of one `f32` by those of `libm`.
macro_rules! define_math_functions {
    ($($name:ident),*) => {$(
        #[unsafe(no_mangle)]
        extern "C" fn $name(value: f32) -> f32 {
            libm::$name(value)
        }
    )*};
}

define_math_functions!(expf, log2f, sinf);

/// The stack is never freed, and the thread's destructors never run, because no thread ends before the program.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(thread: *mut usize, _attributes: usize, function: usize, argument: usize) -> c_int {
    let stack = unsafe { alloc(Layout::new::<[u128; STACK_BYTES / 16]>()) };
    if stack.is_null() {
        return ENOMEM;
    }
    unsafe {
        thread.write(stack.addr());
        start_thread(function, argument, stack.addr() + STACK_BYTES);
    }
    0
}

#[unsafe(no_mangle)]
extern "C" fn pthread_join(_thread: usize, _output: usize) -> c_int {
    ENOTSUP
}

/// Defines functions that succeed without an effect, since all threads have the same attributes and none ends.
macro_rules! define_ineffective_functions {
    ($($name:ident($($argument:ty),*)),*) => {$(
        #[unsafe(no_mangle)]
        extern "C" fn $name($(_: $argument),*) -> c_int {
            0
        }
    )*};
}

define_ineffective_functions!(
    pthread_attr_init(usize),
    pthread_attr_destroy(usize),
    pthread_attr_setstacksize(usize, usize),
    pthread_detach(usize),
    pthread_setspecific(u32, usize),
    pthread_key_delete(u32),
    sched_yield()
);

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_key_create(key: *mut u32, _destructor: usize) -> c_int {
    // The standard library takes 0 for a key that does not exist yet.
    unsafe { key.write(1) };
    0
}

#[repr(C)]
struct Timespec {
    seconds: i64,
    nanoseconds: i32,
}

/// A clock's identifier is the address of one of these.
#[unsafe(no_mangle)]
static _CLOCK_REALTIME: u8 = 0;
#[unsafe(no_mangle)]
static _CLOCK_MONOTONIC: u8 = 1;

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: &u8, output: *mut Timespec) -> c_int {
    let time = std::time::Duration::from_secs_f64(get_clock_millis(*clock == _CLOCK_MONOTONIC) / 1000.0);
    unsafe { output.write(Timespec { seconds: time.as_secs() as i64, nanoseconds: time.subsec_nanos() as i32 }) };
    0
}

/// Only the message of a panic is written.
#[unsafe(no_mangle)]
unsafe extern "C" fn write(_descriptor: c_int, text: *const u8, length: usize) -> isize {
    unsafe { write_log(text, length) };
    length as isize
}

/// The standard library repeats a call that has written only the first part.
#[unsafe(no_mangle)]
unsafe extern "C" fn writev(descriptor: c_int, parts: *const [usize; 2], count: c_int) -> isize {
    let mut parts =
        unsafe { std::slice::from_raw_parts(parts, count as usize) }.iter().filter(|[_, length]| *length > 0);
    parts.next().map_or(0, |&[text, length]| unsafe { write(descriptor, text as *const u8, length) })
}

/// An error has no description, so the standard library shows only its number.
#[unsafe(no_mangle)]
unsafe extern "C" fn strerror_r(_number: c_int, output: *mut c_char, _length: usize) -> c_int {
    unsafe { output.write(0) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getcwd(_output: *mut c_char, _length: usize) -> *mut c_char {
    unsafe { errno = ENOTSUP };
    null_mut()
}

#[unsafe(no_mangle)]
extern "C" fn sysconf(_name: c_int) -> c_long {
    -1
}

#[unsafe(no_mangle)]
extern "C" fn getenv(_name: *const c_char) -> *mut c_char {
    null_mut()
}

#[unsafe(no_mangle)]
extern "C" fn abort() -> ! {
    core::arch::wasm32::unreachable()
}
