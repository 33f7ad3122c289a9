/*
 * After each step, reduce() merges states that have the same futures. It is no part of the protocol,
 * and only makes the search small enough to finish.
 */

/* Forgets the votes for a statement that could not be certified even if all who still can voted for it. */
inline forget_hopeless_votes() {
	for (p : FIRST .. END - 1) {
		for (box : 0 .. 2 * BLOCKS - 1) {
			if
			:: VOTES(box / BLOCKS, p, box % BLOCKS) > 0 && !CERTIFIED(box / BLOCKS, p, box % BLOCKS) ->
				those(MAY_LOSE_DISK(v) || !HAS(barred[v], p - FIRST) &&
					(position[v] < p || position[v] == p && !HAS(voted[v], box / BLOCKS)));
				if
				:: !IS_QUORUM(VOTES(box / BLOCKS, p, box % BLOCKS) + POWER(group, HEIGHT(p)), HEIGHT(p)) -> VOTES(box / BLOCKS, p, box % BLOCKS) = 0
				:: else
				fi
			:: else
			fi
		}
	}
}

hidden short spare;
#define SWAP(field) spare = field[v]; field[v] = field[v + 1]; field[v + 1] = spare

/* Validators of equal power that never restart are interchangeable, so they are kept sorted. */
#define FIRST_ALIKE (RESTARTS == 0 && AHEAD == 0 && SET == EQUAL -> 0 : (DISK != INTACT -> RESTARTS + (DISK == MENDED) : 1))
#define LAST_ALIKE  (HONEST - 1 - (SET == HANDOVER))
#define RANK(v)     ((((position[v] * 16 + lock_at[v]) * 4 + lock_on[v]) * 16 + voted[v]) * 16384 + stacked[v])

inline sort_alike_validators() {
	for (p : FIRST_ALIKE .. LAST_ALIKE - 1) {
		for (v : FIRST_ALIKE .. LAST_ALIKE - 1) {
			if
			:: RANK(v) > RANK(v + 1) -> SWAP(position); SWAP(reached); SWAP(lock_at); SWAP(lock_on); SWAP(voted); SWAP(stacked)
			:: else
			fi
		}
	}
}

inline reduce() {
	forget_hopeless_votes();
	sort_alike_validators();
	skip /* a loop may not end a d_step */
}
