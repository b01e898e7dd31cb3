//! The operator's tools: the directory that signs manifests and plans, the files that operators write, visibility
//! from orbits, and the choice, import and assessment of plans. Nothing here runs on a node, or uses the testbed.

pub mod areas;
pub mod beams;
pub mod choice;
pub mod contacts;
pub mod kinds;
pub mod nodes;
pub mod options;
pub mod orbit;
pub mod plan;
pub mod sites;
pub mod table;

mod authority;
mod directory;

pub use directory::{
    DroppedPlan, Enrolment, Operator, PlanDraft, PullReport, QueuedPlans, ROOT_KEY_FILE, SIGNING_KEY_FILE,
};
