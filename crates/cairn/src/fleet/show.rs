//! `cairn fleet show` and `cairn fleet diff`.

use std::path::Path;

use anyhow::Result;
use cairn_model::record::Audience;
use cairn_node::config::Scope;
use cairn_node::fleet::HeldPages;
use cairn_node::fleet::manifest::format_time;
use cairn_node::fleet::slices::{decode_slice, get_first_page};
use cairn_operator::Operator;
use cairn_operator::plan::compare_plans;
use serde::Serialize;

use super::station::require_records;
use crate::connection::Connection;
use crate::output::{Output, format_fields, format_table, format_variant, print_line, print_lines};

/// Whose manifest or plan a command shows.
#[derive(clap::Args)]
pub struct Source {
    /// Show what a running node has in force, in place of the operator's directory
    #[arg(long)]
    in_force: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Source {
    pub fn read_pages(&self, directory: &Path) -> Result<HeldPages> {
        let records = if self.in_force {
            self.connection.run_requests(Scope::Admin, require_records)?
        } else {
            Operator::open(directory)?.list_records()
        };
        Ok(records.into_iter().collect())
    }
}

#[derive(clap::Args)]
pub struct ShowArguments {
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    source: Source,
}

#[derive(Serialize)]
struct ManifestView {
    number: u64,
    /// That of the signing key; 0 if the fleet has none.
    generation: u64,
    created_at: String,
    cycle_s: f64,
    cell_resolution: u8,
    header_format: u8,
    max_unheard_stations: usize,
    nodes: Vec<NodeView>,
    kinds: Vec<KindView>,
    retractions: Vec<String>,
    confirmations: Vec<String>,
    areas: Vec<String>,
}

#[derive(Serialize)]
struct NodeView {
    name: String,
    role: cairn_model::fleet::Role,
    address: Option<String>,
    /// The current Ed25519 public key, in hexadecimal.
    key: String,
    revoked_from: Option<String>,
}

#[derive(Serialize)]
struct KindView {
    name: String,
    weight: f64,
    half_life_s: f64,
    distinct: bool,
    max_age_s: f64,
    max_history_s: Option<f64>,
}

impl ManifestView {
    fn new(pages: &HeldPages) -> Result<Self> {
        let manifest = pages.to_manifest()?;
        let fleet = manifest.to_fleet()?;
        let nodes = manifest.members.iter().map(|member| NodeView {
            name: member.name.clone(),
            role: member.to_member().role,
            address: Some(member.address.clone()).filter(|address| !address.is_empty()),
            key: member.keys.last().map(hex::encode).unwrap_or_default(),
            revoked_from: member.revoked_from.map(format_time),
        });
        let kinds = fleet.model.kinds.iter().map(|kind| KindView {
            name: kind.name.clone(),
            weight: kind.weight,
            half_life_s: kind.half_life_s,
            distinct: kind.is_distinct,
            max_age_s: kind.max_age_s,
            max_history_s: kind.max_history_s,
        });
        Ok(Self {
            number: pages.get_manifest_number(),
            generation: pages.get_generation(),
            created_at: format_time(fleet.created_at),
            cycle_s: fleet.cycle_ms as f64 / 1000.0,
            cell_resolution: fleet.model.resolution.into(),
            header_format: fleet.header_format,
            max_unheard_stations: fleet.max_unheard_stations,
            nodes: nodes.collect(),
            kinds: kinds.collect(),
            retractions: manifest.iter_retracted().map(|target| manifest.describe_retraction(target)).collect(),
            confirmations: manifest.describe_confirmations(),
            areas: fleet.areas.iter().map(|area| area.name.clone()).collect(),
        })
    }

