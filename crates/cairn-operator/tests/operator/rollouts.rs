//! A station that has received only the first pages of a manifest or a plan.

use cairn_node::fleet::HeldPages;
use cairn_node::fleet::pages::{Section, get_page_index};
use cairn_operator::Operator;

use crate::backups::copy_directory;
use crate::bundles::{apply_records, build_areas, build_contacts, create_fleet, load_bundle};

#[test]
fn pull_from_a_station_with_some_pages_of_the_areas_keeps_all_of_them() {
    let (directory, mut operator) = create_fleet();
    let (backup_directory, _) = copy_directory(directory.path());
    let mut received = operator.list_records();
    operator.update_settings(&[], Some(&build_areas(5000..9000))).unwrap();
    let complete = operator.list_records();
    received.extend(complete.iter().filter(|page| get_page_index(page.key) == 0).cloned());
    let received = Vec::from_iter(HeldPages::from_iter(received).iter().cloned());
    drop(operator);

    let (pulled, report) = Operator::pull_records(directory.path(), received.clone()).unwrap();
    assert_eq!(report.pulled_changes.len(), 0, "the pull has changed the areas");
    assert_eq!(pulled.list_records(), complete);

    let area_count =
        Operator::pull_records(backup_directory.path(), received).unwrap().0.get_fleet().unwrap().areas.len();
    assert!(area_count < 4000);
    let (pulled, _) = Operator::pull_records(backup_directory.path(), complete.clone()).unwrap();
    assert_eq!(pulled.list_records(), complete);
}

#[test]
fn node_reports_the_number_of_a_plan_only_with_its_last_page() {
    let (_directory, mut operator) = create_fleet();
    let mut bundles = ["station", "robot"].map(|name| load_bundle(&operator, name));
    // The second plan replaces every page of the first, and the third has fewer.
    for minutes in [0..40_000, 1..40_000, 2..20_000] {
        operator.set_plan(&build_contacts(minutes)).unwrap();
        let (first_pages, other_pages): (Vec<_>, Vec<_>) = (operator.list_records().into_iter())
            .filter(|page| Section::from_key(page.key) == Some(Section::Plan))
            .partition(|page| get_page_index(page.key) == 0);
        for bundle in &mut bundles {
            apply_records(bundle, &first_pages);
            assert!(bundle.assembler.get_plan_number() < operator.get_plan_number(), "a partial plan has its number");
            apply_records(bundle, &other_pages);
            assert_eq!(bundle.assembler.get_plan_number(), operator.get_plan_number());
        }
    }
}
