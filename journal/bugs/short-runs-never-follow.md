# A program that ran for under a minute at a time never learned that an API had moved

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A TypeScript program ran every 2 s and stored its profile. Four validators moved their APIs, 65 s apart. The profile never changed, and after the last move no read found a node. Go's library had the same rule.

**Cause.** A client looks once a minute, and each new one began that minute afresh.

**Fix.** The profile keeps `looked_at`, the time of the last look that succeeded, or of the first run. A look runs in the background, so a short run would also end before it. One that is due from the start therefore gets a moment:
TypeScript waits up to 2 s before it first gives a ledger, and Go's `Close` waits up to 1.2 s. Homes and network files leave the field out, since `harbor` [looks for itself](follower-home-never-learns-moves.md), once an hour.

| Other way | Why not |
| --- | --- |
| Look when the checkpoint passes a full hour, as `harbor` does | The manual promises a minute, and a quiet consumer's headers seldom move the checkpoint |
| Look at every start | A list of 150 validators, proven, for each read of a serverless function |

**Test.** `TestShortRunsThatStoreTheirProfileFollowAMoveOfAnAPI`, and "short runs that store their profile follow a move that the set does not show" in `moves.test.ts`.

**Cost.** One field, which older releases ignore. Go calls `Options.Save` after each look. While the provider's packets are dropped, each run waits those 2 s or 1.2 s; so does each run of a program that keeps starting from one old stored profile, for as long as a look takes.
