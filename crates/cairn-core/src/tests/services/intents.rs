use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::value::KindSet;

use super::create_context;
use crate::delivery::named::NamedPayloads;
use crate::driver::{Intent, RequestError};
use crate::intents::Intents;
use crate::link::connection::Link;
use crate::link::table::LinkTable;
use crate::tests::harness::*;

fn create_intent(name: &str) -> Intent {
    Intent {
        name: name.into(),
        region: Default::default(),
        kinds: KindSet(0b10),
        named: AliasSet::from_iter([create_alias(3)]),
        expected_at: START,
        probability: None,
        declared_at: START,
        legs: Vec::new(),
        expires_at: Some(START + 1),
        document: "{}".into(),
    }
}

#[test]
fn restored_intent_equals_the_declared_one_until_it_expires() {
    let mut intents = Intents::default();
    intents.declare_intent(create_intent("first")).unwrap();
    let mut restored = Intents::default();
    restored.restore_entry("first".into(), intents.encode_entry("first").unwrap().into());
    assert!(restored.iter_current(START).eq([&create_intent("first")]));
    assert_eq!(restored.iter_current(START + 1).count(), 0);
    assert_eq!(restored.withdraw_intent("second"), Err(RequestError::UnknownIntent("second".into())));
}

#[test]
fn named_payload_is_queued_once_when_it_is_here() {
    let context = create_context(SATELLITE);
    let mut links = LinkTable::default();
    links.insert(Link::new(&context, SECOND_ROBOT, Role::Robot));
    let mut named = NamedPayloads::default();
    named.set_named(SECOND_ROBOT, &[0, 7].map(create_alias).into_iter().collect());
    [0, 2, 0].into_iter().for_each(|sequence| named.submit_item(&context, &mut links, &create_item(sequence)));
    let link = &links[SECOND_ROBOT];
    assert_eq!(
        (link.queue().collect_aliases(), link.queue().count_waiting()),
        (AliasSet::from_iter([create_alias(0)]), 1)
    );
}
