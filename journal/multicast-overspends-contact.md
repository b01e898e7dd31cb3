# Multicasts took more than a contact's volume

**Found** by the fault search: seeds 39501977 and 39501970 exceeded a contact's capacity by 19% and 2%. All figures are simulated.

**Symptom.** A robot can receive the whole carrier of a beam, so only the satellite keeps it within its contact's rate, summed over the pass. We had guessed that the simulator counted
multicasts wrongly. It did not: a directed test, with three robots of 2 Mbit/s under a beam of 50 Mbit/s, showed far more than the seeds had. On real processes the link emulator drops the
unicast packets beyond that volume, acknowledgements too, so the robot would also have lost the rest of its uploads.

| The satellite | Share of the volume, before | Cause | Fix |
| --- | --- | --- | --- |
| Clock 590 or 60 s behind (39501977) | 2.50, 1.50 | The volume was that from the link's opening to the planned end. | It is at most that of the contact's length. |
| Clock 60 s ahead | 1.09 | The link seemed to open late, so it had no end and no limit but the next ranking. | Such a link multicasts only within what its rate has left unused so far. |
| Clock steps 15 to 590 s forward in the pass | 1.71 to 2.00 | The link read the plan again, and forgot what it had spent. | A pass of a member of the group keeps its budget, shifted by the step. |
| Clock steps 7 hours back, and forward again (41003980) | 1.04 | Our first fix shifted the budget only forward, so it seemed to end in 7 hours, and was replaced. | It is shifted back too. |
| Gets a new plan in the pass (41000285) | 1.06 | The same. Our first fix kept the budget only after a multicast, but unicasts had spent a part too. | The same |
| Reconnects in the pass | Capped by our first fix; the uploads stopped 38 s early | The new link had a new budget. A reviewer saw that our change of the simulator hid this. | It continues with the old link's budget. |
| Restarts in the pass (39501970) | 1.59 | The new process cannot know what the old one has sent. | The simulator now stops a restarted satellite at the contact's volume, as the emulator does. |

**Options.** Refusing multicast to every link without a known end is simpler, but a permanent contact that is joined late would never get one. Limiting every connection in the simulator would have
cured the last row, and hidden the others from the checker, whose rule is unchanged. Storing the spent volume would cost a sync per multicast to protect the rest of one pass.

**What remains.** A satellite that restarts after a pass has spent its volume still sends, and the network drops that until the pass ends. The robot's uploads then stop too, which `uploads_continue_after_a_restart_in_a_pass_with_multicasts` expects to fail.

**Tests.** `contact_rate_bounds_what_a_rover_takes_whatever_the_clock_of_the_satellite` and `later_connection_of_a_pass_gets_only_the_volume_that_is_left` in
`cairn-testbed/tests/simulator/beams/multicast.rs`, and the four seeds as regression scenarios.
