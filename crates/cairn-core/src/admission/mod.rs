//! Who gets space: puts and offers that wait for it, the decision on each offered payload, and the choice of what to evict.
//!
//! [`offers::decide_offer`] and [`eviction::select_victims`] change nothing; their callers apply the results. Custody is
//! never a candidate for eviction (invariant I4).

pub mod eviction;
pub mod news;
pub mod offers;
pub mod relay_rank;
pub mod waiting;
