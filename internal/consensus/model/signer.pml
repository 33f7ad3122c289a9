/*
 * The signer's rules S1 to S6, numbered as in internal/signer, under nodes that may be hostile. consensus.pml takes
 * a validator's steps to be lawful. Here a node may ask for anything, and only the signer's record says no.
 * README.md says what is abstracted. check.sh sets these:
 *
 *   HEIGHTS, ROUNDS  how many of each are voted on
 *   CONTESTED        the height that has two blocks; the others have one
 *   SIGNERS          validators 0 to SIGNERS-1 have honest signers, of power one each
 *   BYZANTINE        the power of the rest, who have signed every possible message
 *   HOSTILE          how many of those signers, from the last, serve a hostile node
 *   RESTORED         how many of them, from the first, may have their record replaced by an old copy, once
 *   RETIRED          1 if the ledger may be closed
 *   FLAW             a mistake to plant, or NONE
 */

#if HEIGHTS * ROUNDS > 8 || SIGNERS > 4
#error "the masks and macros below are too small for these bounds"
#endif

#define NONE            0
#define EARLY_FORGOTTEN 1 /* S1: entering a height does not adopt its early vote */
#define EARLY_MOVES     2 /* S2: an early vote moves the position */
#define EARLY_UNLOCKS   3 /* S2: an early vote drops the lock */
#define UNPROVEN_ROUND  4 /* S2: a round opens without a skip certificate */
#define NO_LOCK         5 /* S3: the record has only a position and votes */
#define ANY_LOCK        6 /* S3: a certificate of a lower round replaces the lock */
#define CLOSES_LOCKED   7 /* S5: it closes below its lock */
#define VOTES_CLOSED    8 /* S5: it votes after closing */
#define COPY_UNNOTICED  9 /* S6: a copy passes for the newest record */
#define OPEN_LOCKS      10 /* R8: a restored validator prepares without asking for locks */
#define EARLY_LOCKS     11 /* R8: it takes a peer's word from a round in which that peer may still commit */
#define COPIED_LOCKS    12 /* R8: it counts peers that are restored too */

/* From here on, the record is rolled back with its disk, and so looks sound until R9 finds a vote that it lacks. */
#define ROLLED_BACK     50 /* no mistake */
#define KEEPS_CLEARED   51 /* R9: it may still sign wherever its answers allowed that before */
#define LOSS_UNSTORED   52 /* R9: only the node knows of the loss, so a restart ends it */
#define NO_WITNESS      53 /* no mistake, but the limit of R9: the certificate lacks the vote of validator 1 */
#define IS_ROLLBACK     (FLAW >= ROLLED_BACK && FLAW <= NO_WITNESS)

#define VALIDATORS SIGNERS
#include "blocks.pml"

#define COUNT(g)         (HAS(g, 0) + HAS(g, 1) + HAS(g, 2) + HAS(g, 3))
#define TOTAL            (SIGNERS + BYZANTINE)
#define IS_QUORUM(power) (3 * (BYZANTINE + (power)) > 2 * TOTAL)

/* The network is how many honest signers have ever signed what. A certificate exists as soon as its votes do. */
#define CERTIFIED(kind, p, block) (IS_GIVEN(HEIGHT(p)) && (kind) == PREPARE && (block) == 0 || IS_QUORUM(VOTES(kind, p, block)))
#define IS_GIVEN(h)               (AHEAD > 0 && SPLIT == 0 && (h) < CONTESTED) /* as in consensus.pml; it has one round */
#define SKIPPED(p)                IS_QUORUM(COUNT(skips[(p) - FIRST]))
byte skips[HEIGHTS * ROUNDS];  /* who has skipped, as a mask */
#define DECIDED(h) ((h) == 0 || final[h])

/* The record. Each step flushes it before its signature leaves, so a power cut changes nothing here. */
byte position[SIGNERS];
byte lock_at[SIGNERS]; /* the position of the lock, or 0 for none */
byte lock_on[SIGNERS];
byte voted[SIGNERS];   /* the kinds signed at the position, as a mask */
bit early[SIGNERS];    /* it has signed a plain prepare in round 0 of the next height */
byte closed;           /* who has closed the ledger below the last height, as a mask */
byte copied;           /* whose record is a copy, as a mask */
byte outdated;         /* whose record is old and looks sound, as a mask */

