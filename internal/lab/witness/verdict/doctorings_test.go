package verdict

import (
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/lab/witness/record"
)

// A doctoring makes the record show one broken promise. The check whose name holds promise must then
// report want.
type doctoring struct {
	name, promise, want string
	doctor              func(*Evidence)
}

func first[T any](all []T, fits func(T) bool) *T { return &all[slices.IndexFunc(all, fits)] }

func tessel(e *Evidence) *ledger { return e.ledgers[2] }

func (l *ledger) find(fits func(*block) bool) *block { return *first(l.blocks, fits) }

func hasTxs(b *block) bool { return len(b.txs) > 0 }

func hasUpdates(b *block) bool { return len(b.packets()) > 0 && len(b.packets()[0].Entries) > 0 }

// ownEvent returns the provider's first event of a kind that no transaction caused, and its block.
func ownEvent(e *Evidence, kind string) (*chain.Event, *block) {
	fits := func(event chain.Event) bool { return event.Kind == kind }
	b := e.provider().find(func(b *block) bool { return slices.ContainsFunc(b.ownEvents(), fits) })
	return first(b.ownEvents(), fits), b
}

func (b *block) add(event chain.Event) {
	b.results[len(b.txs)].Events = append(b.ownEvents(), event)
}

// ownResult returns the result of a client's first operation of a kind on Tessel with that failure.
func ownResult(e *Evidence, kind, failure string) *chain.Result {
	for _, b := range tessel(e).blocks {
		for i, tx := range b.txs {
			if e.owns(tx.Sender) && tx.Operations[0].Kind == kind && b.results[i].Failure == failure {
				return &b.results[i]
			}
		}
	}
	return nil
}

func firstRead(e *Evidence, name string) *read {
	return first(e.reads, func(r read) bool { return r.name == name && r.failure == "" })
}

func firstClaim(e *Evidence, status string) *claim {
	return first(e.claims, func(c claim) bool { return c.status == status })
}

func later(s source) source {
	s.start, s.end = s.end+1, s.end+2
	return s
}

// submitAfterRestart leaves one node's newest height, and then its answer to Submit from the block before.
func submitAfterRestart(e *Evidence, answer record.Answer) {
	told := source{Node: record.Node{Validator: "v9", Ledger: "tessel"}, ledger: tessel(e), start: 1, end: 2}
	e.heights, answer.Height = []heightClaim{{source: told, height: tessel(e).height()}}, tessel(e).height()-1
	e.addProgress(later(told), &answer)
}

// chargeExit adds a charge of one unit to a real withdrawal, under the subject that name gives it.
func chargeExit(e *Evidence, name func(validator string, left uint64) string) {
	payout, b := ownEvent(e, "payout")
	left := e.stakeBook().left[holding{payout.To, payout.Subject}][0].height
	b.add(chain.Event{Kind: "charged_exit", From: payout.To, Amount: 1, Subject: name(payout.Subject, left)})
}

