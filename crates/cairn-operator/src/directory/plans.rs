//! Signing of contact plans. A published file is spliced into the previous plan, and the result is signed as a whole.

use anyhow::{Result, bail, ensure};
use cairn_model::Timestamp;
use cairn_model::fleet::Role;
use cairn_model::plan::{Beams, Contact, ContactPlan, MAX_BEAM_COUNT};
use cairn_model::record::{Audience, Record};
use cairn_node::fleet::delegation::GENERATION_SPAN;
use cairn_node::fleet::manifest::format_time;
use cairn_node::fleet::pages::{PageSet, Section};
use cairn_node::fleet::slices::{
    PlanHistory, decode_history, decode_slice, encode_slice, get_first_page, get_plan_id, has_unknown_fields,
};

use super::{LATER_RELEASE_MESSAGE, Operator, choose_next_number};
use crate::plan::{clip_contacts, find_file_start, list_passes};

/// A station that has missed more plans than this refuses the next one until `cairn fleet pull`.
const MAX_ANCESTOR_COUNT: usize = 256;

/// What to do with a *queued* plan: one that is signed, and starts after both the present and the new file's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueuedPlans {
    /// Keep it, and fail if the new file has passes after its start.
    KeepUnlessOverlapped,
    /// Keep it, and apply the new file only until its start.
    Keep,
    Discard,
}

/// The whole plan that would result from publishing a file.
#[derive(Clone, Debug)]
pub struct PlanDraft {
    pub contacts: Vec<Contact>,
    /// Those of the previous plan, unless the caller replaces them. They apply to all `contacts`, queued ones too.
    pub beams: Beams,
    /// The start of the first queued plan, whether it is kept or discarded.
    pub queued_start_at: Option<Timestamp>,
    file_starts: Vec<Timestamp>,
}

impl PlanDraft {
    /// Returns the plan in `pages`, to be signed again.
    pub(super) fn from_pages(pages: &PageSet) -> Result<Self> {
        ensure!(!pages.iter().any(has_unknown_fields), "the plan {LATER_RELEASE_MESSAGE}");
        let plan = decode_slice(pages, Audience::Stations)?;
        let history = get_first_page(pages).map_or(Ok(None), decode_history)?.unwrap_or_default();
        let (contacts, beams) = (plan.contacts().to_vec(), plan.beams().clone());
        Ok(Self { contacts, beams, queued_start_at: None, file_starts: history.file_starts })
    }
}

impl Operator {
    pub fn decode_plan(&self) -> Result<ContactPlan> {
        decode_slice(&self.plan_pages, Audience::Stations)
    }

    pub fn list_contacts(&self) -> Result<Vec<Contact>> {
        Ok(self.decode_plan()?.contacts().to_vec())
    }

    /// Returns the plan in which `contacts` apply from [`find_file_start`]. The previous plan's contacts between `now` and
    /// then are kept, so that next week's plan does not cancel this week's. Without `start_at`, a permanent link
    /// that begins earlier applies from its own start.
    pub fn draft_plan(
        &self,
        start_at: Option<Timestamp>,
        contacts: &[Contact],
        now: Timestamp,
        queued_plans: QueuedPlans,
    ) -> Result<PlanDraft> {
        ensure!(!self.plan_pages.iter().any(has_unknown_fields), "the plan {LATER_RELEASE_MESSAGE}");
        let fleet = self.get_fleet()?;
        let previous_plan = self.decode_plan()?;
        let previous = previous_plan.contacts();
        let file_start_at = find_file_start(&fleet, contacts, start_at);
        let file_end_at = list_passes(&fleet, contacts).iter().map(|pass| pass.end_at).fold(now, Timestamp::max);
        let mut file_starts = match self.decode_history()? {
            Some(history) => history.file_starts,
            // The first release did not record where its files start, so passes after the new file count as queued.
            None => {
                let starts = list_passes(&fleet, previous).into_iter().map(|pass| pass.start_at);
                Vec::from_iter(starts.filter(|start_at| *start_at >= file_end_at).min())
            }
        };
        let queued_start_at = file_starts.iter().copied().find(|start_at| *start_at > file_start_at.max(now));
        let replaced_until = match (queued_start_at, queued_plans) {
            (None, _) | (_, QueuedPlans::Discard) => Timestamp::MAX,
            (Some(queued_at), QueuedPlans::KeepUnlessOverlapped) if file_end_at > queued_at => bail!(
                "the file has passes until {}, but a queued plan starts at {}; pass --keep-queued to apply the file only \
                 until then, or --discard-queued",
                format_time(file_end_at),
                format_time(queued_at)
            ),
            (Some(queued_at), _) => queued_at,
        };
        file_starts.retain(|start_at| *start_at > now && !(file_start_at..replaced_until).contains(start_at));
        file_starts.push(file_start_at);
        file_starts.sort_unstable();

        let replacing_from = start_at.unwrap_or(Timestamp::MIN);
        let early_links: Vec<_> = clip_contacts(contacts, replacing_from.max(now)..file_start_at).collect();
        let clip_earlier = |contact: &Contact| {
            let is_same_pair = |link: &&Contact| {
                [[link.node_a, link.node_b], [link.node_b, link.node_a]].contains(&[contact.node_a, contact.node_b])
            };
            let replaced_at = early_links.iter().filter(is_same_pair).map(|link| link.start_at).min();
            clip_contacts(&[*contact], Timestamp::MIN..replaced_at.unwrap_or(file_start_at)).next()
        };
        let earlier = previous.iter().filter_map(clip_earlier).filter(|contact| contact.end_at > now);
        let replacing = clip_contacts(contacts, replacing_from..replaced_until);
        let later = clip_contacts(previous, replaced_until..Timestamp::MAX);
        let contacts = earlier.chain(replacing).chain(later).collect();
        Ok(PlanDraft { contacts, beams: previous_plan.beams().clone(), queued_start_at, file_starts })
    }

