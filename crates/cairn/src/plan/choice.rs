//! What `cairn plan predict` and `cairn plan choose` share: the fleet that they read, and the results that they write.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use cairn_client::Role;
use cairn_model::fleet::NodeId;
use cairn_model::plan::Beams;
use cairn_node::config::Scope;
use cairn_node::fleet::abbreviate_list;
use cairn_operator::Operator;
use cairn_operator::beams::read_selected_beams;
use cairn_operator::choice::{Choice, LOST_SATELLITE_COUNT, Problem, draw_plan};
use cairn_operator::contacts::{ContactRow, write_contacts};
use cairn_operator::orbit::Orbit;
use cairn_operator::plan::compare_plans;
use cairn_operator::sites::{ReportedRobot, Site, Sites, read_sites};

use crate::connection::Connection;
use crate::fleet::FleetDirectory;
use crate::output::{format_age, format_table, print_line};

#[derive(clap::Args)]
pub struct ChoiceArguments {
    /// CSV file with the columns node,role,lat,lon. If it has satellite rows, only those satellites are used
    #[arg(long, value_name = "FILE")]
    sites: PathBuf,
    /// Take the robots' positions from their latest reports at a running station, and from --sites only without one
    #[arg(long)]
    reported_positions: bool,
    /// Give this node no contact, such as a satellite that has failed. Repeatable. Revoked nodes never get one
    #[arg(long, value_name = "NAME")]
    exclude: Vec<String>,
    /// CSV file with the columns satellite,down_bps,is_multicast [default: the beams of the signed plan]
    #[arg(long, value_name = "FILE")]
    beams: Option<PathBuf>,
    /// The contacts.csv to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// An SVG file to write, with the groups, their passes and the load on channels
    #[arg(long, value_name = "FILE")]
    picture: Option<PathBuf>,
    /// Keep no contact of the plan in the operator's directory, such as after changing --robot-duty-cycle
    #[arg(long)]
    fresh: bool,
    #[command(flatten)]
    directory: FleetDirectory,
    #[command(flatten)]
    connection: Connection,
}

/// The nodes for which a plan is chosen.
pub struct PlannedFleet<'a> {
    /// The caller appends the satellites to its names.
    pub sites: Sites,
    /// The robots and stations, removed ones included. Their ids precede those of the satellites.
    site_count: usize,
    revoked_names: HashSet<String>,
    operator: Option<Operator>,
    arguments: &'a ChoiceArguments,
}

