# `route_offset_m` was kilometres early near a pole

**Found** as a lead by a model, and shown by a unit test: a disc of 9 km at 89.93° had the offset 0 in place of 8,240 m.

**Cause.** The search for the first contact ends when its interval is short. It measured that interval with the shortest degree of longitude
nearby, which is 0 within reach of a pole. The nearest point of an edge also came from a flat map.

**Fix.** The search measures with the longest degree. Where the map's scale varies by over 5%, the nearest point is searched on the sphere.

**Test.** `an_observation_near_a_pole_is_located_at_its_first_contact`, which failed before the fix.

**Cost.** 136 great-circle distances in place of one for each undecided point within about 40 radii of a pole.