    fn format_text(&self) -> String {
        let fields = format_fields([
            ("manifest", self.number.to_string()),
            (
                "signing key",
                if self.generation == 0 { "none".into() } else { format!("generation {}", self.generation) },
            ),
            ("created", self.created_at.clone()),
            ("cycle", format!("{} s", self.cycle_s)),
            ("cell resolution", self.cell_resolution.to_string()),
            ("header format", self.header_format.to_string()),
            ("max unheard stations", self.max_unheard_stations.to_string()),
            ("areas", self.areas.len().to_string()),
        ]);
        let nodes = self.nodes.iter().map(|node| {
            let [address, revoked_from] =
                [&node.address, &node.revoked_from].map(|text| text.clone().unwrap_or("-".into()));
            [node.name.clone(), format_variant(node.role), address, node.key.chars().take(16).collect(), revoked_from]
        });
        let kinds = self.kinds.iter().map(|kind| {
            let [weight, half_life, max_age] =
                [kind.weight, kind.half_life_s, kind.max_age_s].map(|value| value.to_string());
            let max_history = kind.max_history_s.map_or("unlimited".into(), |value| value.to_string());
            [kind.name.clone(), weight, half_life, kind.distinct.to_string(), max_age, max_history]
        });
        let mut sections = vec![
            fields,
            format_table(["NODE", "ROLE", "ADDRESS", "KEY", "REVOKED FROM"], nodes),
            format_table(["KIND", "WEIGHT", "HALF LIFE S", "DISTINCT", "MAX AGE S", "MAX HISTORY S"], kinds),
        ];
        for (title, targets) in [("RETRACTED", &self.retractions), ("CONFIRMED", &self.confirmations)] {
            sections.extend(
                (!targets.is_empty()).then(|| format_table([title], targets.iter().map(|text| [text.clone()]))),
            );
        }
        sections.join("\n\n")
    }
}

pub fn show_manifest(directory: &Path, arguments: ShowArguments) -> Result<()> {
    let pages = arguments.source.read_pages(directory)?;
    let view = ManifestView::new(&pages)?;
    arguments.output.print_result(&view, ManifestView::format_text)
}

/// Returns one line for each difference that leads from `in_force` to the operator's directory.
pub fn list_differences(operator: &Operator, in_force: &HeldPages) -> Result<Vec<String>> {
    let mut in_force = in_force.clone();
    let mut changes = in_force.merge_manifest()?.list_changes(operator.get_manifest());
    if in_force.get_generation() != operator.get_generation() {
        let generations = [in_force.get_generation(), operator.get_generation()];
        changes.push(format!("change the signing key from generation {} to {}", generations[0], generations[1]));
    }
    if !in_force.get_superseded_pages().is_empty() {
        changes.push("replace the pages that were signed from an old backup".into());
    }
    let manifest_numbers = [in_force.get_manifest_number(), operator.get_manifest_number()];
    if changes.is_empty() && manifest_numbers[0] != manifest_numbers[1] {
        changes.push(format!(
            "replace manifest {} with {}, which has the same content",
            manifest_numbers[0], manifest_numbers[1]
        ));
    }
    let plan_pages = in_force.get_plan_pages();
    let (number_in_force, number) = (plan_pages.get_number(), operator.get_plan_number());
    let is_same_plan = get_first_page(plan_pages).is_none_or(|page| operator.list_plan_records().contains(page));
    if number != number_in_force || !is_same_plan {
        let previous = decode_slice(plan_pages, Audience::Stations)?;
        let next = operator.decode_plan()?;
        let comparison = compare_plans(previous.contacts(), next.contacts(), jiff::Timestamp::now().as_millisecond());
        let beams = if previous.beams() == next.beams() { "" } else { "; the beams differ" };
        changes
            .push(format!("replace plan {number_in_force} with plan {number}; coming contacts: {comparison}{beams}"));
    }
    Ok(changes)
}

pub fn show_differences(operator: &Operator, connection: &Connection) -> Result<()> {
    let in_force = operator.verify_pages(connection.run_requests(Scope::Admin, require_records)?)?;
    let changes = list_differences(operator, &in_force)?;
    if changes.is_empty() {
        return print_line("The directory's manifest and plan are in force.".into());
    }
    print_lines(&changes)?;
    if let Err(error) = operator.check_descent(&in_force) {
        eprintln!(
            "warning: the directory is out of date, and cannot be published before `cairn fleet pull`: {error:#}"
        );
    }
    Ok(())
}
