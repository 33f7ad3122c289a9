# A follower that started in an outage quit if its name had passed on

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** `events --ledger quill --after 0:0 --follow` began while the nodes were frozen, in a home that had last seen quill before a takeover. When they returned it exited with
"ask for it again". The last release ran on.

**Cause.** With no node in reach a name opens the remembered ledger, in doubt. The error that lifts the doubt is no outage, so it ended the reader.

**Fix.** That error carries the name's holder, and a reader that has read nothing yet starts there, as it would have if the nodes had answered. The TypeScript client had the same mistake.

**Test.** `TestAFollowerThatStartsInAnOutageReadsTheLedgerThatHasTheNameByThen`, and "a follower that starts with no node in reach" in TypeScript.

**Cost.** None known. Other reads of such a ledger still fail, since their caller may have signed for it.
