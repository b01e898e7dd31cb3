//! Contact plans from other tools, and the assessment of a plan before it is published.

mod assessment;
mod hdtn;
mod import;
mod ion;
#[cfg(test)]
mod tests;

pub use assessment::{Assessment, MAX_LOAD, RobotAssessment, StationAssessment, assess_plan};
pub use import::{ImportOptions, ImportedPlan, PlanFormat, import_plan};
