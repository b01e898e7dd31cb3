//! An archive's [runs](cairn_model::item_run): a second, derived copy of its spatial index, which bounds the cost of a query.
//!
//! The [`RunSealer`] builds them in the background, one key and period at a time, so a start and a migration wait for none.
//! A query reads directly whatever has no valid run, and so is right at every stage of that work.

mod pages;
mod rows;
mod rules;
mod scan;
mod sealer;
mod summaries;

pub use self::pages::SharedSnapshot;
pub use self::scan::{RunScan, RunSource};
pub use self::sealer::{RunLimits, RunSealer, SealerProgress};
pub(crate) use self::summaries::list_unheld_summaries;
