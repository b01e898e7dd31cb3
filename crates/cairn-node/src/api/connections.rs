//! The open API connections, and the bounds on the descriptors, memory and temporary files that their clients hold.
//!
//! No client is slowed or refused for what another one holds. When a bound is reached, the connection that makes the
//! least use of its share is closed: one without a token, an idle one, or the one that transfers most slowly.
//!
//! When the node runs short of connections, request memory or storage, it closes the idlest or slowest connection. JSON
//! in transit may take 64 MiB, and chunked puts and evicted downloads 256 MiB (or twice `max_payload_bytes`). A
//! connection also closes after 120 idle seconds.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// A younger request never counts as slow, because its rate is not yet known.
const MIN_SLOW_REQUEST_AGE: Duration = Duration::from_secs(1);
/// Added to the bytes of every request, so that a new one does not have the lowest rate.
const INITIAL_CREDIT_BYTES: u64 = 256 << 10;
/// A socket with a buffer of 4 MiB accepts data at least this often from a client that reads 16 KB/s.
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);
const RELEASE_POLL_PERIOD: Duration = Duration::from_millis(1);

/// What a connection holds while it waits for its client.
#[derive(Clone, Copy)]
pub enum Resource {
    /// JSON bodies that are being received, and answers that are being sent.
    Memory,
    /// The payloads of chunked puts, and of downloads that an eviction has overtaken.
    TemporaryFile,
}

struct Activity {
    /// The start of the current request, or the end of the last one.
    changed_at: Instant,
    /// From the arrival of a request's head until its whole response has been produced.
    is_in_request: bool,
    /// A request has had another result than status 401.
    was_accepted: bool,
    is_waiting_for_body: bool,
    write_blocked_at: Option<Instant>,
    /// In both directions, since the start of the last request.
    transferred_bytes: u64,
    /// Indexed by [`Resource`].
    held_bytes: [u64; 2],
}

impl Activity {
    fn is_idle(&self) -> bool {
        !self.is_in_request && self.write_blocked_at.is_none()
    }

    fn is_slow(&self) -> bool {
        (self.is_waiting_for_body || self.write_blocked_at.is_some())
            && self.changed_at.elapsed() >= MIN_SLOW_REQUEST_AGE
    }

    /// Returns bytes per second.
    fn estimate_rate(&self) -> u64 {
        ((self.transferred_bytes + INITIAL_CREDIT_BYTES) as f64 / self.changed_at.elapsed().as_secs_f64()) as u64
    }
}

/// One connection. Each request carries it as an extension.
#[derive(Clone)]
pub struct Connection {
    table: Arc<ConnectionTable>,
    state: Arc<ConnectionState>,
}

struct ConnectionState {
    activity: Mutex<Activity>,
    closing: CancellationToken,
    /// The client has closed the connection, or its sending direction.
    input_ended: CancellationToken,
}

pub struct ConnectionTable {
    /// Those that have not been told to close, oldest first.
    connections: Mutex<Vec<Arc<ConnectionState>>>,
    /// Indexed by [`Resource`]. Above a limit, slow connections are closed; above twice the limit, any.
    limit_bytes: [u64; 2],
    /// Includes connections that are closing.
    held_bytes: [AtomicU64; 2],
}

impl ConnectionTable {
    pub fn new(memory_bytes: u64, temporary_file_bytes: u64) -> Arc<Self> {
        let limit_bytes = [memory_bytes, temporary_file_bytes];
        Arc::new(Self { connections: Mutex::default(), limit_bytes, held_bytes: Default::default() })
    }

    /// The caller ends with [`Connection::close`].
    pub fn add_connection(self: &Arc<Self>) -> Connection {
        let activity = Activity {
            changed_at: Instant::now(),
            is_in_request: false,
            was_accepted: false,
            is_waiting_for_body: false,
            write_blocked_at: None,
            transferred_bytes: 0,
            held_bytes: [0; 2],
        };
        let state = Arc::new(ConnectionState {
            activity: Mutex::new(activity),
            closing: CancellationToken::new(),
            input_ended: CancellationToken::new(),
        });
        self.connections.lock().push(state.clone());
        Connection { table: self.clone(), state }
    }