byte barred[SIGNERS]; /* the positions, from FIRST, that its honest node denies itself by R1, R2, R4 and R5 */
byte unsure[SIGNERS]; /* the positions, from FIRST, that only R1 clears, until R8 is met there */
byte heard[SIGNERS];  /* whose locks it has taken for R8 at its height, as a mask */
byte pending[SIGNERS]; /* what barred becomes when R9 applies R4 to the same answers */
byte watched;         /* one vote, picked at will, that the first or the last signer must never contradict */

hidden byte p, v, early_enough, intact, cleared, heirs_agree, conflict, forked, silenced, reopened;

#define me                   _pid
#define here                 position[me]
#define IS_HOSTILE           (me >= SIGNERS - HOSTILE)
#define IS_WATCHED           (me == (RESTORED > 0 -> 0 : SIGNERS - 1))
#define BALLOT(kind, p)      ((p) * 2 + (kind))
#define EXISTS(p, block)     ((p) >= FIRST && (p) < END && IS_BLOCK(HEIGHT(p), block))
#define IS_OPEN              (!HAS(closed, me) || FLAW == VOTES_CLOSED)
#define MAY_VOTE(p, block)   (EXISTS(p, block) && IS_OPEN && !HAS(barred[me], (p) - FIRST))
#define AWAITS_WITNESS       (HAS(outdated, me) && (FLAW != NO_WITNESS || me == 0))
#define NEEDS_LOCKS          (HAS(copied, me) && HAS(unsure[me], here - FIRST))
#define NEXT                 AT(HEIGHT(here) + 1, 0)

#define MAY_STACK(h, block) (IS_OPEN && (IS_HOSTILE || HEIGHT(here) <= SPLIT || ON_FINAL_PARENT(h, block)))
#include "quick.pml"

/* A signer cannot see the parent of a plain vote. */
#define SLIPS_BY(h, block) (IS_HOSTILE && !IS_BOUND(h, block))

inline check() {
	forked = TWO_AT_A_HEIGHT || TWO_CHAINS && (TERM == ON || !IS_QUORUM(HOSTILE));
	assert(!forked); /* PROPERTY: no height has two final blocks */
	reopened = IS_QUORUM(COUNT(closed)) && final[HEIGHTS];
	assert(!reopened); /* PROPERTY: no block follows one at which a quorum has closed */
	/* A quorum of hostile nodes can certify any block, and so reach any height. */
	silenced = !IS_QUORUM(HOSTILE) && here >= FIRST && (!DECIDED(HEIGHT(here) - 1) || ROUND(here) > 0 && !SKIPPED(here - 1));
	assert(!silenced) /* PROPERTY: no signer is past the position that the ledger has reached */
}

inline sign(kind, at, block) {
	d_step {
		conflict = IS_WATCHED && watched / BLOCKS == BALLOT(kind, at) && CONVICTS(kind, HEIGHT(at), watched % BLOCKS, block);
		assert(!conflict); /* PROPERTY: no honest signer signs two conflicting messages */
		VOTES(kind, at, block) = VOTES(kind, at, block) + !CERTIFIED(kind, at, block);
		final[HEIGHT(at)] = final[HEIGHT(at)] | (CERTIFIED(COMMIT, at, block) << block);
		check()
	}
	if
	:: IS_WATCHED && watched == 0 && HEIGHT(at) == CONTESTED && FLAW != COPY_UNNOTICED -> watched = BALLOT(kind, at) * BLOCKS + block
	:: true
	fi
}

inline unlock() {
	lock_at[me] = 0;
	lock_on[me] = 0
}

inline enter_next_height() {
	here = NEXT;
	voted[me] = (FLAW == EARLY_FORGOTTEN -> 0 : early[me] << PREPARE);
	adopt_early_votes();
	early[me] = 0;
	heard[me] = 0;
	unlock();
	check()
}

