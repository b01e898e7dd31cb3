//! How much air time a robot may take from its uploads, and at which price.
//!
//! Two things compete with uploads: downloads on a half-duplex link, and the copies that the robot sends up for a
//! neighbour. Both add to a debt, which is the backlog that the robot would not have without them. So the debt never
//! exceeds the real backlog, and air time that uploads do not need repays it. The debt may reach a share of what the
//! robot has uploaded. The less of that allowance is left, the higher a transfer must score.
//!
//! That share is 11% for downloads on a half-duplex link, and 2% for the neighbours' copies.

/// A robot that would keep up without the debt owes at most this fraction of its capacity.
const CAPACITY_DIVISOR: f64 = 16.0;
/// The prices once the allowance is used up, in reference scores.
const MAX_DOWNLOAD_PRICE: f64 = 0.25;
const MAX_COPY_PRICE: f64 = 0.3;
/// A copy for a neighbour delays an upload, so it must reach this price however much of the allowance is left.
const MIN_COPY_PRICE: f64 = 0.01;
/// The price falls by a factor of e for each this much air time that is left of the allowance. One entry's downloads
/// take minutes, and one neighbour's copies some tens of seconds.
const DOWNLOAD_CREDIT_MS: f64 = 400_000.0;
const COPY_CREDIT_MS: f64 = 25_000.0;

#[derive(Clone, Default)]
pub struct UploadAllowance {
    allowance_bytes: f64,
    debt_bytes: f64,
}

impl UploadAllowance {
    /// Records an acknowledged upload, of which `share` may be postponed.
    pub fn record_upload(&mut self, size_bytes: u32, share: f64) {
        self.allowance_bytes += f64::from(size_bytes) * share / (1.0 - share);
    }

    /// Records air time in which `bytes` of uploads could have been sent.
    pub fn record_displacement(&mut self, bytes: f64) {
        self.debt_bytes += bytes;
    }

    /// Records that `backlog_bytes` wait for their first upload, on a robot that can store `capacity_bytes`.
    pub fn record_backlog(&mut self, backlog_bytes: u64, capacity_bytes: u64) {
        self.debt_bytes = self.debt_bytes.min(backlog_bytes as f64);
        // A robot that falls behind in any case keeps earning an allowance, so it still gets the areas that it enters.
        let unavoidable_bytes = backlog_bytes as f64 - self.debt_bytes;
        self.allowance_bytes = self.allowance_bytes.min(capacity_bytes as f64 / CAPACITY_DIVISOR + unavoidable_bytes);
    }

    /// Returns the score, in reference scores, that a download needs to displace uploads at `bytes_per_ms`.
    pub fn compute_download_price(&self, bytes_per_ms: f64) -> f32 {
        self.compute_price(MAX_DOWNLOAD_PRICE, DOWNLOAD_CREDIT_MS * bytes_per_ms) as f32
    }

    /// Returns the same for a copy that a neighbour needs.
    pub fn compute_copy_price(&self, bytes_per_ms: f64) -> f32 {
        self.compute_price(MAX_COPY_PRICE, COPY_CREDIT_MS * bytes_per_ms).max(MIN_COPY_PRICE) as f32
    }

    fn compute_price(&self, max_price: f64, scale_bytes: f64) -> f64 {
        let credit_bytes = self.allowance_bytes - self.debt_bytes;
        if credit_bytes > 0.0 { max_price * (-credit_bytes / scale_bytes).exp() } else { f64::INFINITY }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f64 = 250.0;
    const CAPACITY_BYTES: u64 = 16_000_000_000;

    /// Spends each day's air time, 4 GB, in 400 steps, on downloads whenever they have a finite price. Returns the
    /// downloaded bytes and the final backlog.
    fn run_days(day_count: u64, captured_bytes_per_day: u64) -> (u64, u64) {
        let mut allowance = UploadAllowance::default();
        let mut backlog_bytes = 0;
        let mut downloaded_bytes = 0;
        for _ in 0..400 * day_count {
            backlog_bytes += captured_bytes_per_day / 400;
            allowance.record_backlog(backlog_bytes, CAPACITY_BYTES);
            if allowance.compute_download_price(RATE).is_finite() {
                allowance.record_displacement(1e7);
                downloaded_bytes += 10_000_000;
            } else {
                let size_bytes = backlog_bytes.min(10_000_000);
                allowance.record_upload(size_bytes as u32, 0.1);
                backlog_bytes -= size_bytes;
            }
        }
        (downloaded_bytes, backlog_bytes)
    }

    #[test]
    fn overloaded_robot_gives_downloads_their_share_for_weeks() {
        let (downloaded_bytes, _) = run_days(30, 5_000_000_000);
        assert!((downloaded_bytes as f64 / 120e9 - 0.1).abs() < 0.002, "{downloaded_bytes}");
    }

    #[test]
    fn backlog_of_a_robot_that_can_keep_up_stays_bounded() {
        let (downloaded_bytes, backlog_bytes) = run_days(100, 3_900_000_000);
        assert!(backlog_bytes < CAPACITY_BYTES / 15, "{backlog_bytes}");
        assert!(downloaded_bytes > 10_000_000_000, "{downloaded_bytes}");
    }

    #[test]
    fn price_rises_with_the_debt_and_an_empty_backlog_repays_it() {
        let mut allowance = UploadAllowance::default();
        allowance.record_upload(900_000_000, 0.1);
        let initial_price = allowance.compute_download_price(RATE);
        allowance.record_displacement(6e7);
        assert!(allowance.compute_download_price(RATE) > 1.5 * initial_price);
        allowance.record_displacement(6e7);
        assert_eq!(allowance.compute_copy_price(RATE), f32::INFINITY);
        allowance.record_backlog(0, CAPACITY_BYTES);
        assert_eq!(allowance.compute_download_price(RATE), initial_price);
    }
}
