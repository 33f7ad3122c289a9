# The fixes for stale reads and thin links made 1,950 nodes collapse

Found by repeating the run of 1,950 nodes on one machine with 32 cores, at 30 transactions a second on each ledger. 30 validators are killed and restarted, and then every provider node. It is now `scripts/one-machine.sh restarts`.

**How it showed.** Release 0.2.0 saved everything, with gaps of up to 20 s. With the fixes, 27% was saved, at 0.13 blocks a second and with gaps of 80 s, and the network was not seen to recover. Nothing panicked.

**Cause.** A build that counted messages by kind showed three that each node sent to a third or all of its peers once blocks were late. Blocks are late for everyone at once, so each made the next block later.

| Message | From | At its peak, on the whole machine |
| --- | --- | --- |
| `Echo` | [The proof that a node is current](slow-link-serves-stale.md) | To a third of the power every 2 s |
| `Call` and `Answer` | The roll call of a node that has just started | 15,000 a second |
| `Spare` | [The cure for thin links](thin-link-collapses.md) | 69,000 a second, of 130,000 in all |

**Fix.** Each is now bounded by something that does not grow with the set.

- A node sends eight echoes a second, in turn, and its proof lasts a second longer for each further eight that it needs. That also replaced a second way of asking for them, after a loss of touch.
- It calls no roll while its own links are still coming up and many answers are missing. They bring those answers anyway.
- It sends `Spare` only once its link has brought 512 bytes for each peer. This is a new threshold, since nothing else told a full link from a full machine.

| Tried, worst ledger of each run | Blocks a second / longest gap, s |
| --- | --- |
| No echoes at all, as a bound | 0.49 / 20 |
| That, and no polls of the silent | 0.53 / 18. So the polls were left alone |
| Few echoes only while the node's own timers are late | 0.11 / 33, with 25 payments unsaved |
| That, held for 5 s | 0.10 / 34 on a noisy host, and 0.51 / 19 |
| Eight echoes a second | 0.26 / 31 and 0.50 / 23. In two more runs the restart itself failed |
| That, and no early roll call | 0.04 / 58 on a noisy host, with 44% saved; 0.37 / 19; 0.60 / 18 |
| That, and `Spare` by bytes | 0.49 / 21, 0.59 / 18 and 0.34 / 21 |
| Release 0.2.0, in turn with the last | 0.60 / 17, 0.67 / 10 and 0.76 / 11 |
| Release 0.2.0, earlier | 0.16 / 50 on a noisy host; 0.64 / 13; 0.69 / 11 |

All six runs of the last comparison saved all 30,810 payments, and were back at 0.9 to 1.0 blocks a second 20 s after the last restart.
Three runs of `3749ada` saved as many and passed the audit, with 0.43 / 24, 0.46 / 21, and 0.31 / 26 on a host that kept it waiting for 36 s of processor time.
One run of `b226d64`, on a host that kept it waiting for about 230 s, was the worst: 0.13 / 32, with 80 payments unsaved. It passed the audit. Release 0.2.0 did not run beside it.
So `c970472`, which has the same engine, ran three times in turn with 0.2.0: 0.43 / 23, 0.24 / 37 and 0.30 / 22, against 0.39 / 17 (on a noisy host), 0.67 / 14 and 0.57 / 17. All six saved every payment and passed the audit.

**Wrong guesses.** The echoes and the polls were the suspects, and the polls mattered little. Shedding by the node's own lateness did not help. Delaying every first roll call broke exam seed 3521, so only one with many answers missing waits.
The pacing itself [had a bug](whale-down-halt-never-ends.md).

**Test.** In `internal/engine/storm_test.go`, each of these fails without its fix: `TestAStalledLedgerStaysReadableOnAFewEchoesASecond`, `TestANodeThatHasLostTouchDoesNotEchoAllWhoSpeak`,
`TestAValidatorCallsNoRollWhileItsOwnLinksBringAnswers` and `TestANodeThatIsBehindOnAnIdleLinkDoesNotAskEveryoneToSpareIt`.

**Cost.** Such a machine is still slower to recover than with 0.2.0: echoes take up to 28,000 messages a second of 170,000, and questions about the status up to 53,000. Among 150 equal validators a proof lasts 11 s, where it was 5.
A set of 150 with under about 300 transactions a second gets less relief on a thin link.
