/*
 * The positions and blocks that both models vote on, and what counts as a fork or as evidence. check.sh sets these
 * only for the cases of quick.pml:
 *
 *   AHEAD  how many heights above its position a validator may prepare
 *   SPLIT  the height at which the blocks part into two branches, or 0
 *   TERM   where quick blocks are switched on
 */

/* One bit for the heights up to SPLIT, and one for each branch above it. */
#define OFF    0
#define ENDS   1 /* both blocks at SPLIT switch it off */
#define STARTS 2 /* one of them switches it on */
#define STOPS  3 /* one of them switches it off */
#define ON     7

#ifndef AHEAD
#define AHEAD 0
#define SPLIT 0
#define TERM  OFF
#endif

/*
 * A position is one number. Height 0 stands for the past: it is final, and everyone starts in it.
 * Nobody votes there, or in the height after the last.
 */
#define AT(h, r)  ((h) * ROUNDS + (r))
#define HEIGHT(p) ((p) / ROUNDS)
#define ROUND(p)  ((p) % ROUNDS)
#define FIRST     AT(1, 0)
#define END       AT(HEIGHTS + 1, 0)

#define BIT(n)       (1 << (n))
#define HAS(mask, n) (((mask) >> (n)) & 1)

#define PREPARE 0
#define COMMIT  1

/* Every height has block 0. From SPLIT on, block 2 is on another branch. At CONTESTED, 1 and 3 are their siblings. */
#if SPLIT
#define BLOCKS 4
#define PARENT(h, block) ((h) > SPLIT && (block) >= 2) /* the branch of its parent */
#define ON_FINAL_PARENT(h, block) ((h) <= SPLIT || HAS(final[SPLIT], (block) & 2))
#define ON_DEAD_PARENT(h, block)  ((h) > SPLIT && HAS(final[SPLIT], 2 - ((block) & 2)))
#define FOR_EACH_BLOCK(step) step(0) :: step(1) :: step(2) :: step(3)
#else
#define BLOCKS 2
#define PARENT(h, block) 0
#define ON_FINAL_PARENT(h, block) 1
#define ON_DEAD_PARENT(h, block)  0
#define FOR_EACH_BLOCK(step) step(0) :: step(1)
#endif
#define IS_BLOCK(h, block) (((block) % 2 == 0 || (h) == CONTESTED) && ((block) < 2 || (h) >= SPLIT))

/* Q2. The parent's state says whether a prepare is bound, which means that it names that parent, or plain. */
#define IS_BOUND(h, block) HAS(TERM, ((h) > SPLIT) + PARENT(h, block))

#define VOTES(kind, p, block) votes[(((p) - FIRST) * 2 + (kind)) * BLOCKS + (block)]
byte votes[HEIGHTS * ROUNDS * 2 * BLOCKS];
byte final[HEIGHTS + 1]; /* the blocks that have a commit certificate, as a mask */

#define SEVERAL(mask)       (((mask) & ((mask) - 1)) != 0)
#define BOTH_BRANCHES(mask) (((mask) & 3) != 0 && ((mask) & 12) != 0)
#define TWO_AT_A_HEIGHT     (SEVERAL(final[CONTESTED]) || SEVERAL(final[SPLIT]) || SEVERAL(final[HEIGHTS]))
#define TWO_CHAINS          BOTH_BRANCHES(final[SPLIT] | final[HEIGHTS])

/* Whether a validator's votes at one position for two blocks convict it. A bound and a plain one never do. */
#define CONVICTS(kind, h, a, b) ((a) != (b) && ((kind) == COMMIT || PARENT(h, a) == PARENT(h, b) || \
	!IS_BOUND(h, a) && !IS_BOUND(h, b) || FLAW == UNBOUND_EVIDENCE))
