# An honest ledger's tab filled for good, though its transfers added no state

Found by an independent tester (a model). Fixed under version 7 of the rules, and never released. **A limit is left** for applications on large states.

**How it showed.** Tessel sent USD to the same 200 customers on Quill, who spent it each time and paid their fees. After 954 transfers at a limit of 1 MiB, the rest came back with `origin_tab_full`. At the default limit that is about a million.
The same happened where `OnArrival` stored an order that a later transaction deleted, on a state that was almost empty. Version 6 refused neither.

**Cause.** A balance went on the tab of the ledger that sent it, but spending it paid toward the tab of the currency's issuer. And no deletion outside an arrival came off any tab.

| Option | Why not |
| --- | --- |
| Charge the currency's ledger | Anybody with a few cents could fill an issuer's tab |
| Spending pays toward whichever ledger last sent that currency | A hostile ledger would send a cent, and collect what honest users pay |
| Any deletion comes off the tabs | Honest users add and delete all day, and each round would buy more dust |
| Mark every entry that an arrival writes | It is exact, but adds a read to every deletion, and doubles what arrivals store |
| **Mark only balances of a third currency, and cap the tabs at the state's size** | Chosen, and the only one built |

**Fix.** Such a balance names its carrier in an entry of 102 bytes, which goes on the tab too. The holder's first payment deletes it, and pays toward that tab. And an arrival is charged only as far as the state is larger than all tabs.
Unpaid bytes cannot exceed the state, so the bound of a quarter stands.

**Cost.** One more read for a transaction that moves a foreign currency.

**What is left.** If `OnArrival` stores entries that are deleted later, the tabs still grow until they are as large as the state. A state of over 3/32 of its limit thus fills a tab, unless use or the tab account pays. A higher limit now cures that for good.

**Tests.** `TestCustomersWhoSpendAThirdLedgersCurrencyEmptyTheTabThatItCameOn` and `TestWhatAnApplicationKeepsOnlyForAWhileFillsNoTabOnAnEmptyLedger` failed before.