    /// Replaces the whole plan with `contacts`, without beams.
    pub fn set_plan(&mut self, contacts: &[Contact]) -> Result<()> {
        self.set_plan_with_beams(contacts, Beams::new())
    }

    pub fn set_plan_with_beams(&mut self, contacts: &[Contact], beams: Beams) -> Result<()> {
        self.sign_plan(PlanDraft { contacts: contacts.to_vec(), beams, queued_start_at: None, file_starts: Vec::new() })
    }

    /// Takes the enrolled stations for the first deployment, unless the fleet has a plan or has been published.
    /// Returns whether that has changed the manifest.
    pub fn mark_first_deployment(&mut self) -> Result<bool> {
        let mut manifest = self.manifest.clone();
        let is_change = self.get_plan_number() == 0 && self.has_root_key() && manifest.mark_first_deployment();
        if is_change {
            self.commit_manifest(manifest, self.choose_manifest_number())?;
        }
        Ok(is_change)
    }

    /// Stations get all of the plan, and every other node its own contacts.
    pub fn sign_plan(&mut self, draft: PlanDraft) -> Result<()> {
        for contact in &draft.contacts {
            let is_enrolled = contact.node_a.max(contact.node_b).index() < self.manifest.members.len();
            ensure!(is_enrolled, "{contact:?} names a node that is not in the manifest");
        }
        for satellite in draft.beams.keys() {
            let role = self.manifest.members.get(satellite.index()).map(|member| member.to_member().role);
            ensure!(role == Some(Role::Satellite), "{satellite:?} has a beam, but is no satellite of the manifest");
        }
        let beam_count = draft.beams.len();
        ensure!(beam_count <= MAX_BEAM_COUNT, "the plan has {beam_count} beams; the limit is {MAX_BEAM_COUNT}");
        let mut ancestor_ids = self.decode_history()?.unwrap_or_default().ancestor_ids;
        ancestor_ids.extend(get_first_page(&self.plan_pages).map(get_plan_id));
        ancestor_ids.drain(..ancestor_ids.len().saturating_sub(MAX_ANCESTOR_COUNT));
        let history = PlanHistory { ancestor_ids, file_starts: draft.file_starts };

        let plan = ContactPlan::new(draft.contacts).with_beams(draft.beams);
        let number = choose_next_number(self.get_plan_number().max(self.get_generation() * GENERATION_SPAN));
        let bodies = encode_slice(&plan, Some(history));
        let station_pages = self.sign_slice(Audience::Stations, bodies, number).collect::<Result<_>>()?;
        self.commit_plan(station_pages, &plan)
    }

    /// Stores `station_pages`, which encode `plan`, and signs the other nodes' slices with the same number.
    pub(super) fn commit_plan(&mut self, station_pages: PageSet, plan: &ContactPlan) -> Result<()> {
        let mut pages = station_pages;
        let number = pages.get_number();
        for (node, _, _) in self.iter_members().filter(|(_, role, _)| *role != Role::Station) {
            let bodies = encode_slice(&plan.to_slice(node), None);
            for page in self.sign_slice(Audience::Node(node), bodies, number) {
                pages.insert(page?);
            }
        }
        self.write_plan_file(&pages)?;
        self.plan_pages = pages;
        self.update_bundles(|directory, node, role| self.write_slice(directory, node, role))
    }

    fn sign_slice(
        &self,
        audience: Audience,
        bodies: Vec<Vec<u8>>,
        number: u64,
    ) -> impl Iterator<Item = Result<Record>> {
        let pages = bodies.into_iter().zip(0..);
        pages.map(move |(body, index)| {
            self.keys.sign_page(Section::Plan.get_key(audience, index), number, &body, &self.manifest_pages)
        })
    }

    fn decode_history(&self) -> Result<Option<PlanHistory>> {
        get_first_page(&self.plan_pages).map_or(Ok(None), decode_history)
    }
}
