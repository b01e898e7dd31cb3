//! The aliases of a robot's puts.

use cairn_model::alias::{Alias, StreamId};
use cairn_model::fleet::NodeId;

use crate::entropy::Entropy;

/// The receipt of a stream of this length fits in a record, whichever of its observations are missing.
const MAX_STREAM_LENGTH: u32 = 1 << 20;

/// Assigns consecutive aliases. The stream is random and new at every start, so no wipe or rollback can reuse one.
#[derive(Default)]
pub struct AliasAllocator {
    next_alias: Option<Alias>,
}

impl AliasAllocator {
    pub fn allocate_alias(&mut self, robot: NodeId, entropy: &mut Entropy) -> Alias {
        let alias = match self.next_alias.filter(|alias| alias.sequence < MAX_STREAM_LENGTH) {
            Some(alias) => alias,
            None => Alias { stream: StreamId::new(robot, entropy.generate_nonce()), sequence: 0 },
        };
        self.next_alias = Some(Alias { sequence: alias.sequence + 1, ..alias });
        alias
    }
}
