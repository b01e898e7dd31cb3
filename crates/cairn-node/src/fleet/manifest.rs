//! The manifest and its pages. Tags and role codes are frozen; a later release may only add to them.
//!
//! A field that ends in `_number` holds the number of the manifest that last changed the values beside it, or 0 if
//! none did or the first release signed the change. [`merge`] uses these to tell a later change from an old backup.

mod areas;
mod confirmations;
mod deployment;
mod difference;
mod displaced;
mod hazard_rules;
mod merge;
mod publication;
mod succession;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::fleet::{Area, ClaimBlocker, DEFAULT_MAX_UNHEARD_STATIONS, Fleet, Member, NodeId, Retractions, Role};
use cairn_model::grid::Resolution;
use cairn_model::header_codec::GROUPED_HEADER_FORMAT;
use cairn_model::observation::BASIC_HEADER_FORMAT;
use cairn_model::record::{Audience, Record, RecordKey};
use cairn_model::value::{Kind, MAX_KIND_COUNT, ValueModel};
use prost::Message;

use self::areas::{AreaEntry, AreaPage, decode_areas};
pub use self::areas::{has_exact_areas, has_whole_areas};
use self::confirmations::ConfirmationEntry;
pub use self::difference::format_time;
pub use self::displaced::DisplacedEntry;
pub(super) use self::hazard_rules::HazardRules;
pub use self::hazard_rules::MissingChanges;
pub(super) use self::merge::MergedMembers;
pub use self::publication::Publication;
use super::delegation::has_unknown_delegation_fields;
use super::pages::{PageSet, Section, has_unknown_fields};
use super::root::has_unknown_root_fields;

/// Frozen: page `n` starts at node index `n * MEMBERS_PER_PAGE`. A revocation resends one page, of about 9 KB.
const MEMBERS_PER_PAGE: usize = 128;
const RETRACTIONS_PER_PAGE: usize = 1024;
/// A role's code is its index here.
const ROLES: [Role; 3] = [Role::Robot, Role::Satellite, Role::Station];

/// What the operator decides for the whole fleet.
#[derive(Clone, Debug)]
pub struct FleetSettings {
    /// A clock that reads earlier than this is wrong.
    pub created_at: Timestamp,
    pub cycle_ms: i64,
    pub model: ValueModel,
    pub areas: Vec<Area>,
}

#[derive(Clone, Default, PartialEq)]
pub struct Manifest {
    settings: SettingsPage,
    pub members: Vec<MemberEntry>,
    pub retractions: Vec<Retraction>,
    areas: Vec<AreaEntry>,
}

#[derive(Clone, PartialEq, Message)]
struct SettingsPage {
    #[prost(int64, tag = "1")]
    created_at: Timestamp,
    #[prost(int64, tag = "2")]
    cycle_ms: i64,
    #[prost(uint32, tag = "3")]
    cell_resolution: u32,
    #[prost(message, repeated, tag = "4")]
    kinds: Vec<KindEntry>,
    /// The newest header format that puts may use; 0, as in a manifest of the first release, means 1. It never falls.
    #[prost(uint32, tag = "10")]
    header_format: u32,
    /// 0 means [`DEFAULT_MAX_UNHEARD_STATIONS`].
    #[prost(uint32, tag = "11")]
    max_unheard_stations: u32,
    #[prost(uint64, tag = "12")]
    max_unheard_number: u64,
    #[prost(message, repeated, tag = "13")]
    confirmations: Vec<ConfirmationEntry>,
    /// See [`succession`].
    #[prost(uint64, tag = "20")]
    succession_number: u64,
    #[prost(uint64, tag = "21")]
    import_number: u64,
}

#[derive(Clone, PartialEq, Message)]
struct KindEntry {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(double, tag = "2")]
    weight: f64,
    #[prost(double, tag = "3")]
    half_life_s: f64,
    /// This and `max_age_s` are absent where the defaults of [`Kind::new`] apply.
    #[prost(bool, optional, tag = "4")]
    is_distinct: Option<bool>,
    #[prost(double, optional, tag = "5")]
    max_age_s: Option<f64>,
    #[prost(enumeration = "Publication", tag = "6")]
    publication: i32,
    #[prost(double, optional, tag = "7")]
    max_history_s: Option<f64>,
    #[prost(uint64, tag = "15")]
    change_number: u64,
}

