use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::message::Message;
use cairn_model::record_body::{Demand, EncodedTarget, Forecast, encode_region};
use prost::Message as _;

use super::create_context;
use super::link::flush_messages;
use crate::delivery::Deliveries;
use crate::link::connection::Link;
use crate::planner::index::TileIndex;
use crate::tests::harness::*;

#[test]
fn arrival_in_a_demanded_tile_is_offered_unless_the_robot_sent_it_or_has_gone() {
    let context = create_context(SATELLITE);
    let item = create_item(0);
    let target =
        EncodedTarget { probability: 1.0, tiles: encode_region(&item.cells.iter().collect()), ..Default::default() };
    let mut forecast = Forecast::default();
    forecast.targets.push(target);
    let demand = Demand { issued_at: START, forecast: forecast.encode_to_vec().into(), ..Demand::default() };
    for (sender, is_linked, expected_count) in [(STATION, true, 1), (SECOND_ROBOT, true, 0), (STATION, false, 0)] {
        let mut deliveries = Deliveries::default();
        let mut link = Link::new(&context, SECOND_ROBOT, Role::Robot);
        deliveries.set_demand(&context, SECOND_ROBOT, demand.clone());
        if !is_linked {
            deliveries.remove_robot(SECOND_ROBOT);
        }
        deliveries.add_arrival(&item, Some(sender), START);
        deliveries.deliver_arrivals(&context, &TileIndex::from_items([&item], context.fleet()), &mut link, false);
        let offers =
            flush_messages(&mut link, START).into_iter().filter(|message| matches!(message, Message::Offer(_)));
        assert_eq!(offers.count(), expected_count);
        assert_eq!(link.queue().collect_aliases(), AliasSet::from_iter((0..expected_count as u32).map(create_alias)));
    }
}
