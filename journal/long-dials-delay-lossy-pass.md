# Longer dials delay a fast link with a high loss (open)

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** At 2 Mbit/s and 40% unpublished loss, after 18 to 29 s in which only one direction worked, 6 of 72 first payloads took over 20 s, and at most 68 s. At 6688128, which also lacks other changes, it was 1 of 72.

**Cause, from the code.** Five failed dials [count as a jam](abandoned-dials-jam-slow-link.md), so the next five are long and double no datagram.

**Fix.** None has been tried. Long and short dials could alternate sooner.

**Test.** None yet.