    /// Closes the connection with the lowest `Some` key, and returns whether there was one.
    fn close_lowest<K: Ord>(&self, get_key: impl Fn(&Activity) -> Option<K>) -> bool {
        let mut connections = self.connections.lock();
        let keys = connections.iter().enumerate();
        let lowest = keys.filter_map(|(index, state)| Some((get_key(&state.activity.lock())?, index))).min();
        lowest.map(|(_, index)| connections.remove(index).closing.cancel()).is_some()
    }

    /// Closes one connection if `max_count` are open, unless all of them are making progress.
    pub fn make_room(&self, max_count: usize) {
        let is_anonymous = |activity: &Activity| !activity.was_accepted && !activity.is_in_request;
        let connections = self.connections.lock();
        if connections.len() < max_count {
            return;
        }
        let anonymous_count = connections.iter().filter(|state| is_anonymous(&state.activity.lock())).count();
        drop(connections);
        // Where there are few anonymous connections, the newest are probably clients whose request is on its way.
        let min_anonymous_age = if anonymous_count > max_count / 4 { Duration::ZERO } else { MIN_SLOW_REQUEST_AGE };
        let _ = self.close_lowest(|activity| {
            (is_anonymous(activity) && activity.changed_at.elapsed() >= min_anonymous_age)
                .then_some(activity.changed_at)
        }) || self
            .close_lowest(|activity| (activity.was_accepted && activity.is_idle()).then_some(activity.changed_at))
            || self.close_lowest(|activity| activity.is_slow().then(|| activity.estimate_rate()));
    }

    /// Closes the connections whose client has read nothing for [`WRITE_TIMEOUT`].
    pub fn close_stalled(&self) {
        while self.close_lowest(|activity| activity.write_blocked_at.filter(|time| time.elapsed() > WRITE_TIMEOUT)) {}
    }

    /// Returns the bytes of `resource` per connection that holds any and is not closing.
    fn list_holdings(&self, resource: Resource) -> Vec<u64> {
        let connections = self.connections.lock();
        let holdings = connections.iter().map(|state| state.activity.lock().held_bytes[resource as usize]);
        holdings.filter(|held_bytes| *held_bytes > 0).collect()
    }

    /// Never closes the last holder, so that one request may exceed the limit.
    fn enforce_limit(&self, resource: Resource) {
        let (index, limit_bytes) = (resource as usize, self.limit_bytes[resource as usize]);
        loop {
            let holdings = self.list_holdings(resource);
            let total_bytes: u64 = holdings.iter().sum();
            let get_rate_if_closable = |activity: &Activity| {
                let is_closable =
                    activity.held_bytes[index] > 0 && (activity.is_slow() || total_bytes > 2 * limit_bytes);
                is_closable.then(|| activity.estimate_rate())
            };
            if total_bytes <= limit_bytes || holdings.len() == 1 || !self.close_lowest(get_rate_if_closable) {
                return;
            }
        }
    }
}

impl Connection {
    pub fn close(&self) {
        self.table.connections.lock().retain(|state| !Arc::ptr_eq(state, &self.state));
        self.state.closing.cancel();
    }

    pub async fn wait_until_closing(&self) {
        self.state.closing.cancelled().await;
    }

    pub fn record_end_of_input(&self) {
        self.state.input_ended.cancel();
    }

    /// Returns once the client has gone away, or has closed its sending direction, which looks the same.
    pub async fn wait_for_end_of_input(&self) {
        self.state.input_ended.cancelled().await;
    }

    /// The request lasts until the result is dropped.
    pub fn begin_request(&self) -> RequestGuard {
        let mut activity = self.state.activity.lock();
        activity.changed_at = Instant::now();
        activity.is_in_request = true;
        activity.transferred_bytes = 0;
        RequestGuard(self.clone())
    }

    pub fn mark_accepted(&self) {
        self.state.activity.lock().was_accepted = true;
    }

    pub fn set_waiting_for_body(&self, is_waiting: bool) {
        self.state.activity.lock().is_waiting_for_body = is_waiting;
    }

    pub fn record_read(&self, length: usize) {
        self.state.activity.lock().transferred_bytes += length as u64;
    }

