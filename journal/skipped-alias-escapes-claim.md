# An alias that was skipped in an interrupted pass never arrived

Found by the second tester of the core, a model. With no fault, a robot that had declared a site passed `check_limits` without a hazard there.

**Cause.** A sender lists the aliases that are too old as skipped, and the robot then counts them as known. It asks for them again when it declares the zone of another member of their block.
The sender assumed that the robot had such a member, but that one was still queued when the pass ended.

**Fix.** Each skipped word names its zone, and the robot records it only if it has stored a member of that block in that zone. A summary of a kind that has become distinct is never skipped, because its header may have another zone.
Skipped aliases from release 0.3.0, sent or stored, are ignored.

**Test.** `an_alias_skipped_in_an_interrupted_pass_arrives_once_its_zone_is_declared`.

**Cost.** 8 bytes per skipped word, and longer requests while a robot's satellites run release 0.3.0.
