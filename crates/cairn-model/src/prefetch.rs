//! Hints that load memory into the processor's cache. The loads of several hints overlap, unlike those of dependent reads.

use std::sync::Arc;

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading all of `value`, but nothing that it points to. It changes no result.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// As [`prefetch_value`], with the reference counts that precede the value.
#[inline]
pub fn prefetch_shared<T>(value: &Arc<T>) {
    let count_bytes = 2 * size_of::<usize>();
    prefetch_bytes(Arc::as_ptr(value).cast::<i8>().wrapping_sub(count_bytes), count_bytes + size_of::<T>());
}

#[inline]
fn prefetch_bytes(start: *const i8, size_bytes: usize) {
    // The address of an empty slice is not mapped, so a hint would search the page table each time.
    if size_bytes == 0 {
        return;
    }
    let padding_bytes = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..padding_bytes + size_bytes).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and the instruction faults on no address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
