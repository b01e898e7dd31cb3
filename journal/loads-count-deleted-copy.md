# The checker counted the space of a deleted copy

Found by a reviewer of the checker, a model, who compared the loads of simulated runs with their traces.

**How it showed.** In seed 20 of `--stressors permanent-faults,combined-faults`, the loads of a satellite exceeded its capacity for 56 minutes. Rule B then saw no route through it, and could miss a late observation.

**Cause.** The path of a first copy is traced back until a relay's arrivals add up to the whole payload. For a relay that passed on only a range, the trace went on to a copy that it had deleted three hours before, and the stay covered all that time.

**Fix.** A stay leaves out the time from a copy's removal until the next arrival at that node.

**Test.** `deleted_copy_takes_no_space_although_a_later_range_passes_through_its_node`.
