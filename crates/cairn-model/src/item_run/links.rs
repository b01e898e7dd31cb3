//! The corrections of the matches in runs, from the links of the matching successors.
//!
//! Only a chain of matches supersedes, so the links decide nearly all of it. The index is asked only about an entry that no
//! matching correction names, and about one whose correction is unconfirmed or in no run.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::query::RunQuery;
use super::survey::RunSurvey;
use crate::ranking::{Correction, CorrectionGraph};

/// A match names `predecessor` in its `supersedes`.
pub struct Link {
    pub successor: u64,
    pub predecessor: u64,
    pub is_unconfirmed: bool,
    pub has_known_kind: bool,
}

/// Of the matches that are in no run.
#[derive(Default)]
pub struct DirectCorrections {
    /// Those that name them, and are effective.
    pub corrections: Vec<Correction>,
    /// The id prefixes that they supersede.
    pub predecessors: Vec<u64>,
    /// Their share of the `held_ids` of [`CorrectionGraph::new`].
    pub held_ids: Vec<u64>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd, Eq, Ord)]
enum Resolution {
    Unlinked,
    Linked,
    /// Its links may lack a correction, or have one that does not apply.
    Doubtful,
}

impl RunQuery<'_> {
    /// Call it at most once, with the surveys of all runs. `find_corrections` returns the effective ones of some matches.
    pub fn resolve_corrections<E>(
        &self,
        surveys: &[RunSurvey],
        DirectCorrections { mut corrections, predecessors, held_ids }: DirectCorrections,
        find_corrections: impl FnOnce(Vec<u64>) -> Result<Vec<Correction>, E>,
    ) -> Result<Arc<CorrectionGraph>, E> {
        let kinds = surveys.iter().flat_map(|survey| &survey.kinds);
        let mut resolutions = FxHashMap::default();
        resolutions.reserve(kinds.clone().map(|kind| kind.predecessors.len()).sum());
        resolutions.extend(kinds.flat_map(|kind| &kind.predecessors).map(|(id, ..)| (*id, Resolution::Unlinked)));
        let links = surveys.iter().flat_map(|survey| &survey.links);
        for &Link { successor, predecessor, is_unconfirmed, .. } in links.clone() {
            let Some(resolution) = resolutions.get_mut(&predecessor) else { continue };
            *resolution = (*resolution).max(if is_unconfirmed { Resolution::Doubtful } else { Resolution::Linked });
            corrections.extend((!is_unconfirmed).then_some(Correction { predecessor, successor: Some(successor) }));
        }
        for predecessor in predecessors {
            resolutions.entry(predecessor).and_modify(|resolution| *resolution = Resolution::Doubtful);
        }
        let unresolved = resolutions.into_iter().filter(|(_, resolution)| *resolution != Resolution::Linked);
        corrections.extend(find_corrections(unresolved.map(|(id, _)| id).collect())?);
        let held_ids = links.filter(|link| link.has_known_kind).map(|link| link.successor).chain(held_ids);
        Ok(self.corrections.get_or_init(|| Arc::new(CorrectionGraph::new(&corrections, held_ids))).clone())
    }
}
