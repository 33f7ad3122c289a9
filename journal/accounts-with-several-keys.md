# Accounts with several keys, and a payer

## The problem

An account was one Ed25519 key for ever. A trial of three applications (by a model) had to write four schemes of authorization: a treasury, a passkey, a session and a swap. None of them covered stake, or funds on another ledger.
And a player who had moved a stablecoin to a game could neither spend it nor send it back, for want of the game's coin.

## The format

| Option | Verdict |
| --- | --- |
| A second type of body | Every reader of transactions would need both |
| The signing keys in the body | The id would cover them. There is no nonce, so officers A and B, and then B and C, would pay twice |
| **The same body, with the account in the key's place** | Chosen. Payer and proposal are added fields. Keys and signatures follow the body, outside the id |

That wastes 12 bytes of padding. In return there is still one `TxBody`, and a plain transaction keeps its bytes. A payment takes 141 bytes plain, 179 in a session, 212 with P-256, 277 with two keys and 297 with a payer.

Since the id does not cover the signatures, anybody could add one to raise a transaction's price. So the ledger refuses a stranger's signature even beside a quorum's.
The payer signs a digest of its own. Otherwise an officer who agreed to pay a fee would also have approved the payment.

Checking signatures still needs no state, and those of Ed25519 stay in the batches. A block counts 15 units of work for each, and 100 for one of P-256.
A keychain names keys by their addresses, so nobody has to exchange public keys.

## Whose is an address on another ledger?

| Option | Verdict |
| --- | --- |
| The address is the hash of the first keychain, which controls it wherever nothing else is recorded | No transfer is ever lost. But replaced keys control the account on every new ledger, for ever |
| The same, but the first keys must open it on each ledger | The same flaw, one step later |
| The home sends each change to every ledger | One change would do. But a faulty home could then take the account's stake on the provider |
| **The home invites once, and each ledger then keeps its own keychain** | Chosen. The price is that a key is replaced on each ledger |

A shared address has a mark and names its home, so any ledger can refuse funds for one that has no keys there. The invitation is an ordinary transfer to oneself, with the keychain's hash as its memo.
So no message was added, and the provider's queues did not change. The bank refuses such a memo for any other keys, or a session that may send funds could name itself.

At first an invited account could be paid at once, and its invitation never lapsed. An independent tester (a model) left one unopened, had it paid 500, and removed a key at home. That key then opened it with the old keychain and took the funds.
Now only an open account can be paid, an invitation lapses after a day, and `account show` marks one that names earlier keys. Within that day those keys can still open the account.
I wrote that they would get only what came with the invitation. A second tester showed that to be wrong: they then control it there, with any later payment, any funds from the ledger's launch, and an issuer's powers.
Now the home [keeps the keys as they are](bugs/invitation-outlives-its-keys.md) for as long as an invitation can be used.

A key's own account can also get a keychain, since an operator's stake cannot move to a new address. There the first key does keep the other ledgers, and the manual says so.

## Officers who are hours apart

| Option | Verdict |
| --- | --- |
| Transactions that live longer | Every ledger would remember ids for as long, and proving an expiry would take hours of blocks |
| A file that is signed for an agreed two minutes | It works, and stays for machines without a network. If one officer is late, all start again |
| The last approval runs the stored operations | Operations would run inside another's transaction. The audit, the index and the hints all read a transaction's own operations and sender |
| **Stored approvals count toward an ordinary transaction** | Chosen. It names the proposal and uses it up |

The proposal is used up even if the transaction fails, or one officer could have the treasury charged again and again. For the same reason each earlier officer pays for its own approval.

That first cost a proposed change of keys all its approvals, if the last came while an invitation held the keys. The ledger now refuses that transaction, so nobody is charged and the proposal stays.
The same loss follows from any failure that will pass, such as a pause or a low balance. A ledger cannot know those before it runs the transaction, so `account approve` previews it first.

## Sessions

A budget is enforced on the transaction's events, since no balance changes without one. So it needed no change to the bank, and holds for a builder's operations and for modules.
The fee counts too, or a stolen session key could burn the whole balance. The budget is a total, and does not renew each day.

The first version let a stolen session key block its own revocation. A pool reserves funds for each waiting transaction, by account. The thief could park a payment of the whole balance behind a transaction that never came,
for nothing, and the owner's was then refused. Now a key that signs alone has its own share of a pool, and a session reserves no more than its budget. Several keys of one account can together reserve more than it holds, which costs only wasted checks.

## A payer

The study proposed standing policies, with an escrowed budget and a test of who is eligible. Without a co-signature, fresh accounts drain such a budget. With one, the policy can be any code on the payer's server, and a session limits what that server can lose.
So only the co-signature was built. A payer's fee credit pays first, as for any fee. That lets credit pay for another account's transaction, which it could not before.

## Measurements

These are single runs on a busy machine (AMD EPYC), with four validators and the sender on four cores. Each sent 2,000 payments a second for 10 s, from 100 accounts. They are no benchmark of 150 validators.

| Signed by | p99 wait |
| --- | --- |
| The account's own key | 1.014 s |
| A session key | 1.018 s |
| Two of three | 1.016 s |
| P-256, without WebAuthn's wrapping | 1.038 s |
| The sender and a payer | 1.018 s |

Then 60,000 of all five kinds were sent while one validator, and later all four, were killed and restarted. Each payment of a treasury was signed by two different quorums, and sent through two nodes. Exactly 60,000 were paid, and the audit passed.

[A later entry](cost-of-several-keys.md) has runs across three regions.

`BenchmarkBlock` of plain payments gives the same results as release 0.3.0, and allocates 33 more bytes for each, of 905. It leaves out signature checks. It was timed in turn with that release twice, on a quiet AMD EPYC:

| Pairs of runs | Release 0.3.0: median, µs | Its range | This release: median, µs | Its range | More |
| --- | --- | --- | --- | --- | --- |
| 6 | 5.79 | 5.12 to 6.33 | 5.95 | 5.15 to 6.14 | 2.7% |
| 15, at `68599b03` | 5.94 | 5.25 to 7.73 | 5.97 | 5.19 to 8.35 | 0.5%, and 2.2% by the means |

Both are within the bound of 3%, but the runs differ by far more than that, so they cannot settle it.
Once any key's own account on a ledger has a keychain, every plain payment there takes one more look at the state. That was not timed.

## What is left

- The reads that authorize a transaction do not count toward a large state's limit on keys. The work of its signatures bounds them.
- The simulator and the witness send only plain transactions. `harbor-lab load --signers` sends the others.
