//! Rows that have arrived after their runs were built, which a query reads in batches and on later snapshots.

use std::sync::Once;

use cairn_model::storage::Transaction;

use super::*;

#[test]
fn a_query_reads_several_batches_of_late_rows_and_keeps_those_that_are_deleted_meanwhile() {
    let mut history = History::new(1);
    history.add_payloads(1500);
    seal_all_runs(&mut RunSealer::new(
        history.store.clone(),
        RunLimits { max_direct_row_count: 32, ..Default::default() },
    ));
    // Batches then end between rows of one capture time.
    let is_plain =
        |metadata: &&Metadata| metadata.supersedes.is_empty() && metadata.captured_at < NOW - history.span_ms / 2;
    let template =
        history.stored.iter().map(|stored| &stored.envelope.header().metadata).find(is_plain).unwrap().clone();
    let metadata = (1..=9000).map(|index| Metadata { importance_e9: index * 1000, ..template.clone() });
    let late_aliases = history.add_payload_batch(metadata, 1);

    let area = draw_whole_area(&mut history);
    let (query, excluded, meter) =
        (Query { limit: Some(20), ..Query::default() }, AliasSet::new(), WorkMeter::default());
    let input = create_input(&history, &area, &query, (&excluded, &meter));
    let expected = exhaustive::rank_area(&input, None).ok().unwrap().unwrap();
    assert!(count_matches(&expected) > 10_000);

    let deletion = Once::new();
    let delete_after_first_batch = |row_count| {
        let delete_late_rows = || {
            let (deletions, (sender, results)) = (late_aliases.clone(), std::sync::mpsc::channel());
            let transaction = Transaction { to_cache: deletions.clone(), deletions, ..Transaction::default() };
            history.store.commit_transaction(transaction, move |result| sender.send(result).unwrap());
            results.recv().unwrap().unwrap();
        };
        (row_count > 4000).then(|| deletion.call_once(delete_late_rows));
        true
    };
    let actual = history.store.scan_runs(
        &area,
        input.filter,
        &delete_after_first_batch,
        &SerialExecutor::UNDIVIDED,
        |run_scan, source| pruned::rank_runs(&input, Helpers::start()?, run_scan, source),
    );
    assert!(deletion.is_completed());
    assert_equal_answers(&actual.unwrap().ok().unwrap(), &expected, "with late rows");
}
