//! Which of the two rankings a station chooses, as the rows that it reads and holds show.

use super::*;

#[test]
fn a_station_prunes_a_limited_query_of_a_long_history_without_first_reading_its_rows() {
    let mut history = History::new(1);
    history.add_payloads(30_000);
    seal_all_runs(&mut RunSealer::new(history.store.clone(), RunLimits::default()));
    let (area, excluded) = (draw_whole_area(&mut history), AliasSet::new());
    // Returns the numbers of matches, of ranked rows, and of the rows that the meter has counted.
    let count_work = |limit, age_percent: Option<i64>| {
        let since = age_percent.map(|percent| NOW - history.span_ms * percent / 100);
        let (query, meter) = (Query { limit: Some(limit), since, ..Query::default() }, WorkMeter::default());
        let ranked = rank_area(&create_input(&history, &area, &query, (&excluded, &meter))).ok().unwrap();
        (count_matches(&ranked), ranked.scan.rows.len(), meter.get_row_count())
    };
    // The second `since` lies in the first run of each key.
    for age_percent in [None, Some(99)] {
        let counts @ (match_count, ranked_count, work_count) = count_work(20, age_percent);
        assert!(
            match_count > 25_000 && ranked_count < match_count / 5 && work_count < match_count * 3 / 4,
            "{counts:?} for the last {age_percent:?} percent"
        );
    }
    for (limit, age_percent) in [(20, Some(10)), (MAX_FEATURE_COUNT, None)] {
        let (match_count, ranked_count, _) = count_work(limit, age_percent);
        assert!(
            match_count > 1000 && ranked_count >= match_count,
            "{ranked_count} of {match_count} with limit {limit}"
        );
    }
}
