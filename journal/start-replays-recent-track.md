# A start replayed every capture through the choice model

**Symptom.** A robot with 60,000 captures that jump between 40 areas took 55 s to start. A natural track of that length took 0.3 s.

**Cause.** The start replays the captures to rebuild the prediction. Each jump was a visit, and each visit refitted the model with 12 Newton steps
over 96 examples: 87% of the profile. Most of the rest listed the candidate areas, once per jump.

**Options.** Fitting once after the replay leaves those 13%, about 7 s by that profile. Storing the model needs a format, and a write at each visit.
The model keeps only 96 examples and 24 visits, so nearly all of the replay is forgotten anyway.

**Fix.** A first pass over the track alone finds the last 384 samples' worth of path, about 1,150 km, in which a jump counts as one sample.
Only that is replayed, and the model is fitted once, with 48 steps.

**Result.** On real processes, the start takes 0.21 s of CPU time with the 60,000 captures, and 0.06 s with 2,000.
After 3,000 km, each replayed weight is within 0.05 of the one that the running robot had.

**Tests.** `tests/cases/jumping_captures_slow_start.py` and `a_replay_of_a_long_track_predicts_as_the_track_did`.
