//! Exchanging signed records with a running station: reading what is in force, publishing, and pulling.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use cairn_client::{Client, Role, Status};
use cairn_model::record::Record;
use cairn_node::config::Scope;
use cairn_node::fleet::delegation::{get_delegation_key, is_delegable};
use cairn_node::fleet::manifest::{Manifest, MemberEntry, Publication};
use cairn_node::fleet::pages::split_by_size;
use cairn_node::fleet::{HeldPages, abbreviate_list};
use cairn_operator::Operator;

use super::upgrades::require_upgraded_stations;
use crate::connection::Connection;
use crate::output::{print_line, print_lines};

/// With one more record of the largest size, a hexadecimal request stays below the API's limit of 20 MiB.
const PUBLISH_BATCH_BYTES: usize = 4 << 20;
const STALE_DIRECTORY_MESSAGE: &str =
    "nothing was published, because the operator's directory is out of date; run `cairn fleet pull`";

/// Returns the records that the node holds, unverified.
pub async fn require_records(client: &Client) -> Result<Vec<Record>> {
    let texts = client.list_records().await?.records;
    texts.iter().map(|text| Ok(Record::parse(hex::decode(text)?.into())?)).collect()
}

/// A node that may receive the operator's directory.
pub struct Recipient<'a> {
    client: &'a Client,
    status: Status,
    in_force: HeldPages,
}

impl<'a> Recipient<'a> {
    /// Fails if the node relays no plans, or has changes that the directory lacks. A revoked node is accepted only if
    /// the caller `sends_manifest`, and that readmits it.
    pub async fn connect(client: &'a Client, operator: &Operator, sends_manifest: bool) -> Result<Self> {
        let status = client.get_status().await?;
        let name = &status.node;
        ensure!(status.role != Role::Robot, "node {name:?} is a robot, which relays no plans; publish at a station");
        let in_force = operator.verify_pages(require_records(client).await?)?;
        let is_revoked = |member: &MemberEntry| member.name == *name && member.revoked_from.is_some();
        let is_readmitted = sends_manifest && !operator.get_manifest().members.iter().any(is_revoked);
        ensure!(
            is_readmitted || !in_force.to_manifest()?.members.iter().any(is_revoked),
            "node {name:?} is revoked, so nothing would spread from it; publish at another station"
        );
        operator.check_descent(&in_force).context(STALE_DIRECTORY_MESSAGE)?;
        if status.open_links.is_empty() {
            eprintln!(
                "note: {name:?} has no open link, so the rest of the fleet hears of this only at its next contact"
            );
        }
        Ok(Self { client, status, in_force })
    }

    /// Fails if the node lacks the directory's signing key. That replaces the manifest and the plan, so it travels with both.
    pub fn require_signing_key(&self, operator: &Operator) -> Result<()> {
        ensure!(
            operator.get_generation() == self.in_force.get_generation(),
            "the station lacks the new signing key; run `cairn fleet publish` first, without --manifest-only"
        );
        Ok(())
    }

    pub fn get_manifest(&self) -> Result<Manifest> {
        self.in_force.to_manifest()
    }

    pub fn get_status(&self) -> &Status {
        &self.status
    }

    /// Signs that the pending entries are published. A station whose own enrolment is pending, and that has neither caught up nor
    /// had a link, may have its manifest from this very directory, and then accepts an old backup too.
    fn mark_publication(&self, operator: &mut Operator) -> Result<()> {
        let is_pending =
            |member: &MemberEntry| member.name == self.status.node && member.publication() == Publication::Pending;
        let is_isolated = self.status.catching_up && self.status.last_contact_at.is_none();
        if !operator.has_root_key() && operator.get_manifest().clone().mark_published() {
            eprintln!(
                "note: new nodes and kinds keep their indexes against an old backup only once you publish with the root key"
            );
        }
        if is_isolated && operator.get_manifest().members.iter().any(is_pending) {
            operator.mark_unverified()
        } else {
            operator.mark_published()
        }
    }

    /// Returns the node's status afterwards.
    pub async fn send_records(&self, records: &[Record]) -> Result<Status> {
        // The delegation verifies the later batches.
        let mut records = records.to_vec();
        records.sort_by_key(|record| record.key != get_delegation_key());
        for batch in split_by_size(&records, PUBLISH_BATCH_BYTES, |record| record.as_bytes().len()) {
            let result = self.client.publish_records(batch.iter().map(Record::as_bytes)).await;
            // The node belongs to this fleet, so no other page can be invalid to it.
            let has_signing_key = self.in_force.get_generation() > 0 || records[0].key == get_delegation_key();
            ensure!(
                !(has_signing_key && result.as_ref().is_err_and(|error| error.get_status() == Some(400))),
                "node {:?}, of release {}, does not verify the signing key; publish at a station of release 0.5.0 or later",
                self.status.node,
                self.status.version
            );
            result?;
        }
        Ok(self.client.get_status().await?)
    }
}

