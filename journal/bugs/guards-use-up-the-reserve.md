# Freezes, replaced keys and proposals used up a full state's reserve

**Found by.** An independent tester (a model), who tried to break the fixes on who may spend.

**How it showed.** On a full ledger of 1 MiB, a further `loan deposit` failed with `state_full`, though it adds no entry. It took 208 freezes, 600 replaced keys or 195 proposals by a stranger.

**Cause.** [An earlier fix](full-state-blocks-freeze-and-key-change.md) let those three work in a full state. Their bytes counted against the sixteenth beyond the limit, which is kept for small changes and `EveryBlock`.

**Fix.** Under version 6 of the rules, the ledger counts what vital freezes and changes of keys add beyond the limit. The reserve leaves that out, and so does the quarter that bounds a module's vital operations.
Proposals may use only the first half of the reserve. They are not counted apart, since proposing and withdrawing could raise such a count for ever. Demanding that the account exists would not do, since whoever filled the state has thousands.

**Test.** `TestGuardsLeaveTheReserveToChangesThatAddNoEntry`, once for each trigger. No test covers the module's quarter with guards.

**Cost.** One more record of the ledger's own, which is read only beyond the limit. The count never falls, but 65,536 rulings and one first keychain for each account bound it. Proposals have half the room that they had.

**What remains.** A successor does not inherit the count, so it needs a limit that holds its first state. The default does.
