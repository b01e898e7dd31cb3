//! When each node's first planned contact began. A revised plan drops past contacts, so a station keeps these times.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::plan::ContactPlan;

use crate::fleet::files::replace_file;

const FILE_NAME: &str = "first-contacts.json";

pub(crate) struct FirstContacts {
    path: PathBuf,
    /// By node name. Only contacts that have begun, because a revision may postpone the others.
    started_at: BTreeMap<String, Timestamp>,
    is_saved: bool,
}

impl FirstContacts {
    /// Without a readable file, the times start again from the present plan.
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let started_at = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        Self { path, started_at: started_at.unwrap_or_default(), is_saved: true }
    }

    /// Saves the first contacts of `plan` that have begun by `now`. Returns, by node index, the start of the first
    /// contact in `plan` or in any earlier one.
    pub fn update_times(&mut self, fleet: &Fleet, plan: &ContactPlan, now: Timestamp) -> Vec<Option<Timestamp>> {
        let mut times = Vec::new();
        for (id, member) in (0..).map(NodeId).zip(&fleet.nodes) {
            let planned_at = plan.iter_contacts(id, Timestamp::MIN, Timestamp::MAX).next().map(|it| it.start_at);
            let known_at = self.started_at.get(&member.name).copied();
            let first_at = known_at.into_iter().chain(planned_at).min();
            if let Some(time) = first_at.filter(|time| *time <= now && first_at != known_at) {
                self.started_at.insert(member.name.clone(), time);
                self.is_saved = false;
            }
            times.push(first_at);
        }
        if !self.is_saved {
            let bytes = serde_json::to_vec(&self.started_at).expect("names and integers are valid JSON");
            let result = replace_file(&self.path, &bytes);
            self.is_saved = result.inspect_err(|error| tracing::warn!("{error:#}")).is_ok();
        }
        times
    }
}
