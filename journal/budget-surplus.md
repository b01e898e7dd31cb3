# Unused download budget

## The problem

With 1 GB of its budget unused, a robot got none of the ten month-old scans of its declared valley: their scores were a thousandth of the price.
The obvious rule is that declared areas have no price. But a valley has far more than a day's share of the budget, so the first valleys then take it all.

## Options

Entry recall of `budget`, simulated with 60 robots, seed 1, one run each. A *surplus* is what is available beyond a multiple of recent daily spending,
times the share of the day that is left.

| Price of declared areas | Entry recall |
| --- | --- |
| Always, as at 051559b | 0.882 |
| Never | 0.645 |
| A hundredth | 0.749 |
| None during a surplus, with a multiple of 1.5; 3; 6 | 0.851; 0.873; 0.880 |
| The same with 2 for today's spending and 8 for the previous day's | 0.857 |

The last row surprised us, and barely changed with the second multiple. The cause was that surplus spending was not charged to the credit that sets
the price. The first day then banked over half a budget, and the second day's price was far too low. The row before it has the same flaw. Such spending now uses up credit, but makes no debt:

| On a later planner | Entry recall |
| --- | --- |
| No surplus | 0.886 |
| Multiples 4 and 32 | 0.883 |
| Multiples 2 and 8 | 0.879 |

We chose 3 and 8, between those two. An unused budget then gives a quarter at once, and all of it by midnight. The need and the measure disagree here:
recall prefers to withhold, because an old scan has almost no value. At full size, seed 11, entry recall is 0.8681, against 0.8716 at 051559b.

## An empty pass

The price also left one to three of 6,000 passes without any download, while a declared cell was unknown. That breaks the promise of the first 20 s. Such a pass now
carries the best declared payload. It costs 0.0005.

## Headers

When the budget is used up, a request names only declared and occupied zones, and has no limit. That needs nothing of the sender, so it also works with the previous release.
