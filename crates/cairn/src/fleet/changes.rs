//! The subcommands that sign a new manifest. Each prints what it has changed.

use anyhow::{Result, ensure};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::header_codec::GROUPED_HEADER_FORMAT;
use cairn_model::observation::{EXTENDED_HEADER_FORMAT, ObservationId};
use cairn_model::plan::ContactPlan;
use cairn_node::address::LinkAddress;
use cairn_node::fleet::abbreviate_list;
use cairn_operator::Operator;
use cairn_operator::kinds::read_value_model;
use cairn_operator::options::parse_time;
use jiff::Timestamp;

use super::SettingsFiles;
use super::enrolment::{AddArguments, add_nodes, check_addresses};
use super::retraction::{RetractArguments, check_not_in_future, retract_observations};
use super::upgrades::{UpgradeArguments, enable_header_format};
use crate::output::{print_line, print_lines};

const MAX_PRINTED_CHANGE_COUNT: usize = 20;

#[derive(clap::Subcommand)]
pub enum Change {
    /// Enrol nodes, and write a bundle for each
    Add(AddArguments),
    /// End a lost node's links; its history is kept
    Revoke {
        /// The node to revoke
        name: String,
        /// Its captures from this time on leave all answers: RFC 3339, or a date. For a station, give the present time
        #[arg(long, value_parser = parse_time, required_unless_present = "undo")]
        cutoff: Option<Timestamp>,
        /// Accept a cutoff more than a day in the future, and the loss of a robot's only planned peer
        #[arg(long)]
        force: bool,
        /// Readmit a node that was revoked by mistake
        #[arg(long, conflicts_with_all = ["cutoff", "force"])]
        undo: bool,
    },
    /// Let a revoked robot's observations supersede and hide others again
    Confirm {
        /// The revoked robot
        name: String,
        /// The observations to confirm [default: all; only for a robot whose key nobody else has had]
        ids: Vec<ObservationId>,
        /// Withdraw the confirmations of these ids, or all of the robot's
        #[arg(long)]
        undo: bool,
    },
    /// Issue a new key and certificate for a node
    ReplaceKey {
        /// The node whose key to replace
        name: String,
        /// Return to the previous key, which the node still has
        #[arg(long)]
        undo: bool,
    },
    /// Change the IP:PORT or HOST:PORT at which peers dial a node
    SetAddress {
        /// The node whose address to change
        name: String,
        /// The new UDP IP:PORT or HOST:PORT
        address: LinkAddress,
    },
    /// Remove bad observations from all answers; nothing is deleted
    Retract(RetractArguments),
    /// Add or change kinds, or replace the areas
    Update(SettingsFiles),
    /// Set how many stations may be silent before the others stop claiming completeness
    SetMaxUnheardStations {
        /// The default of 1 covers every saved hazard. With more, a check can pass without one that only silent stations hold
        count: usize,
    },
    /// Allow puts with a line, a polygon or supersedes; lists the nodes that a station knows to lack that release
    EnableFootprints(UpgradeArguments),
    /// Let robots sign several headers at once, which release 0.2.0 cannot verify; includes enable-footprints
    EnableHeaderGroups(UpgradeArguments),
}

pub fn sign_change(operator: &mut Operator, change: Change) -> Result<()> {
    let previous = operator.get_manifest().clone();
    apply_change(operator, change)?;
    let mut changes = previous.list_changes(operator.get_manifest());
    if changes.is_empty() {
        return print_line("The manifest is unchanged.".into());
    }
    if changes.len() > MAX_PRINTED_CHANGE_COUNT {
        let other_count = changes.drain(MAX_PRINTED_CHANGE_COUNT..).count();
        changes.push(format!("and {other_count} more changes"));
    }
    print_lines(&changes)?;
    let number = operator.get_manifest_number();
    print_line(format!("Signed manifest {number}. `cairn fleet publish` sends it to running nodes."))
}

