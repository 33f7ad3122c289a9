/*
 * Prepares on parents that are not final yet: rules Q2 to Q5 and Q8 of journal/quick-blocks.md. The code goes
 * one height ahead. Both models include this file, and with AHEAD at 0 it adds no step.
 */

#if AHEAD > 3 || HEIGHTS > 6
#error "the masks and macros below are too small for these bounds"
#endif

#define EARLY_COMMIT     20 /* Q4: it commits above its position */
#define EARLY_ROUND_1    21 /* Q3: it prepares early in round 1 */
#define UNBOUND_LOCK     22 /* Q2: a certificate on a dead parent is a lock */
#define UNBOUND_EVIDENCE 23 /* Q2: evidence ignores the parent */
#define FORGET_EARLY     24 /* Q4: entering a height does not adopt its early vote */
#define NO_Q8            25 /* R2 alone guards round 0 */
#define SHORT_Q8         26 /* Q8 looks back one height too few */
#define TOO_DEEP         27 /* Q3 has no limit */
#define LOW_Q8           28 /* Q8 stops at the position, short of the vote's height */
#define LATE_Q8          29 /* Q8 applies only once the block that switches the term on is final */
#define EARLY_PLAIN      30 /* Q3 goes by the term at the position, and so signs plain prepares early */
#define STALE_SELF       31 /* once R4 has ended, a validator counts its emptied disk as an answer */
#define EARLY_IDLE       32 /* R7 counts those whose only vote at the position was early */
#define BOUND_PROOF      33 /* S2: a bound certificate proves that the height before is over */

/* Q5. The parents above its position on which each has prepared, as a mask. It is on the disk. */
short stacked[VALIDATORS];
#define SLOT(h, block) (2 * (h) + PARENT(h, block))
#define ADOPTS(h, block) (HAS(stacked[me], SLOT(h, block)) && !ON_DEAD_PARENT(h, block) && FLAW != FORGET_EARLY)

/* Q2 */
#define COUNTS(block) (ON_FINAL_PARENT(HEIGHT(here), block) || FLAW == UNBOUND_LOCK)

/* Q8. Only R2 clears a round 0, and it never clears height 1, which so stands for those before. */
#define R2_CLEARS(h) (!HAS(barred[me], ((h) > 1 -> AT(h, 0) - FIRST : 0)))
#define LOOKS_BACK   (FLAW == NO_Q8 -> 0 : AHEAD - (FLAW == SHORT_Q8))
#define CLEAR_BELOW(h, n) ((n) > LOOKS_BACK || R2_CLEARS((h) - (n)) || \
	FLAW == LOW_Q8 && (h) - (n) > HEIGHT(here) && R2_CLEARS(HEIGHT(here)))
#define Q8_ALLOWS(p, block) (ROUND(p) > 0 || !IS_BOUND((FLAW == LATE_Q8 -> HEIGHT(here) : HEIGHT(p)), block) && R2_CLEARS(HEIGHT(p)) || \
	CLEAR_BELOW(HEIGHT(p), 0) && CLEAR_BELOW(HEIGHT(p), 1) && CLEAR_BELOW(HEIGHT(p), 2) && CLEAR_BELOW(HEIGHT(p), 3))

/* What these rules add to C2. */
#define QUICK_ALLOWS(block) (AHEAD == 0 || Q8_ALLOWS(here, block) && !IS_GIVEN(HEIGHT(here)))

/* EARLY_COMMIT and EARLY_ROUND_1 each allow one more vote, at the last height. It is remembered in the slot of height 0. */
#define RASH_KIND (FLAW == EARLY_COMMIT -> COMMIT : PREPARE)
#define RASH_AT   AT(HEIGHTS, FLAW == EARLY_ROUND_1)
#define ADOPTED   3 /* with EARLY_IDLE, this bit of voted says that the prepare was early */

/* Q4, on entering a position. */
inline adopt_early_votes() {
	if
	:: ROUND(here) == 0 && (ADOPTS(HEIGHT(here), 0) || ADOPTS(HEIGHT(here), 2)) ->
		voted[me] = voted[me] | BIT(PREPARE) | ((FLAW == EARLY_IDLE) << ADOPTED)
	:: else
	fi;
	voted[me] = voted[me] | ((here == RASH_AT && HAS(stacked[me], 0)) << RASH_KIND);
	stacked[me] = stacked[me] & ~(3 << (2 * HEIGHT(here)))
}

/* Q3. The model does not ask that the validator has prepared the parent, and so allows more than the rule. */
inline prepare_above(h, block) {
	atomic {
		h > HEIGHT(here) && (h <= HEIGHT(here) + AHEAD || FLAW == TOO_DEEP) && IS_BLOCK(h, block) && !IS_GIVEN(h) &&
			IS_BOUND((FLAW == EARLY_PLAIN -> HEIGHT(here) : h), block) && !HAS(stacked[me], SLOT(h, block)) &&
			MAY_STACK(h, block) && Q8_ALLOWS(AT(h, 0), block) ->
		stacked[me] = stacked[me] | BIT(SLOT(h, block));
		sign(PREPARE, AT(h, 0), block)
	}
}

inline vote_ahead(block) {
	if
	:: prepare_above(HEIGHTS, block)
#if HEIGHTS > 1 && !IS_GIVEN(HEIGHTS - 1)
	:: prepare_above((HEIGHTS - 1), block)
#endif
#if HEIGHTS > 2 && !IS_GIVEN(HEIGHTS - 2)
	:: prepare_above((HEIGHTS - 2), block)
#endif
#if HEIGHTS > 3 && !IS_GIVEN(HEIGHTS - 3)
	:: prepare_above((HEIGHTS - 3), block)
#endif
#if HEIGHTS > 4 && !IS_GIVEN(HEIGHTS - 4)
	:: prepare_above((HEIGHTS - 4), block)
#endif
#if HEIGHTS > 5 && !IS_GIVEN(HEIGHTS - 5)
	:: prepare_above((HEIGHTS - 5), block)
#endif
#if FLAW == EARLY_COMMIT || FLAW == EARLY_ROUND_1
	:: atomic {
		HEIGHT(here) == HEIGHTS - 1 && !HAS(stacked[me], 0) &&
			(FLAW == EARLY_ROUND_1 || CERTIFIED(PREPARE, RASH_AT, block) && CERTIFIED(PREPARE, here, block & 2)) ->
		stacked[me] = stacked[me] | 1;
		sign(RASH_KIND, RASH_AT, block)
	}
#endif
	fi
}
