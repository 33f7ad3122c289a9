# The explorer showed a transfer's memo as an account

An independent tester (a model) found it by reading the explorer.

**How it showed.** A memo that had the form of an address became a shortened link, or a name such as "fee pool", so the page did not show what the sender wrote.

**Cause and fix.** An operation's arguments come as JSON without types, and every text of that form was linked. A field named `memo` is now always text.
A builder's text field of another name is still linked if it holds an address.

**Test.** "a memo that has the form of an address", in `web/explorer/test/answers.test.ts`, failed without the fix. **Cost.** None.
