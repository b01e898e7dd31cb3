//! Contact plans from other tools, and the assessment of a plan before it is published.

mod assessment;
mod beams;
mod comparison;
mod hdtn;
mod import;
mod ion;
mod mistakes;
mod splice;
#[cfg(test)]
mod tests;

pub use assessment::{Assessment, MAX_LOAD, RobotAssessment, StationAssessment, assess_plan, list_passes};
pub use beams::{BeamAssessment, assess_beams};
pub use comparison::{PlanComparison, compare_plans};
pub use import::{ImportOptions, ImportedPlan, PlanFormat, import_plan};
pub use mistakes::{Findings, find_mistakes};
pub(crate) use splice::{clip_contacts, find_file_start};
