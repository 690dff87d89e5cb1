# One ledger for grants and envelopes

## Problem

A grant has two budgets and a voltage band. An envelope has two limits. Budgets are charged by their
maximum and bands by the narrowest, and the two tiers check different constraints. The nine rules
had to be written once all the same.

## The representation

Storing a band as (minus its maximum, its minimum) makes "narrowest" an elementwise maximum. The
ledger then needs one thing from the physics: a monotone predicate, `check_fit`. The rule that a
neighbour must release its band before a budget grows falls out of rule 6 with no code of its own.

A mistake on the way: the first draft reset a released lease to zero. For the negated voltage row,
zero is the *narrowest possible* band. A release now resets to the default, and a test has a negative
default.

## How far a blocked round may grow

- **An exact step from the voltage model.** One sweep gives the largest safe fraction if the
  constraints are linear. They are not quite, once loss margins count, and safety would depend on a
  second kernel and on its rounding.
- **Bisection on the predicate (chosen).** Six checks, only for the cells that are blocked. The issued
  integer vector is one that was itself checked. A round in which nothing is blocked costs one check.

## What a new head needs

- **One ceiling with one expiry.** The smallest state: a charge stays until the holder confirms the
  newest round. A holder that can send but not receive then keeps its charge for ever, and a derate
  would never complete. Rejected.
- **Only the charges in the log.** Not enough. Take charges (50, 50), a grant that shrinks to 60, and
  a round (50, 10). A new head that knows only the charges may issue (10, 50): it fits 60 and raises no
  charge. Both rounds are then live after the old grant has expired, and sum to 100.
- **The charges and the newest round (chosen).** The head keeps every live round in memory. The log
  has the two vectors, with the charges as a residual against the maximum of the last two rounds, which
  is zero for a holder that releases on time.

## Tokens per home

A token per home would be 24 MB up and 24 MB down per round, and 24 MB more in every dispatch, against
6.4 MB of setpoints. The gateway keeps its homes' tokens and sends one token that stands for them. The
head charges from the time that it received that token, which is later than any of them.

## Two holes in dispatch expiry

Rules 1, 3 and 8 alone let a share that was delayed by 6 s start, because its target is valid for 12 s,
although the next dispatch has already moved that power to other cells. Shares therefore carry a second,
shorter duration: they may not start after their report's cutoff.

The hop from the API node to the dispatcher's head had no token at all. TCP delivers a forwarded target
when a partition heals, long after the desk has given up on it and posted newer ones. `client_sequence`
catches that, but it is optional, and the default has to be safe. A handshake would cost a round trip
per dispatch. Instead the head broadcasts its clock twice a second, and the forwarding node dates each
target on that clock.
