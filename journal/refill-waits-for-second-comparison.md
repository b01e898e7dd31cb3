# A wiped station's refill began 12 s after its terrestrial link opened

Found by a tester, a model, with `tools/losses/classify_losses.py`: search seed 12101711, as 0.4.0 writes it. All figures are simulated.

**How it showed.** Station-1 returned from a wipe, and station-0 was wiped 12 s later. Their link of 400 Mbit/s carried only four ranges meanwhile, and all 39 saved observations were lost.

**Cause.** Stations compare holdings when their link opens. That precedes the record that reports the wipe, so it leaves out the streams that are retired or that the peer has receipted.
The record requests another comparison, which waited 10 s from the opening.

**Fix.** In the first 10 s of a terrestrial link, a requested comparison starts at the next tick. The scenario loses none.
The gain is those seconds after each wipe or rollback. The cost is up to one comparison per tick in that time, if something requests them.

**Other losses.** Twelve scenarios had most of the losses of 3,000. In three more of them a warned holder had a route.
In 12101030, a robot filled its last pass with the smallest last copies until it was wiped. In 12101343 and 12102918, a satellite lost its copies about a second after the news.

**Test.** `news_of_a_wipe_repeats_the_comparison_of_a_new_terrestrial_link_at_once`.
