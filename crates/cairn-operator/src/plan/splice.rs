//! Where a published file meets the previous plan.

use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::plan::{Contact, MAX_PLAN_GAP_MS};

use super::list_passes;

/// Returns the time from which a file of `contacts` replaces the previous plan: `start_at`, or else its first pass. A
/// permanent link, such as a docked robot's, may have its real start date, so it counts only if there is nothing shorter.
pub fn find_file_start(fleet: &Fleet, contacts: &[Contact], start_at: Option<Timestamp>) -> Timestamp {
    let get_rank = |pass: &Contact| (pass.end_at - pass.start_at > MAX_PLAN_GAP_MS, pass.start_at);
    let find_first_pass = || list_passes(fleet, contacts).into_iter().min_by_key(get_rank);
    start_at.or_else(|| Some(find_first_pass()?.start_at)).unwrap_or(Timestamp::MAX)
}

/// Returns the part of each contact that lies in `period`.
pub fn clip_contacts(contacts: &[Contact], period: Range<Timestamp>) -> impl Iterator<Item = Contact> {
    let clipped = contacts.iter().map(move |contact| Contact {
        start_at: contact.start_at.max(period.start),
        end_at: contact.end_at.min(period.end),
        ..*contact
    });
    clipped.filter(|contact| contact.start_at < contact.end_at)
}