impl KindEntry {
    fn from_kind(kind: &Kind, change_number: u64) -> Self {
        let default = Kind::new(&kind.name, kind.weight, kind.half_life_s);
        Self {
            name: kind.name.clone(),
            weight: kind.weight,
            half_life_s: kind.half_life_s,
            is_distinct: Some(kind.is_distinct).filter(|is_distinct| *is_distinct != default.is_distinct),
            max_age_s: Some(kind.max_age_s).filter(|max_age_s| *max_age_s != default.max_age_s),
            max_history_s: kind.max_history_s,
            publication: Publication::Pending.into(),
            change_number,
        }
    }

    fn has_same_values(&self, other: &Self) -> bool {
        self.clone().into_kind() == other.clone().into_kind()
    }

    fn into_kind(self) -> Kind {
        Kind::new(self.name, self.weight, self.half_life_s)
            .with_overrides(self.is_distinct, self.max_age_s)
            .with_max_history(self.max_history_s)
    }
}

/// A page of members or retractions.
#[derive(Message)]
struct ListPage<T: Message + Default + std::fmt::Debug> {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<T>,
}

#[derive(Clone, PartialEq, Message)]
pub struct MemberEntry {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(uint32, tag = "2")]
    role_code: u32,
    /// `IP:port`, or empty.
    #[prost(string, tag = "3")]
    pub address: String,
    /// Ed25519 public keys, oldest first. Only the last opens links.
    #[prost(bytes = "bytes", repeated, tag = "4")]
    pub keys: Vec<Bytes>,
    /// Present if the node is revoked: its observations from this time on are retracted.
    #[prost(int64, optional, tag = "5")]
    pub revoked_from: Option<Timestamp>,
    /// The other nodes that were enrolled with this index. Their keys are also among the replaced ones of `keys`.
    #[prost(message, repeated, tag = "6")]
    pub displaced: Vec<DisplacedEntry>,
    #[prost(enumeration = "Publication", tag = "7")]
    publication: i32,
    /// Whether a node of [`Publication::Unknown`] has been through `fleet publish` since. It keeps that state, which shows that it
    /// may have periods without a name.
    #[prost(bool, tag = "8")]
    is_republished: bool,
    /// For one of [`Fleet::later_stations`], the number of the manifest that enrolled it. Otherwise 0.
    #[prost(uint64, tag = "9")]
    enrolment_number: u64,
    /// The last values of `address` before the current one, oldest first. Peers still listen for the node there, because
    /// a mistyped address could otherwise close the only link over which its correction can arrive.
    #[prost(string, repeated, tag = "12")]
    pub previous_addresses: Vec<String>,
    #[prost(uint64, tag = "13")]
    pub address_number: u64,
    #[prost(uint64, tag = "14")]
    pub key_number: u64,
    #[prost(uint64, tag = "15")]
    pub revocation_number: u64,
}

impl MemberEntry {
    pub fn new(name: String, role: Role, address: String) -> Self {
        let role_code = ROLES.iter().take_while(|other| **other != role).count() as u32;
        Self { name, role_code, address, publication: Publication::Pending.into(), ..Self::default() }
    }

    /// A role of a later release reads as a revoked robot: it keeps its index and gets no links.
    pub fn to_member(&self) -> Member {
        let role = ROLES.get(self.role_code as usize).copied();
        let is_revoked = self.revoked_from.is_some() || role.is_none();
        Member { name: self.name.clone(), role: role.unwrap_or(Role::Robot), is_revoked }
    }
}

