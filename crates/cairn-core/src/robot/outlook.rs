//! What a robot will ask of its coming passes for one intent, from which [`crate::progress`] predicts their gains.

use cairn_model::Timestamp;
use cairn_model::grid::Region;
use cairn_model::plan::Contact;

use super::air_time::AirTime;
use super::download_budget::DownloadBudget;
use super::forecast::{Downloads, list_targets};
use super::issued_demands::IssuedDemands;
use crate::contacts::get_payload_rate;
use crate::intents::Intents;
use crate::planner::score::get_reference_score;
use crate::progress::{MAX_PASS_COUNT, Outlook, PRICE_STEP_COUNT, PassTerms};
use crate::services::Services;

/// The state that an outlook is computed from.
pub struct OutlookView<'a> {
    pub services: &'a Services,
    pub intents: &'a Intents,
    pub issued_demands: &'a IssuedDemands,
    pub budget: &'a DownloadBudget,
    pub air_time: &'a AirTime,
}

impl OutlookView<'_> {
    /// Returns `None` if no current intent has `name`.
    pub fn compute_outlook(&self, name: &str, now: Timestamp) -> Option<Outlook> {
        let context = &self.services.context;
        let intent = self.intents.iter_current(now).find(|intent| intent.name == name)?;
        let contacts = context.config.plan.iter_contacts(context.id(), now, Timestamp::MAX).take(MAX_PASS_COUNT);
        let passes: Vec<_> = contacts.map(|contact| self.compute_terms(contact, now)).collect();
        let is_scarce =
            self.budget.get_limit().is_some() || passes.first().is_some_and(|pass| pass.contact.is_half_duplex);
        let weight = self.compute_weight(&intent.region, if is_scarce { Downloads::Scarce } else { Downloads::Ample });
        Some(Outlook {
            now,
            declared_at: intent.declared_at,
            weight: weight / get_reference_score(&context.config),
            uplink_price: self.services.records.get_activity(context.id()).uplink_price,
            passes,
            demand_times: self.issued_demands.list_issue_times(intent),
        })
    }

    /// Returns the mean, over the cells of `region`, of the summed weights of the targets there.
    fn compute_weight(&self, region: &Region, downloads: Downloads) -> f32 {
        let (fleet, mut weight) = (self.services.context.fleet(), 0.0);
        for target in list_targets(self.services, self.intents, downloads) {
            let masks = target.iter_tiles(fleet).filter_map(|(tile, mask)| Some(*mask & *region.tiles.get(tile)?));
            weight += target.compute_weight() * masks.map(|mask| mask.count_cells()).sum::<usize>() as f32;
        }
        weight / region.count_cells().max(1) as f32
    }

    fn compute_terms(&self, contact: &Contact, now: Timestamp) -> PassTerms {
        let context = &self.services.context;
        let start_at = contact.start_at.max(now);
        let bytes_per_ms = get_payload_rate(contact, contact.get_peer(context.id()));
        let link_bytes = (contact.end_at - start_at) as f64 * bytes_per_ms;
        let capacity_bytes = link_bytes.min(self.budget.compute_available_bytes(start_at, start_at) as f64);
        let budget_price = self.budget.compute_declared_price(context.tuning().typical_size_bytes, start_at);
        let compute_price = |step_index| {
            if !contact.is_half_duplex {
                return budget_price;
            }
            let download_bytes = capacity_bytes * (step_index as f64 + 0.5) / PRICE_STEP_COUNT as f64;
            let upload_bytes = link_bytes - download_bytes;
            budget_price.max(self.air_time.predict_download_price(context, bytes_per_ms, download_bytes, upload_bytes))
        };
        PassTerms { contact: *contact, bytes_per_ms, capacity_bytes, prices: std::array::from_fn(compute_price) }
    }
}
