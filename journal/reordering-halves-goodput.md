# Reordering sometimes halves a link's goodput (open)

Found by a developer, a model, on real processes, by rerunning a script that delays each packet by 0 to 100 ms.

**How it showed.** The goodput was 0.48 of that without reordering in two of three runs, and 0.76 in the third. One run at 7807978 had 0.74.

**Cause.** Not traced. ae92d35 changed the handling of lost packets in between, but one run of a build with it had 1.02, so chance is not ruled out.

**Fix.** None has been tried.

**Test.** None yet.
