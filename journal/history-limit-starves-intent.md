# Later intents kept the next valley's old hazards away

Found by the answers tester, a model. A robot declared its next valley and two large regions for the next week. It never got the valley's 30-day-old holes, and so never passed `check_limits`.

**Cause.** A demand names at most 4,096 tiles for history. The robot sorted its tiles by H3 index and sent the first, every time. A station cut the tiles of a link in the same order.

**Fix.** The order is the robot's own tile, the areas that it is in, and then its intents by `expected_at`. The first 3,584 tiles are in every demand, and the others take turns until each has arrived.
A station takes one tile from each robot's demand in turn.

**Tests.** `history_is_demanded_for_the_next_intent_however_large_the_later_ones_are`, `every_demand_has_the_first_declared_tiles_and_the_others_take_turns`, and `long_demands_do_not_displace_a_short_one`.

**Cost.** None. Ground beyond the limit gets its old headers, and gets a lasting claim of history once earlier intents are withdrawn.