impl ChoiceArguments {
    /// `orbits` is empty if the satellites come from a file of windows.
    pub fn read_fleet(&self, orbits: &[Orbit]) -> Result<PlannedFleet<'_>> {
        let reports = if self.reported_positions { fetch_reports(&self.connection)? } else { Vec::new() };
        let sites = read_sites(&self.sites, orbits, &reports)?;
        let operator =
            Operator::exists(&self.directory.path).then(|| Operator::open(&self.directory.path)).transpose()?;
        let members = operator.iter().flat_map(|operator| &operator.get_manifest().members);
        let revoked_members = members.filter(|member| member.revoked_from.is_some()).map(|member| member.name.clone());
        let revoked_robots = reports.into_iter().filter(|robot| robot.is_revoked).map(|robot| robot.name);
        Ok(PlannedFleet {
            site_count: sites.names.len(),
            sites,
            revoked_names: revoked_members.chain(revoked_robots).collect(),
            operator,
            arguments: self,
        })
    }

    /// Writes the plan and its picture, and prints what it gives each group.
    pub fn write_results(&self, problem: &Problem<'_>, choice: &Choice, names: &[String]) -> Result<()> {
        write_contacts(&self.output, &choice.contacts, |node| &names[node.index()])?;
        if let Some(path) = &self.picture {
            std::fs::write(path, draw_plan(problem, choice, names)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        print_line(format!(
            "{}\n\nWrote {} contacts of {} robots, {} satellites and {} stations.",
            format_groups(choice, names),
            choice.contacts.len(),
            problem.robots.len(),
            choice.satellite_count,
            problem.stations.len()
        ))?;
        if choice.lacks_channels {
            eprintln!(
                "warning: --robot-channels {} leaves a robot a duty cycle of only {:.3}, where --robot-duty-cycle is {}",
                problem.limits.robot_channels,
                choice.groups.iter().map(|group| group.min_duty_cycle).fold(1.0, f64::min),
                problem.limits.robot_duty_cycle
            );
        }
        if let Some(path) = &self.beams {
            print_line(format!(
                "The plan is chosen for {} beams; publish it with --beams {}",
                problem.beams.len(),
                path.display()
            ))?;
        } else if !problem.beams.is_empty() {
            print_line(format!("The plan is chosen for the {} beams of the signed plan.", problem.beams.len()))?;
        }
        let list_coming = |rows: &[ContactRow]| -> Vec<_> {
            let coming =
                rows.iter().filter(|row| row.end_s > problem.period_s.start && row.start_s < problem.period_s.end);
            coming.map(|row| row.to_contact(0)).collect()
        };
        let previous = list_coming(problem.previous);
        if !previous.is_empty() {
            let comparison =
                compare_plans(&previous, &list_coming(&choice.contacts), (problem.period_s.start * 1000.0) as i64);
            print_line(format!(
                "Against the previous plan, whose contacts are kept unless --fresh is given: {comparison}."
            ))?;
        }
        Ok(())
    }
}

impl PlannedFleet<'_> {
    pub fn get_sites(&self) -> [&[Site]; 2] {
        [&self.sites.robots, &self.sites.stations]
    }

    /// Removes the nodes that are revoked or excluded, the satellites that --sites does not allow, and their `windows`.
    pub fn remove_unused(&mut self, windows: &mut Vec<ContactRow>) -> Result<()> {
        let excluded = &self.arguments.exclude;
        if let Some(name) = excluded.iter().find(|name| !self.sites.names.contains(name)) {
            bail!("--exclude {name:?} is neither a site nor a satellite");
        }
        self.sites.remove_nodes(&self.revoked_names.iter().chain(excluded).cloned().collect(), windows);
        Ok(())
    }

    /// Returns the signed plan's contacts among these nodes, in seconds from `origin`, or none with --fresh.
    pub fn list_signed_contacts(&self, origin: i64) -> Result<Vec<ContactRow>> {
        let Some(operator) = self.operator.as_ref().filter(|_| !self.arguments.fresh) else { return Ok(Vec::new()) };
        let ids = self.index_names();
        let find_id = |node| find_planned_id(operator, &ids, node);
        let rows = operator.list_contacts()?.into_iter().map(|contact| ContactRow::from_contact(&contact, origin));
        Ok(rows
            .filter_map(|row| Some(ContactRow { node_a: find_id(row.node_a)?, node_b: find_id(row.node_b)?, ..row }))
            .collect())
    }

    /// Returns the beams of --beams, or else those of the signed plan. Call it once the satellites have their names.
    pub fn read_beams(&self) -> Result<Beams> {
        let ids = self.index_names();
        let Some(path) = &self.arguments.beams else {
            let Some(operator) = &self.operator else { return Ok(Beams::new()) };
            let plan = operator.decode_plan()?;
            let beams =
                plan.beams().iter().filter_map(|(node, beam)| Some((find_planned_id(operator, &ids, *node)?, *beam)));
            return Ok(beams.collect());
        };
        let mut unknown_names = Vec::new();
        let beams = read_selected_beams(path, |name| {
            let satellite = ids.get(name.text()).copied();
            name.require(
                satellite.is_none_or(|node| node.index() >= self.site_count),
                "is a robot or station of --sites",
            )?;
            unknown_names.extend(satellite.is_none().then(|| format!("{:?}", name.text())));
            Ok(satellite)
        })?;
        if !unknown_names.is_empty() {
            let message =
                format!("these satellites of {} have no window: {}", path.display(), abbreviate_list(&unknown_names));
            ensure!(!beams.is_empty(), "{message}; it must name the satellites as the windows or orbits do");
            eprintln!("warning: {message}");
        }
        Ok(beams)
    }

    fn index_names(&self) -> HashMap<&str, NodeId> {
        self.sites.names.iter().map(String::as_str).zip((0..).map(NodeId)).collect()
    }
}