/// Fails unless the `document` that is in force after a publication is the one that was sent.
pub fn confirm_number(document: &str, sent_number: u64, number_in_force: u64) -> Result<()> {
    ensure!(
        number_in_force == sent_number,
        "{document} {sent_number} was sent, but {document} {number_in_force} is in force; run `cairn fleet pull`"
    );
    Ok(())
}

/// Leaves a plan that is signed but withheld where it is.
pub fn publish_manifest(operator: &mut Operator, connection: &Connection) -> Result<()> {
    connection.run_requests(Scope::Admin, async |client| {
        let recipient = Recipient::connect(client, operator, true).await?;
        recipient.require_signing_key(operator)?;
        recipient.mark_publication(operator)?;
        let status = recipient.send_records(&operator.list_manifest_records()).await?;
        confirm_number("manifest", operator.get_manifest_number(), status.manifest_number)?;
        print_line(format!("Manifest {} is in force at {:?}.", status.manifest_number, status.node))
    })
}

pub fn publish_directory(operator: &mut Operator, connection: &Connection, may_discard: bool) -> Result<()> {
    connection.run_requests(Scope::Admin, async |client| {
        let recipient = Recipient::connect(client, operator, true).await?;
        if recipient.in_force.get_generation() == 0 && operator.get_generation() > 0 {
            require_upgraded_stations(client, operator).await?;
        }
        let discarded = operator.list_discarded_changes(&recipient.in_force)?;
        ensure!(
            discarded.is_empty() || may_discard,
            "nothing was published, because the new signing key would: {}. That undoes a thief's changes, and those of other \
             copies of the directory. See `cairn fleet diff`, repeat any that you need, and pass --discard",
            abbreviate_list(&discarded)
        );
        recipient.mark_publication(operator)?;
        let status = recipient.send_records(&operator.list_records()).await?;
        let (manifest_number, plan_number) = (operator.get_manifest_number(), operator.get_plan_number());
        confirm_number("manifest", manifest_number, status.manifest_number)?;
        confirm_number("plan", plan_number, status.plan_number)?;
        let changes = super::show::list_differences(operator, &recipient.in_force)?;
        if changes.is_empty() {
            let node = status.node;
            return print_line(format!(
                "Manifest {manifest_number} and plan {plan_number} were already in force at {node:?}."
            ));
        }
        print_lines(&changes)?;
        print_line(format!("Published manifest {manifest_number} and plan {plan_number} at {:?}.", status.node))
    })
}

pub fn pull_directory(directory: &Path, connection: &Connection, is_root_only: bool) -> Result<()> {
    let (status, mut records) = connection.run_requests(Scope::Admin, async |client| {
        let status = client.get_status().await?;
        ensure!(status.role == Role::Station, "node {:?} is not a station, and has only part of the plan", status.node);
        Ok((status, require_records(client).await?))
    })?;
    records.retain(|record| !(is_root_only && is_delegable(record.key)));
    let partial_number = HeldPages::from_iter(records.clone()).find_partial_number();
    let (operator, report) = Operator::pull_records(directory, records)?;
    if let Some(number) = partial_number {
        eprintln!("warning: the station has only some pages of manifest {number}, so its areas were not pulled");
    }
    // A repeat gives none of these warnings, so they precede all output that can fail.
    for name in &report.conflicting_names {
        eprintln!(
            "warning: this directory enrolled {name:?} with a node index or a name that was already in use; its bundle {} \
             is invalid, so remove it and enrol the node again",
            operator.get_bundle_directory(name).display()
        );
    }
    for change in &report.dropped_changes {
        eprintln!(
            "warning: the new signing key has voided this change of the directory; repeat it if it is yours: {change}"
        );
    }
    if let Some(plan) = &report.dropped_plan {
        let beams_option =
            plan.beams_path.as_ref().map_or(String::new(), |path| format!(" --beams {}", path.display()));
        eprintln!(
            "warning: the station's plan has replaced the directory's plan {}; to restore that, run \
             `cairn plan publish {} --start {}{beams_option}`",
            plan.number,
            plan.path.display(),
            plan.start
        );
    }
    print_lines(&report.pulled_changes)?;
    let (manifest_number, plan_number) = (operator.get_manifest_number(), operator.get_plan_number());
    print_line(format!(
        "Pulled from {:?}. The directory has manifest {manifest_number} and plan {plan_number}.",
        status.node
    ))?;
    if is_root_only {
        print_line("Its retractions, areas and plan may differ from the station's; see `cairn fleet diff`.".into())?;
    } else if manifest_number != status.manifest_number || plan_number != status.plan_number {
        print_line("The directory has changes that the station lacks, which `cairn fleet publish` sends.".into())?;
        print_lines(&report.unpublished_changes)?;
    }
    Ok(())
}