/// What a retraction covers: the observation `id` or, if that is empty, those of `source` in `[start_at, end_at)`.
#[derive(Clone, PartialEq, Eq, Hash, Message)]
pub struct RetractionTarget {
    #[prost(bytes = "bytes", tag = "1")]
    pub id: Bytes,
    #[prost(uint32, tag = "2")]
    pub source: u32,
    #[prost(int64, tag = "3")]
    pub start_at: Timestamp,
    #[prost(int64, tag = "4")]
    pub end_at: Timestamp,
    /// The name that `source` stood for when the period was retracted. Releases up to 0.3.0 leave it empty.
    #[prost(string, tag = "6")]
    pub source_name: String,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Retraction {
    pub target: RetractionTarget,
    /// An undone retraction stays in the manifest, so that an old backup cannot bring it back.
    pub is_undone: bool,
    pub change_number: u64,
}

/// A [`Retraction`] as it is signed. Tags 1 to 4 and 6 are those of the [`RetractionTarget`] while it is in force. An undone
/// one has its target in `undone`, so the first release reads it as an empty period. The period of a displaced node is in
/// `displaced`, because releases up to 0.3.0 would apply it to the owner of the index.
#[derive(Clone, Message)]
struct RetractionEntry {
    #[prost(bytes = "bytes", tag = "1")]
    id: Bytes,
    #[prost(uint32, tag = "2")]
    source: u32,
    #[prost(int64, tag = "3")]
    start_at: Timestamp,
    #[prost(int64, tag = "4")]
    end_at: Timestamp,
    #[prost(message, optional, tag = "5")]
    undone: Option<RetractionTarget>,
    #[prost(string, tag = "6")]
    source_name: String,
    #[prost(message, optional, tag = "7")]
    displaced: Option<RetractionTarget>,
    #[prost(uint64, tag = "15")]
    change_number: u64,
}

impl RetractionEntry {
    fn from_retraction(retraction: &Retraction, manifest: &Manifest) -> Self {
        let Retraction { target, is_undone, change_number } = retraction.clone();
        if is_undone {
            return Self { undone: Some(target), change_number, ..Self::default() };
        } else if manifest.is_source_displaced(&target) {
            return Self { displaced: Some(target), change_number, ..Self::default() };
        }
        let RetractionTarget { id, source, start_at, end_at, source_name } = target;
        Self { id, source, start_at, end_at, source_name, change_number, ..Self::default() }
    }

    fn into_retraction(self) -> Retraction {
        let Self { id, source, start_at, end_at, source_name, undone, displaced, change_number } = self;
        let is_undone = undone.is_some();
        Retraction {
            target: undone.or(displaced).unwrap_or(RetractionTarget { id, source, start_at, end_at, source_name }),
            is_undone,
            change_number,
        }
    }
}

impl Manifest {
    pub fn new(FleetSettings { created_at, cycle_ms, model, areas }: FleetSettings) -> Result<Self> {
        ensure!(cycle_ms > 0, "cycle_ms {cycle_ms} is not positive");
        let cell_resolution = u8::from(model.resolution).into();
        let header_format = GROUPED_HEADER_FORMAT.into();
        let settings = SettingsPage { created_at, cycle_ms, cell_resolution, header_format, ..SettingsPage::default() };
        let mut manifest = Self { settings, ..Self::default() };
        manifest.update_kinds(&model.kinds, 0)?;
        manifest.set_areas(&areas)?;
        Ok(manifest)
    }

    /// Updates the kinds with the same names and appends the others. None is removed, so a `KindId` is stable.
    pub fn update_kinds(&mut self, kinds: &[Kind], change_number: u64) -> Result<()> {
        let entries = &mut self.settings.kinds;
        for entry in kinds.iter().map(|kind| KindEntry::from_kind(kind, change_number)) {
            match entries.iter_mut().find(|existing| existing.name == entry.name) {
                Some(existing) if existing.has_same_values(&entry) => {}
                Some(existing) => *existing = KindEntry { publication: existing.publication, ..entry },
                None => entries.push(entry),
            }
        }
        ensure!(entries.len() <= MAX_KIND_COUNT, "{} kinds exceed the limit of {MAX_KIND_COUNT}", entries.len());
        Ok(())
    }

    /// Returns [`Fleet::header_format`].
    pub fn get_header_format(&self) -> u8 {
        u8::try_from(self.settings.header_format).unwrap_or(u8::MAX).max(BASIC_HEADER_FORMAT)
    }