/// Returns the id in `ids` of the manifest's `node`.
fn find_planned_id(operator: &Operator, ids: &HashMap<&str, NodeId>, node: NodeId) -> Option<NodeId> {
    ids.get(operator.get_manifest().members.get(node.index())?.name.as_str()).copied()
}

/// Returns every robot of the station's manifest.
fn fetch_reports(connection: &Connection) -> Result<Vec<ReportedRobot>> {
    let fleet = connection.run_requests(Scope::Read, async |client| Ok(client.get_fleet().await?))?;
    let robots = fleet.nodes.into_iter().filter(|node| node.role == Role::Robot).map(|node| ReportedRobot {
        name: node.name,
        is_revoked: node.revoked,
        location: node.health.and_then(|health| health.position).map(|position| (position.lon, position.lat).into()),
    });
    let robots: Vec<_> = robots.collect();
    let active = || robots.iter().filter(|robot| !robot.is_revoked);
    let reported_count = active().filter(|robot| robot.location.is_some()).count();
    print_line(format!("{reported_count} of {} robots have reported a position.", active().count()))?;
    Ok(robots)
}

/// Returns a sentence for each requirement that the plan fails.
pub fn list_shortfalls(problem: &Problem<'_>, choice: &Choice, names: &[String]) -> Vec<String> {
    let limits = &problem.limits;
    let mut shortfalls = Vec::new();
    if let Some(site) = choice.unserved_sites.first() {
        shortfalls.push(format!(
            "{:?} gets no pass, because it has no free window of --min-contact-s {} (sites without a pass: {})",
            names[site.index()],
            limits.min_contact_s,
            choice.unserved_sites.len()
        ));
    }
    if let Some(gap) = choice.long_gaps.first() {
        shortfalls.push(format!(
            "{:?} has no contact from second {} to {}, which exceeds --max-gap-s {}, because --robot-channels {}, \
             --robot-duty-cycle {} and --slew-s {} allow none (robots with such a gap: {})",
            names[gap.robot.index()],
            gap.period_s.start,
            gap.period_s.end,
            limits.max_gap_s,
            limits.robot_channels,
            limits.robot_duty_cycle,
            limits.slew_s,
            choice.long_gaps.len()
        ));
    }
    shortfalls
}

fn format_groups(choice: &Choice, names: &[String]) -> String {
    let rows = choice.groups.iter().zip(1..).map(|(group, number)| {
        [
            format!("{number}"),
            names[group.robots[0].index()].clone(),
            group.robots.len().to_string(),
            format!("{:.0} km", group.radius_km),
            group.main_satellite_count.to_string(),
            format!("{:.0}%", 100.0 * group.shared_share),
            format!("{:.3} / {:.3}", group.mean_duty_cycle, group.min_duty_cycle),
            format!("{:.0}% / {}", 100.0 * group.surviving_share, format_age(Some(group.worst_outage_s))),
            format!("{} / {}", format_age(Some(group.mean_gap_s)), format_age(Some(group.longest_gap_s))),
            group.peak_channel_count.to_string(),
            group.save_latency_s.map_or("over 3 h".into(), |latency_s| format_age(Some(latency_s))),
        ]
    });
    let surviving = format!("WITHOUT {LOST_SATELLITE_COUNT}");
    let header = [
        "GROUP",
        "CENTRE",
        "ROBOTS",
        "RADIUS",
        "SATELLITES",
        "SHARED",
        "AIR TIME / MIN",
        &surviving,
        "GAP / MAX",
        "CHANNELS",
        "SAVE P50",
    ];
    format_table(header, rows)
}
