//! Deliberate bugs, with which tests show that the checks can fail. The simulated driver plants them around an
//! unmodified state machine, so the daemon contains none.

use cairn_model::fleet::Role;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// A robot's store releases whatever one receipt lists.
    ReleaseAfterOneReceipt,
    /// A station is told that a payload is stored before it is synced.
    SignBeforeSync,
    /// A transaction that evicts also releases all custody.
    EvictCustody,
    /// Payloads are read without verification.
    SkipVerification,
    /// Each batch of polled transfers leaves in reverse order.
    ReverseSendOrder,
    /// Each `complete_through` is the time of the query.
    OverstateCompleteness,
    /// No answer names an unheard station.
    HideUnheardStations,
    /// Stations claim with one unheard station more than the scenario allows.
    ExceedMaxUnheard,
    /// A satellite never learns which of its cached payloads a station lacks.
    IgnoreMissingLists,
    /// A robot never learns which payloads to relay between stations.
    IgnoreRelayNeeds,
    /// Every offer from a node of role `sender` to one of role `receiver` is lost, so no payload follows.
    LoseOffers { sender: Role, receiver: Role },
}
