//! Where a published file meets the previous plan.

use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::plan::Contact;

use super::list_passes;

/// Returns the time from which a file of `contacts` replaces the previous plan: `start_at`, or else its first pass.
pub fn find_file_start(fleet: &Fleet, contacts: &[Contact], start_at: Option<Timestamp>) -> Timestamp {
    start_at.or_else(|| list_passes(fleet, contacts).iter().map(|pass| pass.start_at).min()).unwrap_or(Timestamp::MAX)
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
