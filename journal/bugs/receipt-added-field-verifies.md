# A receipt with a second `amount` or `status` verified

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** `receipt verify` accepted a failed payment's receipt with a second `status` and `events` ahead of the true ones. SQLite read it as a success of 5,000,000,000.

**Cause.** The text was compared with the receipt after decoding into maps, which keep the last of two equal names.

**Fix.** `client.CheckDistinctFields` walks the tokens, and refuses a name that repeats in one object, however it is escaped or capitalised. Receipts, signed files and evidence all pass
through it. `receipt verify --json` also prints the verified `events`, so a script need not read the file.

**Test.** `TestAReceiptWithARepeatedFieldIsRefused` and `TestFieldsRepeatOnlyWithinOneObject`.

**Cost.** One more pass over a small text.