    /// `length` is `None` if the socket's buffer is full.
    pub fn record_write(&self, length: Option<usize>) {
        let mut activity = self.state.activity.lock();
        match length {
            Some(length) => {
                activity.transferred_bytes += length as u64;
                activity.write_blocked_at = None;
            }
            None => drop(activity.write_blocked_at.get_or_insert_with(Instant::now)),
        }
    }

    /// Returns a charge of zero bytes.
    pub fn open_charge(&self, resource: Resource) -> Charge {
        Charge { connection: self.clone(), resource, size_bytes: 0 }
    }
}

pub struct RequestGuard(Connection);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        let mut activity = self.0.state.activity.lock();
        activity.is_in_request = false;
        activity.is_waiting_for_body = false;
        // The last bytes of the response may still be buffered, and their rate counts from the request's start.
        if activity.write_blocked_at.is_none() {
            activity.changed_at = Instant::now();
        }
    }
}

/// Counts bytes of a resource against a connection until it is dropped.
pub struct Charge {
    connection: Connection,
    resource: Resource,
    size_bytes: u64,
}

impl Charge {
    /// May close other connections, or this one.
    pub fn add_bytes(&mut self, size_bytes: usize) {
        let (table, index, size_bytes) = (&self.connection.table, self.resource as usize, size_bytes as u64);
        self.size_bytes += size_bytes;
        self.connection.state.activity.lock().held_bytes[index] += size_bytes;
        if table.held_bytes[index].fetch_add(size_bytes, Ordering::Relaxed) + size_bytes > table.limit_bytes[index] {
            table.enforce_limit(self.resource);
        }
    }

    /// Raises the charge to at least `size_bytes`, and waits until closed connections have released their excess. They do
    /// so only when their tasks next run, and meanwhile every other connection could read a whole body.
    pub async fn grow_to(&mut self, size_bytes: usize) {
        self.add_bytes(size_bytes.saturating_sub(self.size_bytes as usize));
        let (table, index) = (&self.connection.table, self.resource as usize);
        let has_excess = || {
            let held_bytes = table.held_bytes[index].load(Ordering::Relaxed);
            held_bytes > 2 * table.limit_bytes[index] && held_bytes > table.list_holdings(self.resource).iter().sum()
        };
        while has_excess() {
            tokio::time::sleep(RELEASE_POLL_PERIOD).await;
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let index = self.resource as usize;
        self.connection.state.activity.lock().held_bytes[index] -= self.size_bytes;
        self.connection.table.held_bytes[index].fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_slow(connection: &Connection, transferred_bytes: usize) {
        connection.mark_accepted();
        connection.record_write(Some(transferred_bytes));
        connection.record_write(None);
        connection.state.activity.lock().changed_at -= 2 * MIN_SLOW_REQUEST_AGE;
    }

    fn list_closed(connections: &[Connection]) -> Vec<usize> {
        (0..connections.len()).filter(|index| connections[*index].state.closing.is_cancelled()).collect()
    }

    #[test]
    fn room_is_made_by_closing_anonymous_then_idle_then_slow_connections_but_no_busy_one() {
        let table = ConnectionTable::new(0, 0);
        let connections = [(); 5].map(|()| table.add_connection());
        let _requests = [0, 1, 2].map(|index| connections[index].begin_request());
        make_slow(&connections[1], 900_000);
        make_slow(&connections[2], 0);
        connections[3].mark_accepted();
        table.make_room(6);
        for expected in [vec![4], vec![3, 4], vec![2, 3, 4], vec![1, 2, 3, 4], vec![1, 2, 3, 4]] {
            table.make_room(1);
            assert_eq!(list_closed(&connections), expected);
        }
    }

    #[test]
    fn slow_holders_are_closed_above_the_limit_and_any_above_twice_the_limit() {
        let table = ConnectionTable::new(100, 0);
        let connections = [(); 4].map(|()| table.add_connection());
        let mut charges = connections.each_ref().map(|connection| connection.open_charge(Resource::Memory));
        make_slow(&connections[0], 0);
        charges[0].add_bytes(500);
        assert_eq!(list_closed(&connections), [0; 0]);
        charges[1].add_bytes(90);
        charges[2].add_bytes(90);
        assert_eq!(list_closed(&connections), [0]);
        charges[3].add_bytes(90);
        assert_eq!(list_closed(&connections).len(), 2);
    }
}
