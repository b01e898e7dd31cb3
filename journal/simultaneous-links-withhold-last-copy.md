# A robot with two links sent a station neither its last copy nor anything else

The fault search found the late first payload (seed 9400400, simulated). A tester of the [fix for last copies](last-copies.md), a model, traced it, and found the withheld copy on real processes, also on 0.3.0.

**How it showed.** Both stations had lost their disks, and the origin had uploaded its last copy to a satellite. While that link stayed open, a station's
pass of 240 s did not get the copy. In the simulator, such a pass carried its first payload after 25 s.

**Cause.** A robot's simultaneous links share one backlog, so a link drops a granted upload that another link has carried. That rule ignored that a last copy needs two carriers.
It also applied only after the grant, so a long queue of such uploads took one round trip for each window of offers. More copies in custody after a loss made those queues longer.
The first guess, a slow series of declined offers, was wrong: the station granted every one.

**Fix.** The rule exempts last copies. A link that has sent nothing yet and has dropped all its grants withdraws every other unneeded transfer at once.

**Tests.** `station_gets_a_last_copy_that_a_linked_satellite_has` and `link_without_a_first_payload_withdraws_every_unneeded_transfer_once_it_has_dropped_its_grants`.

**Cost.** With three or more simultaneous links, a last copy may go to more than two carriers.