fn apply_change(operator: &mut Operator, change: Change) -> Result<()> {
    match change {
        Change::Add(arguments) => add_nodes(operator, arguments),
        Change::Revoke { name, cutoff: None, .. } => operator.undo_revocation(&name),
        Change::Revoke { name, cutoff: Some(cutoff), force, .. } => {
            check_not_in_future("--cutoff", cutoff, force, "the node's captures until then stay ranked")?;
            let isolated = abbreviate_list(&list_dependent_robots(operator, &name)?);
            ensure!(
                isolated.is_empty() || force,
                "{name:?} is the only planned peer of these robots, which could then save nothing: {isolated}; \
                 publish a plan with other peers first, or pass --force"
            );
            operator.revoke_node(&name, cutoff.as_millisecond())?;
            let fleet = operator.get_fleet()?;
            if fleet.retractions.unconfirmed_sources.iter().any(|source| fleet.nodes[source.node.index()].name == name)
            {
                print_line(format!(
                    "The corrections of {name:?} now withdraw nothing, and its scans hide none of other robots. If nobody else has had its \
                     key, restore them with `cairn fleet confirm`."
                ))?;
            }
            if fleet.iter_role(Role::Station).count() < 2 {
                eprintln!("warning: fewer than two stations remain, so nothing can be saved until another is enrolled");
            }
            Ok(())
        }
        Change::Confirm { name, ids, undo } => {
            let ids: Vec<_> = ids.iter().map(|id| id.0).collect();
            if undo { operator.undo_confirmations(&name, &ids) } else { operator.confirm_observations(&name, &ids) }
        }
        Change::ReplaceKey { name, undo: true } => operator.restore_key(&name),
        Change::ReplaceKey { name, undo: false } => {
            operator.replace_key(&name)?;
            let directory = operator.get_bundle_directory(&name);
            print_line(format!(
                "Install node.key, node.crt and manifest.records from {} on the node, and restart it.",
                directory.display()
            ))
        }
        Change::SetAddress { name, address } => {
            check_addresses(operator, [(name.as_str(), &address)])?;
            operator.set_address(&name, address)
        }
        Change::SetMaxUnheardStations { count } => operator.set_max_unheard_stations(count),
        Change::Retract(arguments) => retract_observations(operator, arguments),
        Change::EnableFootprints(arguments) => enable_header_format(operator, EXTENDED_HEADER_FORMAT, arguments),
        Change::EnableHeaderGroups(arguments) => enable_header_format(operator, GROUPED_HEADER_FORMAT, arguments),
        Change::Update(files) => {
            ensure!(files.kinds.is_some() || files.areas.is_some(), "nothing to update: pass --kinds or --areas");
            let mut model = operator.get_fleet()?.model;
            if let Some(path) = &files.kinds {
                model = read_value_model(Some(path), model.resolution)?;
            }
            operator.update_settings(&model.kinds, files.read_areas(model.resolution)?.as_deref())
        }
    }
}

/// Returns the names of the robots that have a contact with the node `name`, and a usable one with no other.
fn list_dependent_robots(operator: &Operator, name: &str) -> Result<Vec<String>> {
    // A node that has lost its index has no contacts, and its cutoff can still be set.
    let Ok(node) = operator.get_manifest().find_node(name) else { return Ok(Vec::new()) };
    let fleet = operator.get_fleet()?;
    let plan = ContactPlan::new(operator.list_contacts()?);
    let now = jiff::Timestamp::now().as_millisecond();
    let is_dependent = |robot: &NodeId| {
        let contacts: Vec<_> = plan.iter_contacts(*robot, i64::MIN, i64::MAX).collect();
        // A robot whose plan has expired goes on probing for all its peers.
        let has_expired = contacts.iter().all(|contact| contact.end_at <= now);
        let usable = contacts.iter().filter(|contact| {
            (has_expired || contact.end_at > now) && contact.rate_ab_bps.min(contact.rate_ba_bps) > 0
        });
        let mut peers =
            usable.map(|contact| contact.get_peer(*robot)).filter(|peer| fleet.get_role(*peer).is_some()).peekable();
        peers.peek().is_some() && peers.all(|peer| peer == node)
    };
    let robots = fleet.iter_role(Role::Robot).filter(is_dependent);
    Ok(robots.map(|robot| format!("{:?}", fleet.nodes[robot.index()].name)).collect())
}