/* S3. It is shown a lock only when its node needs that, which gives the node most freedom. */
#define SHOWS(r, block) \
	((r) < ROUNDS && (AT(HEIGHT(here), r) > lock_at[me] || FLAW == ANY_LOCK) && CERTIFIED(PREPARE, AT(HEIGHT(here), r), block))
#define LOCK_ALLOWS(block) \
	(lock_at[me] == 0 || lock_on[me] == block || SHOWS(0, block) || SHOWS(1, block) || SHOWS(2, block) || FLAW == NO_LOCK)

inline prepare(block) {
	atomic {
		MAY_VOTE(here, block) && !HAS(voted[me], PREPARE) && LOCK_ALLOWS(block) && !NEEDS_LOCKS &&
			(ON_FINAL_PARENT(HEIGHT(here), block) || SLIPS_BY(HEIGHT(here), block)) && QUICK_ALLOWS(block) ->
		voted[me] = voted[me] | BIT(PREPARE);
		sign(PREPARE, here, block)
	}
}

/* S2. The signer asks for no proof. Only an honest node waits for the height before. */
inline prepare_early(block) {
	atomic {
		MAY_VOTE(NEXT, block) && !early[me] && !IS_BOUND(HEIGHT(NEXT), block) &&
			(IS_HOSTILE || DECIDED(HEIGHT(here)) && ON_FINAL_PARENT(HEIGHT(NEXT), block)) ->
		early[me] = 1;
		sign(PREPARE, NEXT, block);
		if
		:: FLAW == EARLY_MOVES -> d_step { enter_next_height() }
		:: FLAW == EARLY_UNLOCKS -> unlock()
		:: else
		fi
	}
}

inline commit(block) {
	atomic {
		MAY_VOTE(here, block) && !HAS(voted[me], COMMIT) && CERTIFIED(PREPARE, here, block) && (COUNTS(block) || SLIPS_BY(HEIGHT(here), block)) ->
		voted[me] = voted[me] | BIT(COMMIT);
		lock_at[me] = here;
		lock_on[me] = block;
		sign(COMMIT, here, block)
	}
}

/* Any plain certificate of a height counts as proof that the one before is over. Later rounds need skips, and so such a proof. */
#define PROVES(p, block) ((block) < BLOCKS && (!IS_BOUND(HEIGHT(p), block) || FLAW == BOUND_PROOF) && CERTIFIED(PREPARE, p, block))
#define HAS_LOCK(p)      (PROVES(p, 0) || PROVES(p, 1) || PROVES(p, 2) || PROVES(p, 3))

/*
 * R4 and R5. Every node may have been wiped, so each answers with no more than its signer's position, which leaves
 * out early votes. Whoever may be restored may have been so before it answers. One that is rolled back then
 * passes for intact, and its word that it is not may never arrive.
 */
inline ask(limit, under_r4) {
	early_enough = 0;
	intact = 0;
	for (v : 0 .. SIGNERS - 1) {
		early_enough = early_enough + (v != me && (v < RESTORED || position[v] < (limit)));
		intact = intact + (IS_ROLLBACK && v < RESTORED -> v != me : !HAS(copied, v) && position[v] < (limit))
	}
	cleared = (under_r4 -> 3 * (BYZANTINE + early_enough) > 2 * (TOTAL - 1) && 3 * (BYZANTINE + intact) >= TOTAL : IS_QUORUM(early_enough + 1))
}

/* R1 and R2, for every position at once. */
inline weigh_answers(denied, under_r4) {
	denied = 0;
	for (p : FIRST .. END - 1) {
		ask(AT(HEIGHT(p) + 1, 0), under_r4);
		heirs_agree = cleared;
		ask(AT(HEIGHT(p) - 1, 0), under_r4);
		if
		:: cleared && heirs_agree
		:: else ->
			ask(p - 1, under_r4);
			denied = denied | ((ROUND(p) == 0 || !cleared) << (p - FIRST));
			unsure[me] = unsure[me] | ((ROUND(p) > 0 && cleared && under_r4 && FLAW != OPEN_LOCKS) << (p - FIRST))
		fi
	}
	skip
}