    /// Allows puts to use the header formats up to `header_format`.
    pub fn enable_header_format(&mut self, header_format: u8) {
        self.settings.header_format = self.settings.header_format.max(header_format.into());
    }

    /// Returns [`Fleet::max_unheard_stations`].
    pub fn get_max_unheard_stations(&self) -> usize {
        (self.settings.max_unheard_stations as usize).max(DEFAULT_MAX_UNHEARD_STATIONS)
    }

    pub fn set_max_unheard_stations(&mut self, count: usize, change_number: u64) -> Result<()> {
        let station_count = self.to_fleet()?.iter_role(Role::Station).count();
        let max_count = station_count.saturating_sub(1).max(DEFAULT_MAX_UNHEARD_STATIONS);
        ensure!(
            (DEFAULT_MAX_UNHEARD_STATIONS..=max_count).contains(&count),
            "max_unheard_stations {count} is not between {DEFAULT_MAX_UNHEARD_STATIONS} and {max_count}, the limit for a \
             fleet of {station_count} unrevoked stations"
        );
        if count != self.get_max_unheard_stations() {
            (self.settings.max_unheard_stations, self.settings.max_unheard_number) = (count as u32, change_number);
        }
        Ok(())
    }

    pub fn find_node(&self, name: &str) -> Result<NodeId> {
        let index = self.members.iter().position(|member| member.name == name);
        Ok(NodeId(index.with_context(|| format!("node {name:?} is not in the manifest"))? as u16))
    }

    /// Returns whether `page` has fields or a section of a later release, which signing it again would drop.
    pub fn has_unknown_fields(page: &Record) -> bool {
        match Section::from_key(page.key) {
            Some(Section::Members) => has_unknown_fields::<ListPage<MemberEntry>>(page),
            Some(Section::Settings) => has_unknown_fields::<SettingsPage>(page),
            Some(Section::Retractions) => has_unknown_fields::<ListPage<RetractionEntry>>(page),
            Some(Section::Areas) => has_unknown_fields::<AreaPage>(page),
            Some(Section::Root) => has_unknown_root_fields(page),
            Some(Section::Revocations) => has_unknown_fields::<MemberEntry>(page),
            Some(Section::Delegation) => has_unknown_delegation_fields(page),
            Some(Section::Plan) | None => true,
        }
    }

    /// Returns whether `page` has retractions or areas that would make [`Self::decode`] or [`Self::to_fleet`] fail.
    pub(super) fn is_malformed(page: &Record) -> bool {
        let has_valid_source = |entry: RetractionEntry| u16::try_from(entry.into_retraction().target.source).is_ok();
        match Section::from_key(page.key) {
            Some(Section::Retractions) => {
                !ListPage::decode(page.body()).is_ok_and(|page| page.entries.into_iter().all(has_valid_source))
            }
            Some(Section::Areas) => AreaPage::decode(page.body()).is_err(),
            _ => false,
        }
    }

    /// Returns the page bodies of the members, the settings and the retractions.
    pub fn encode_sections(&self) -> [(Section, Vec<Vec<u8>>); 3] {
        let retractions: Vec<_> =
            self.retractions.iter().map(|retraction| RetractionEntry::from_retraction(retraction, self)).collect();
        [
            (Section::Members, self.members.chunks(MEMBERS_PER_PAGE).map(encode_list).collect()),
            (Section::Settings, vec![self.settings.encode_to_vec()]),
            (Section::Retractions, retractions.chunks(RETRACTIONS_PER_PAGE).map(encode_list).collect()),
        ]
    }

    /// Returns the key and body of each page of [`Section::Revocations`] that `pages` lacks, or has with another value.
    pub fn encode_revocations(&self, pages: &PageSet) -> Vec<(RecordKey, Vec<u8>)> {
        let members = self.members.iter().zip(0..);
        let changed = members.filter_map(|(member, index)| {
            let key = Section::Revocations.get_key(Audience::All, index);
            let signed = pages.get(key).and_then(|page| MemberEntry::decode(page.body()).ok());
            (signed.and_then(|entry| entry.revoked_from) != member.revoked_from).then(|| (key, member.encode_to_vec()))
        });
        changed.collect()
    }

