package audit

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"harbor/app"
	"harbor/chain"
)

// issuer checks that each minted unit was signed for by the issuer, and that nothing moves which an issuer has stopped.
// The cap is checked by funds, which follows the supply.
type issuer struct {
	counter
	currency app.CurrencyReport
	bans     map[app.Ban]struct{}
	late     *statement
	// inherited are the bans from before version 6 of the rules, which ends that of an application's own account as it is used.
	inherited map[app.Ban]struct{}
}

func (i *issuer) check(b *block) error {
	if b.rules >= chain.GuardedRules && i.inherited == nil {
		i.inherited = map[app.Ban]struct{}{}
		maps.Copy(i.inherited, i.bans)
	}
	for at, result := range b.results {
		// signed holds the issuer's operations that no event has answered yet.
		var signed []chain.Operation
		if issue := i.currency.Issue; issue != nil && result.Tx != (chain.TxID{}) && b.txs[at].Sender == issue.Issuer {
			signed = slices.Clone(b.txs[at].Operations)
		}
		for index := range result.Events {
			if err := i.follow(result.Events[index:], &signed); err != nil {
				return err
			}
		}
	}
	if i.late != nil && b.Height == i.late.height && !maps.Equal(i.bans, i.late.bans) {
		return errors.New("the frozen accounts are not those that the events name")
	}
	return nil
}

// follow takes the first of a result's remaining events.
func (i *issuer) follow(events []chain.Event, signed *[]chain.Operation) error {
	e := events[0]
	var number uint64
	// Most events have no subject, and an error for each would cost more than all the rest.
	if e.Subject != "" {
		number, _ = strconv.ParseUint(e.Subject, 10, 32)
	}
	ban, isInForce := app.Ban{Asset: chain.Asset(number), Account: e.To}, e.Kind == chain.DecreeFreeze || e.Kind == chain.DecreePause
	switch e.Kind {
	case chain.EventTransfer:
		if e.IsMint() && !take(signed, app.Mint.With(app.Minting{To: e.To, Amount: e.Amount})) {
			return fmt.Errorf("%d was minted for %v, which the issuer did not sign", e.Amount, e.To)
		}
		return i.checkFree(i.currency.Asset, events)
	case chain.EventAssetMoved:
		return i.checkFree(ban.Asset, events)
	case chain.DecreeFreeze, chain.DecreeUnfreeze, chain.DecreePause, chain.DecreeResume:
		_, isInherited := i.inherited[ban]
		delete(i.inherited, ban)
		if ban.Asset == i.currency.Asset && !take(signed, ordering(ban, isInForce)) && (!isInherited || e.Kind != chain.DecreeUnfreeze) {
			return fmt.Errorf("the issuer did not sign for an event %s", e.Kind)
		}
		if delete(i.bans, ban); isInForce {
			i.bans[ban] = struct{}{}
		}
	}
	return nil
}

func ordering(ban app.Ban, isInForce bool) chain.Operation {
	if ban.Account.IsZero() {
		return app.Pause.With(app.Pausing{Paused: isInForce})
	}
	return app.Freeze.With(app.Freezing{Account: ban.Account, Frozen: isInForce})
}

func take(signed *[]chain.Operation, wanted chain.Operation) bool {
	at := slices.IndexFunc(*signed, func(o chain.Operation) bool { return o.Kind == wanted.Kind && slices.Equal(o.Body, wanted.Body) })
	if at >= 0 {
		*signed = slices.Delete(*signed, at, at+1)
	}
	return at >= 0
}

// checkFree spares the return of a transfer, and fees on their way to the stakers.
func (i *issuer) checkFree(asset chain.Asset, events []chain.Event) error {
	e, next := events[0], events[min(1, len(events)-1)]
	if len(i.bans) == 0 || e.From == chain.FeePool || e.From == chain.Abroad && (next.Kind == chain.EventReturned || next.From == chain.FeePool) {
		return nil
	}
	for _, account := range []chain.Address{{}, e.From, e.To} {
		if _, isBanned := i.bans[app.Ban{Asset: asset, Account: account}]; isBanned {
			return fmt.Errorf("%d of asset %d went from %v to %v, although its issuer had stopped that", e.Amount, asset, e.From, e.To)
		}
	}
	return nil
}
