//! When the allocator returns freed pages to the system.
//!
//! By default they stay for seconds, which adds a tenth or more to the memory of a crowded pass. Returned at once, they would
//! cost a fast link a third of its time in page faults. So only a crowd of slow links has them returned at once.
//! journal/packet-loop.md has the measurements.

use std::ffi::c_long;

use mimalloc::sys::mi_option_purge_delay;

#[derive(Default)]
pub struct PagePurge {
    /// `Some` while pages are returned at once.
    normal_delay_ms: Option<c_long>,
}

impl PagePurge {
    pub fn set_immediate(&mut self, is_immediate: bool) {
        if is_immediate && self.normal_delay_ms.is_none() {
            self.normal_delay_ms = Some(mimalloc::option_get(mi_option_purge_delay));
            mimalloc::option_set(mi_option_purge_delay, 0);
        } else if let Some(delay_ms) = self.normal_delay_ms.take_if(|_| !is_immediate) {
            mimalloc::option_set(mi_option_purge_delay, delay_ms);
        }
    }
}
