# A delayed height counted toward `stranded`

It was known from earlier reading, and is shown in the engine's harness.

**How it showed.** Block 13 was built, and its votes were held up for 600 ms. A transaction came meanwhile. After block 14, the first that could have held it, the node said that two blocks had passed it over. Clients then leave it.

**Cause.** A node that doubts a round sends what comes to the next round's leader, under the same height. If the first round's block still won, it counted as having had room for those.

**Fix.** A block counts only for transactions that the node held at the block's stamp, by the validators' median clock.
Asking whether they went to the block's own leader would not do: a node that is cut off from that leader sends them elsewhere, and is truly stranded.

**Test.** `TestABlockThatWasBuiltBeforeATransactionCameDoesNotStrandItsNode` fails without the fix. Its first draft, with a delay of 2 s, showed nothing: by then the node has moved the transactions to the next height.

**Cost.** A leader that stamps early can keep its own block from counting, so a stranded node says so a block later.