/* R8. Each peer speaks at a moment of its own, from a round that R1 has cleared. The Byzantine ones deny any lock. */
#define MAY_TELL(v) \
	((v) < SIGNERS && (v) != me && !HAS(heard[me], v) && (!HAS(copied, v) || FLAW == COPIED_LOCKS) && \
	HEIGHT(position[v]) == HEIGHT(here) && (HAS(unsure[me], position[v] - FIRST) || FLAW == EARLY_LOCKS))

inline take_lock_of(peer) {
	d_step {
		EXISTS(here, 0) && NEEDS_LOCKS && MAY_TELL(peer) ->
		heard[me] = heard[me] | BIT(peer);
		if
		:: lock_at[peer] > lock_at[me] -> lock_at[me] = lock_at[peer]; lock_on[me] = lock_on[peer]
		:: else
		fi;
		if
		:: 3 * (BYZANTINE + COUNT(heard[me])) >= TOTAL ->
			heard[me] = 0;
			unsure[me] = unsure[me] >> (NEXT - FIRST) << (NEXT - FIRST)
		:: else
		fi
	}
}

active [SIGNERS] proctype signer() {
end:
	do
	:: FOR_EACH_BLOCK(prepare)
	:: FOR_EACH_BLOCK(prepare_early)
	:: FOR_EACH_BLOCK(commit)
#if AHEAD
	:: FOR_EACH_BLOCK(vote_ahead)
#endif
	:: take_lock_of(0)
	:: take_lock_of(1)
	:: take_lock_of(2)
	:: take_lock_of(SIGNERS - 1)
	:: d_step { EXISTS(here, 0) && IS_OPEN && ROUND(here) < ROUNDS - 1 && !IS_GIVEN(HEIGHT(here)) ->
		skips[here - FIRST] = skips[here - FIRST] | BIT(me);
		skips[here - FIRST] = (SKIPPED(here) -> BIT(SIGNERS) - 1 : skips[here - FIRST]) /* who else skips no longer matters */
	}

	/* S2 */
	:: d_step { !AWAITS_WITNESS && NEXT < END + (RESTORED > 1) && (DECIDED(HEIGHT(here)) || NEXT < END && HAS_LOCK(NEXT)) -> enter_next_height() }
	:: d_step {
		EXISTS(here, 0) && ROUND(here) < ROUNDS - 1 && (SKIPPED(here) || FLAW == UNPROVEN_ROUND && IS_HOSTILE) ->
		here++;
		voted[me] = 0;
		check()
	}

	/* S5 */
	:: d_step {
		RETIRED && HEIGHT(here) == HEIGHTS && !HAS(copied, me) && (lock_at[me] == 0 || FLAW == CLOSES_LOCKED) ->
		closed = closed | BIT(me);
		check()
	}

	/* S6. A blank record stands for every older one, and for one that is lost. Then come R1 and R2. */
	:: d_step {
		me < RESTORED && !HAS(copied | outdated, me) ->
		copied = copied | (!IS_ROLLBACK << me);
		outdated = outdated | (IS_ROLLBACK << me);
		here = 0;
		voted[me] = 0;
		early[me] = 0;
		stacked[me] = 0;
		unlock();
		weigh_answers(barred[me], (!IS_ROLLBACK && FLAW != COPY_UNNOTICED));
#if IS_ROLLBACK
		weigh_answers(pending[me], true)
#endif
	}

	/* R9. The certificate of the past height has its vote, and it cannot leave that height without the block. */
	:: d_step {
		AWAITS_WITNESS ->
		outdated = outdated & ~BIT(me);
		copied = copied | BIT(me);
		barred[me] = (FLAW == KEEPS_CLEARED -> barred[me] : pending[me]);
		pending[me] = 0
	}
#if FLAW == LOSS_UNSTORED
	:: d_step { HAS(copied, me) -> unsure[me] = 0; weigh_answers(barred[me], false) }
#endif
	od
}