    pub fn decode(pages: &PageSet) -> Result<Self> {
        let settings = pages.decode_section(Section::Settings, Audience::All)?.into_iter().next();
        let mut manifest =
            Self { settings: settings.context("the manifest has no settings page")?.1, ..Self::default() };
        for (_, ListPage { entries }) in pages.decode_section(Section::Members, Audience::All)? {
            let is_full = entries.len() == MEMBERS_PER_PAGE;
            manifest.members.extend(entries);
            // Later pages wait for the full version of this one; otherwise their node indexes would shift.
            if !is_full {
                break;
            }
        }
        for (_, ListPage { entries }) in pages.decode_section(Section::Retractions, Audience::All)? {
            manifest.retractions.extend(entries.into_iter().map(RetractionEntry::into_retraction));
        }
        manifest.areas = decode_areas(pages)?;
        Ok(manifest)
    }

    /// Returns the ids and periods that `targets` stand for.
    fn resolve_retractions<'a>(&self, targets: impl Iterator<Item = &'a RetractionTarget>) -> Result<Retractions> {
        let mut retractions = Retractions::default();
        for entry in targets {
            if let Some(prefix) = entry.id.first_chunk() {
                retractions.id_prefixes.insert(u64::from_be_bytes(*prefix));
                continue;
            }
            let (source, period) = (NodeId(entry.source.try_into()?), entry.start_at..entry.end_at);
            match self.members.get(source.index()) {
                Some(member) => member.add_period(source, &entry.source_name, period, &mut retractions),
                None => retractions.periods.push((source, period)),
            }
        }
        Ok(retractions)
    }

    pub fn to_fleet(&self) -> Result<Fleet> {
        let SettingsPage { created_at, cycle_ms, cell_resolution, kinds, .. } = self.settings.clone();
        let resolution = Resolution::try_from(u8::try_from(cell_resolution)?)?;
        let kinds = kinds.into_iter().map(KindEntry::into_kind);
        let mut retractions = self.resolve_retractions(self.iter_retracted())?;
        retractions.unconfirmed_sources.extend(self.list_unconfirmed_sources());
        for (member, index) in self.members.iter().zip(0..) {
            let displaced = member.displaced.iter().map(|entry| (&entry.name, entry.revoked_from));
            for (name, cutoff) in displaced.chain([(&member.name, member.revoked_from)]) {
                if let Some(cutoff) = cutoff {
                    member.add_period(NodeId(index), name, cutoff..Timestamp::MAX, &mut retractions);
                }
            }
            if member.revocation_number > 0 && member.is_station() {
                let Retractions { revocation_numbers, readmission_numbers, .. } = &mut retractions;
                let numbers = if member.revoked_from.is_some() { revocation_numbers } else { readmission_numbers };
                numbers.insert(NodeId(index), member.revocation_number);
            }
        }
        Ok(Fleet {
            created_at,
            cycle_ms,
            nodes: self.members.iter().map(MemberEntry::to_member).collect(),
            model: ValueModel { resolution, kinds: kinds.collect() },
            areas: self.build_areas(resolution),
            retractions,
            header_format: self.get_header_format(),
            max_unheard_stations: self.get_max_unheard_stations(),
            later_stations: self.list_later_stations(),
            manifest_number: 0,
            claim_blocker: self.is_import_unfinished().then_some(ClaimBlocker::UnfinishedImport),
        })
    }
}

/// Returns the keys of the pages that a manifest with `member_count` members needs for the present entry of `node`.
pub fn list_member_page_keys(member_count: usize, node: NodeId) -> Vec<RecordKey> {
    (member_count.min(node.index()) / MEMBERS_PER_PAGE..=node.index() / MEMBERS_PER_PAGE)
        .map(|index| Section::Members.get_key(Audience::All, index as u16))
        .collect()
}

fn encode_list<T: Message + Default + Clone + std::fmt::Debug>(entries: &[T]) -> Vec<u8> {
    ListPage { entries: entries.to_vec() }.encode_to_vec()
}