var doctorings = []doctoring{
	{"a fork", "One block", "two blocks", func(e *Evidence) { e.headers[0].Header.State[0]++ }},
	{"a broken chain", "One block", "does not follow", func(e *Evidence) { tessel(e).at(5).Parent[0]++ }},
	{"another body", "One block", "another body", func(e *Evidence) { tessel(e).at(5).bodyHash[0]++ }},
	{"lost blocks", "One block", "was lost", func(e *Evidence) { tessel(e).blocks, tessel(e).places = tessel(e).blocks[:5], nil }},
	{"a block from the future", "One block", "had not come", func(e *Evidence) { e.headers[0].end -= 60e6 }},

	{"a bad signature", "quorum", "is bad", func(e *Evidence) { e.headers[0].Certificate.Signatures[0][3]++ }},
	{"no quorum", "quorum", "holds power", func(e *Evidence) {
		signers := e.headers[0].Certificate.Signers
		signers[0] &= -signers[0]
	}},
	{"another block's certificate", "quorum", "for another block", func(e *Evidence) { e.headers[0].Header.Time++ }},
	{"a false set", "quorum", "another set", func(e *Evidence) { e.rosters[0].set[0]++ }},

	{"a false proof", "stand", "does not lead", func(e *Evidence) { e.receipts[0].Proof[0]++ }},
	{"a receipt that is gone", "stand", "does not stand", func(e *Evidence) {
		delete(e.receipts[0].ledger.places, e.receipts[0].Result.ID)
	}},
	{"a node with other results", "stand", "other results", func(e *Evidence) { e.copies[0].root[0]++ }},

	{"saved twice", "At most once", "again", func(e *Evidence) {
		b := tessel(e).find(hasTxs)
		b.txs, b.results = slices.Insert(b.txs, 0, b.txs[0]), slices.Insert(b.results, 0, b.results[0])
	}},
	{"saved past its expiry", "At most once", "lifetime", func(e *Evidence) {
		b := tessel(e).find(hasTxs)
		b.txs[0].Guard.Expiry = b.Time - 1
	}},
	{"a forged transaction", "At most once", "did not sign", func(e *Evidence) { tessel(e).find(hasTxs).txs[0].Raw[40]++ }},
	{"run before its predecessor", "At most once", "had not succeeded", func(e *Evidence) {
		tessel(e).find(hasTxs).txs[0].After = &ownResult(e, "pay", "").Tx
	}},

	{"saved after expired", "statuses", "blocks say succeeded", func(e *Evidence) { firstClaim(e, record.Succeeded).status = record.Expired }},
	{"expired too soon", "statuses", "before any block", func(e *Evidence) { firstClaim(e, record.Expired).end -= 60e6 }},

	{"a status goes back", "goes back", "to pending", func(e *Evidence) {
		c := firstClaim(e, record.Succeeded)
		e.claims = []claim{*c, {later(c.source), c.id, "pending"}}
	}},
	{"a height goes back", "goes back", "its height", func(e *Evidence) {
		h := e.heights[0]
		e.heights = []heightClaim{h, {source: later(h.source), height: h.height - 1, caughtUp: true}}
	}},
	{"a height goes back with a new transaction", "goes back", "its height", func(e *Evidence) {
		submitAfterRestart(e, record.Answer{Accepted: []chain.TxID{{1}}})
	}},
	{"a height goes back with a halt", "goes back", "its height", func(e *Evidence) {
		submitAfterRestart(e, record.Answer{Refusals: []record.Refusal{{Code: "halted"}}})
	}},

	{"a stale read", "No read", "below", func(e *Evidence) { e.reads[0].minHeight = e.reads[0].height + 1 }},
	{"a read with another time", "No read", "not in the history", func(e *Evidence) { e.reads[0].time++ }},

	{"a false balance", "funds", "a balance", func(e *Evidence) { firstRead(e, "balance").answer += "0" }},
	{"a false owner", "funds", "showed item", func(e *Evidence) { firstRead(e, "item").answer = "{}" }},
	{"an overdraft succeeds", "funds", "had to fail", func(e *Evidence) { ownResult(e, "pay", "insufficient_funds").Failure = "" }},
	{"two win a race", "funds", "had to fail", func(e *Evidence) { ownResult(e, "mint", "item_id_taken").Failure = "" }},
	{"a good payment fails", "funds", "could run", func(e *Evidence) { ownResult(e, "pay", "").Failure = "insufficient_funds" }},
	{"another amount moves", "funds", "other funds", func(e *Evidence) { ownResult(e, "pay", "").Events[0].Amount++ }},
	{"funds are taken", "funds", "without its signature", func(e *Evidence) {
		tessel(e).at(9).add(chain.Event{Kind: chain.EventBurn, From: e.setup.Accounts[0], Amount: 1})
	}},

	{"an event is left out", "Events", "other events", func(e *Evidence) {
		s := first(e.streams, func(s stream) bool { return len(s.pages) > 0 && len(s.pages[0].Events) > 0 })
		s.pages[0].Events = s.pages[0].Events[1:]
	}},

	{"power is not stake", "Power", "has power", func(e *Evidence) { e.sets[e.provider().at(9).Signers][0].Power++ }},
	{"a seat is withheld", "Power", "lacks the seat", func(e *Evidence) {
		hash := e.provider().at(9).Signers
		e.sets[hash] = e.sets[hash][1:]
	}},
	{"the banned keep a seat", "Power", "is banned", func(e *Evidence) { e.provider().at(2).add(chain.Event{Kind: "ban", Subject: "v0"}) }},
	{"a false delegation", "Power", "other stake", func(e *Evidence) {
		firstRead(e, "stake").answer = `{"delegations":[{"validator":"v0","amount":-1}]}`
	}},

	{"an update is skipped", "follow", "does not lead", func(e *Evidence) {
		packet := tessel(e).find(hasUpdates).packets()[0]
		packet.After, packet.Entries = extendLog(packet.After, packet.Entries[0]), packet.Entries[1:]
	}},
	{"a packet is applied twice", "follow", "applied provider block", func(e *Evidence) {
		b := tessel(e).find(hasUpdates)
		b.deliveries = append(b.deliveries, b.deliveries...)
	}},
	{"a consumer's own set", "follow", "another set", func(e *Evidence) { tessel(e).at(9).NextSigners[0]++ }},
	{"P moves without a packet", "follow", "names P", func(e *Evidence) { tessel(e).at(9).NextProviderHeight++ }},

	{"saved past the lease", "lease", "no hand-over", func(e *Evidence) { tessel(e).find(hasTxs).Time += chain.Time(trustPeriod(e)) + 1 }},
	{"a backdated block", "lease", "sent after its lease", func(e *Evidence) { e.firstSent[tessel(e).find(hasTxs).txs[0].ID] += 60e6 }},

	{"an early acknowledgement", "acknowledgement", "too soon", func(e *Evidence) {
		b := tessel(e).at(9)
		b.MaturedThrough = b.ProviderHeight
	}},

	{"an early payout", "release", "early", func(e *Evidence) {
		payout, b := ownEvent(e, "payout")
		e.provider().at(b.Height - 5).add(*payout)
	}},
	{"a shorter period", "release", "has horizon", func(e *Evidence) { e.provider().genesis.Settings.UnbondingPeriod += 5 * chain.Second }},
	{"a consumer is not waited for", "release", "has horizon", func(e *Evidence) {
		for _, b := range e.provider().blocks {
			b.deliveries = slices.DeleteFunc(b.deliveries, func(d chain.Delivery) bool { return d.Packet != nil && d.Packet.Header.Ledger == 3 })
		}
	}},
	{"a payout never comes", "release", "still waits", func(e *Evidence) {
		payout, _ := ownEvent(e, "payout")
		payout.Subject = "v9"
	}},
	{"funds leave without a payout", "release", "besides its payouts", func(e *Evidence) {
		transfer, _ := ownEvent(e, chain.EventTransfer)
		transfer.Amount++
	}},

	{"two slashes", "penalty", "was slashed in blocks", func(e *Evidence) {
		slash, b := ownEvent(e, "slash")
		e.provider().at(b.Height + 1).add(*slash)
	}},
	{"no ban", "penalty", "was banned in blocks []", func(e *Evidence) {
		ban, _ := ownEvent(e, "ban")
		ban.Kind = "jail"
	}},
	{"an inexact slash", "penalty", "should be", func(e *Evidence) {
		slash, _ := ownEvent(e, "slash")
		slash.Amount++
	}},
	{"one pays for another", "penalty", "and paid", func(e *Evidence) {
		charge, _ := ownEvent(e, "charge")
		charge.From = chain.Address{1}
	}},
	{"a withdrawal without its height", "penalty", "names no withdrawal", func(e *Evidence) {
		chargeExit(e, func(validator string, _ uint64) string { return validator })
	}},
	{"a withdrawal with a padded height", "penalty", "names no withdrawal", func(e *Evidence) {
		chargeExit(e, func(validator string, left uint64) string { return fmt.Sprintf("%s/0%d", validator, left) })
	}},
	{"a withdrawal that was never made", "penalty", "names no withdrawal", func(e *Evidence) {
		chargeExit(e, func(validator string, left uint64) string { return fmt.Sprintf("%s/%d", validator, left-1) })
	}},
	{"a slash of nobody", "penalty", "names no validator", func(e *Evidence) {
		slash, b := ownEvent(e, "slash")
		b.add(chain.Event{Kind: slash.Kind, Subject: slash.Subject + "/7"})
	}},
	{"an honest node double-signs", "penalty", "by itself", func(e *Evidence) {
		e.notes = slices.DeleteFunc(e.notes, func(n note) bool { return n.Kind == record.NoteGuilty })
	}},
	{"an offence goes unpunished", "penalty", "no evidence", func(e *Evidence) {
		e.notes = append(e.notes, note{Note: record.Note{Kind: record.NoteGuilty, Validator: "v0"}})
	}},

	{"a node stays down", "recovers", "v0 is down", func(e *Evidence) {
		e.notes = append(e.notes, note{Note: record.Note{Kind: record.NoteGaveUp, Text: "v0 is down"}})
	}},
	{"a node panics", "recovers", "panic: nil map", func(e *Evidence) {
		e.notes = append(e.notes, note{Note: record.Note{Kind: record.NotePanic, Text: "panic: nil map"}})
	}},
	{"no sweep", "recovers", "before its sweep", func(e *Evidence) { e.notes = nil }},
}

func trustPeriod(e *Evidence) chain.Duration { return e.provider().genesis.Settings.TrustPeriod }
