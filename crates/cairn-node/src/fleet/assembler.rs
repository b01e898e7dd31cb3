//! Turns operator records, in any order, into the fleet and the plan of one node.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::plan::ContactPlan;
use cairn_model::record::{Audience, Record, RecordKind};

use super::Keyring;
use super::manifest::Manifest;
use super::pages::{PageSet, Section};
use super::slices::{decode_slice, get_plan_audience};

pub struct Assembler {
    keyring: Arc<Keyring>,
    plan_audience: Audience,
    fleet: Document<Fleet>,
    plan: Document<ContactPlan>,
}

#[derive(Default)]
pub struct Changes {
    pub fleet: Option<Arc<Fleet>>,
    pub plan: Option<Arc<ContactPlan>>,
}

/// Pages, and the value last decoded from them.
struct Document<T> {
    pages: PageSet,
    value: Arc<T>,
    is_stale: bool,
}

impl<T> Document<T> {
    fn new(pages: PageSet, value: T) -> Self {
        Self { pages, value: Arc::new(value), is_stale: false }
    }

    fn insert_page(&mut self, record: &Record) {
        if self.pages.is_newer(record) {
            self.pages.insert(record.clone());
            self.is_stale = true;
        }
    }

    fn refresh_value(&mut self, decode: impl FnOnce(&PageSet, &T) -> Result<T>) -> Option<Arc<T>> {
        if !std::mem::take(&mut self.is_stale) {
            return None;
        }
        let value = decode(&self.pages, &self.value)
            .inspect_err(|error| tracing::error!("keeping the previous manifest or plan: {error:#}"));
        self.value = Arc::new(value.ok()?);
        Some(self.value.clone())
    }
}

impl Assembler {
    pub(super) fn new(node: NodeId, keyring: Arc<Keyring>, manifest: PageSet, slice: PageSet) -> Result<Self> {
        let fleet = apply_manifest(&manifest, &keyring)?;
        let member = fleet.nodes.get(node.index()).context("the manifest is older than this node's certificate")?;
        let plan_audience = get_plan_audience(node, member.role);
        let plan = ContactPlan::new(decode_slice(&slice, plan_audience)?);
        Ok(Self { keyring, plan_audience, fleet: Document::new(manifest, fleet), plan: Document::new(slice, plan) })
    }

    /// Takes a record whose signature the caller has verified. Ignores old versions, other nodes' slices, and sections
    /// of later releases.
    pub fn apply_record(&mut self, record: &Record) -> Result<()> {
        let key = record.key;
        ensure!(
            key.kind == RecordKind::OPERATOR && key.author == NodeId::OPERATOR,
            "{key:?} is not an operator record"
        );
        match (Section::from_key(key), key.split_operator_subject().0) {
            (Some(Section::Plan), audience) if audience == self.plan_audience => self.plan.insert_page(record),
            (Some(Section::Plan) | None, _) => {}
            (Some(_), _) => self.fleet.insert_page(record),
        }
        Ok(())
    }

    /// Decodes what changed since the last call, and updates the keyring.
    pub fn take_changes(&mut self) -> Changes {
        let fleet = self.fleet.refresh_value(|pages, previous| {
            let mut fleet = apply_manifest(pages, &self.keyring)?;
            // An unchanged area keeps the cells that were already computed for it.
            let previous_areas: HashMap<_, _> = previous.areas.iter().map(|area| (&area.name, area)).collect();
            let areas = fleet.areas.iter().map(|area| {
                previous_areas.get(&area.name).copied().filter(|other| other.geometry == area.geometry).unwrap_or(area)
            });
            fleet.areas = areas.cloned().collect();
            Ok(fleet)
        });
        let plan = self.plan.refresh_value(|pages, _| decode_slice(pages, self.plan_audience).map(ContactPlan::new));
        Changes { fleet, plan }
    }

    pub fn get_fleet(&self) -> Arc<Fleet> {
        self.fleet.value.clone()
    }

    pub fn get_plan(&self) -> Arc<ContactPlan> {
        self.plan.value.clone()
    }

    /// Returns the number of the newest manifest of which this node holds a page.
    pub fn get_manifest_number(&self) -> u64 {
        self.fleet.pages.get_number()
    }

    /// Returns the number of the newest plan of which this node holds a page, or 0.
    pub fn get_plan_number(&self) -> u64 {
        self.plan.pages.get_number()
    }
}

fn apply_manifest(pages: &PageSet, keyring: &Keyring) -> Result<Fleet> {
    let manifest = Manifest::decode(pages)?;
    let fleet = manifest.to_fleet()?;
    keyring.set_members(manifest.members);
    Ok(fleet)
}
