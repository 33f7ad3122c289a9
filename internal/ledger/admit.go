package ledger

import (
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// The reasons for which no block may hold a transaction. The last two may pass with time.
var (
	ErrWrongLedger   = errors.New("the transaction is for another ledger")
	ErrExpired       = errors.New("the transaction has expired")
	ErrFeeTooLow     = errors.New("the fee cannot be paid")
	ErrOperation     = errors.New("an operation is not valid")
	ErrUnknownSender = errors.New("the sender is unknown")
	ErrExpiryTooFar  = errors.New("the transaction expires too far ahead")
	errRepeated      = errors.New("the transaction is already saved")
	errAfterMissing  = errors.New("the transaction that must come first is not saved")
)

// A Gate judges transactions on one final state. Any one goroutine may open and use it, while
// blocks run. It checks no signature.
type Gate struct {
	// Head is the block whose state it holds.
	Head    *Head
	machine *Machine
	version *state.Version
	view    *app.View
	clock   chain.Time
	latest  chain.Time
	decoder decoder
	hints   *app.Hints
	// hasCredits is false if no account has fee credit.
	hasCredits bool
	authority  authority

	hasFailedRehearsal bool
}

// OpenGate takes the newest state, for a next block at about the time of clock. The caller closes it.
func (m *Machine) OpenGate(clock chain.Time) *Gate {
	head, version := m.PinHead()
	version.TrustChecksums()
	view := app.NewUnmeteredView(version, app.Namespace, head.Moment())
	return &Gate{
		Head: head, machine: m, version: version, view: view, clock: clock, hasCredits: view.HasFeeCredits(),
		authority: authority{head: head, view: view, hasRekeyed: app.HasRekeyed(view), role: m.rules.Role},
		latest:    max(clock, head.Time+1).Add(head.Settings.ClockAllowance),
	}
}

// Prefetch reads together what Admit will read of some senders, which then costs a fraction as much.
func (g *Gate) Prefetch(senders []chain.Address) {
	if len(senders) < 2 {
		return
	}
	if g.hints == nil {
		g.hints = app.NewHints(g.version, g.Head.Moment())
	}
	for _, sender := range senders {
		g.hints.Collect(sender, nil)
	}
	g.version.Prefetch(g.hints.Take())
}

// A Pledge is the part of its fee payer's balance that a transaction may take. It is zero for one that pays
// nothing, since that can be saved whatever else the sender does.
type Pledge struct {
	// Amount is the fee, and what the operations say that they spend.
	Amount uint64
	// Balance is what the sender held, with its fee credit, when that was last read.
	Balance uint64
}

// Admit tells whether the next block could hold a transaction, leaving aside what it must follow.
func (g *Gate) Admit(tx *chain.Tx) (pledge Pledge, err error) {
	if err := g.checkEntry(tx); err != nil {
		return Pledge{}, err
	}
	fault := app.CatchSandboxFault(func() { runFor(tx, func() { pledge, err = g.admit(tx) }) })
	if g.version.Check(); fault != nil {
		return Pledge{}, fault
	}
	return pledge, err
}

func (g *Gate) checkEntry(tx *chain.Tx) error {
	err := g.Head.checkEnvelope(tx, g.Head.Time+1, g.latest)
	if err == nil && g.machine.rules.Watch.barsEntry(tx) {
		return errQuarantined
	}
	return err
}

func (g *Gate) admit(tx *chain.Tx) (Pledge, error) {
	granted, err := g.authority.judge(tx)
	if err != nil {
		return Pledge{}, err
	}
	watched := g.machine.rules.Watch.take()
	defer watched.release()
	g.decoder.reset()
	decoded := g.decoder.decode(g.application(), g.Head, tx, &watched)
	charge := g.Head.FeeOf(tx)
	switch err := g.Head.check(g.view, decoded); {
	case err != nil && g.machine.forgives(g.view, tx, err):
		return waivedPledge, nil
	case err != nil || charge == 0:
		return Pledge{}, err
	}
	amount := charge
	for _, step := range decoded.steps {
		if tx.Payer == nil {
			amount += step.Spends(g.view)
		}
	}
	return g.pledge(tx, granted, charge, amount), nil
}

// pledge counts only the charge of a transaction that overspends. That one will fail, and must not hold up
// its sender's others.
func (g *Gate) pledge(tx *chain.Tx, granted *mandates, charge, amount uint64) Pledge {
	funds := g.fundsOf(tx.FeePayer())
	if granted != nil {
		funds = granted.ofFeePayer(tx).Limit(funds)
	}
	if amount > funds {
		amount = charge
	}
	return Pledge{Amount: amount, Balance: funds}
}

// Renew brings up to date the pledge of a transaction that an earlier gate admitted, and reports whether
// its keys still count and its fee can still be paid.
func (g *Gate) Renew(tx *chain.Tx, pledge *Pledge) bool {
	granted, err := g.authority.judge(tx)
	if err != nil {
		return false
	}
	charge := g.Head.FeeOf(tx)
	if charge == 0 && *pledge == waivedPledge {
		return g.machine.waives(g.view, tx)
	}
	if charge == 0 {
		*pledge = Pledge{}
		return true
	}
	*pledge = g.pledge(tx, granted, charge, max(pledge.Amount, charge))
	if charge > pledge.Balance && g.machine.waives(g.view, tx) {
		*pledge = waivedPledge
		return charge <= tx.MaxFee
	}
	return charge <= min(tx.MaxFee, pledge.Balance)
}

func (g *Gate) fundsOf(sender chain.Address) uint64 {
	if g.hasCredits {
		return g.view.Balance(sender) + g.view.FeeCredit(sender)
	}
	return g.view.Balance(sender)
}

// Saved is Machine.Saved, which may know of later blocks than Head.
func (g *Gate) Saved(id chain.TxID) bool { return g.machine.Saved(id) }

// FindSaved is Saved for a few dozen transactions.
func (g *Gate) FindSaved(txs []*chain.Tx, saved []bool) { g.machine.FindSaved(txs, saved) }

// Close releases the state.
func (g *Gate) Close() { g.version.Release() }

// FeeOf returns what the next block would charge for a transaction, whether it succeeds or fails.
func (h *Head) FeeOf(tx *chain.Tx) uint64 { return h.Terms.Fee + h.Room.priceOf(len(tx.Raw)) }

// checkEnvelope comes before decoding, so that no application's code runs for a transaction that it refuses.
func (h *Head) checkEnvelope(tx *chain.Tx, earliest, latest chain.Time) error {
	charge := h.FeeOf(tx)
	switch expiry := tx.Guard.Expiry; {
	case tx.Ledger != h.Domain.Ledger:
		return fmt.Errorf("%w: it names ledger %d, and this is ledger %d", ErrWrongLedger, tx.Ledger, h.Domain.Ledger)
	case tx.Seals != nil && h.Rules < chain.ProvenRules:
		return fmt.Errorf("%w: any other signer than the sender's own Ed25519 key needs version %d of Harbor's rules", ErrUnauthorized, chain.ProvenRules)
	case expiry < earliest:
		return fmt.Errorf("%w: its expiry was %v", ErrExpired, expiry)
	case expiry > latest.Add(chain.MaxTxLifetime):
		return fmt.Errorf("%w: %v is more than %v from now; check the sender's clock", ErrExpiryTooFar, expiry, chain.MaxTxLifetime)
	case tx.MaxFee < charge:
		return fmt.Errorf("%w: the ledger charges %d and the transaction allows %d", ErrFeeTooLow, charge, tx.MaxFee)
	}
	return nil
}

// check tells whether a block may hold a transaction, whose err includes that of checkEnvelope.
func (h *Head) check(view *app.View, tx decodedTx) error {
	switch charge, payer := h.FeeOf(tx.Tx), tx.FeePayer(); {
	case tx.err != nil:
		return tx.err
	case charge > 0 && view.Balance(payer) >= charge:
		// Whoever has funds has an account, which spares a second look.
	case !view.HasAccount(payer):
		return fmt.Errorf("%w: %v has never held funds on this ledger", ErrUnknownSender, payer)
	case charge > 0 && view.Balance(payer)+view.FeeCredit(payer) < charge:
		return unpaidError{fmt.Errorf("%w: %v holds less than %d, counting any fee credit", ErrFeeTooLow, payer, charge)}
	}
	return nil
}
