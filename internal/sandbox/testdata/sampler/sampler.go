// Package sampler is an application that uses all that a module can, and makes every mistake that the manual warns of.
package sampler

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/chain"
)

var Application = &app.Application{
	Name: "sampler", Version: 2,
	Operations: slices.Concat(items.Application.Operations, lending.Application.Operations[1:], []app.AnyOperation{Do, Verify, Slip, Later}),
	Queries:    slices.Concat(items.Application.Queries, lending.Application.Queries, []app.AnyQuery{Survey, Standing, Standstill, AskSlip, AskVerify}),
	IsKeyless: func(v *app.View, account chain.Address) bool {
		return account == lending.Pool || notes.Has(v, "closed") && account[0]%2 == 0
	},
	CheckMove: func(v *app.View, m app.Movement) error {
		if (m.Amount+v.Balance(m.From)+uint64(m.Asset)+uint64(m.Ledger)+uint64(len(m.Kind))+uint64(m.To[0]))%16 == 0 {
			return errUnlucky
		}
		return nil
	},
	EveryBlock: func(c *app.Context) error {
		if notes.Set(c, "block", fmt.Sprint(c.Moment)); c.Height%7 == 0 {
			return errUnlucky
		}
		return nil
	},
	OnArrival: func(c *app.Context, t chain.Transfer) error {
		if c.Emit(chain.Event{Kind: "welcomed", Subject: t.Memo, Amount: t.Number}); t.Amount%2 == 0 {
			return errUnlucky
		}
		return nil
	},
	OnReturn: func(c *app.Context, t chain.Transfer) error {
		c.Emit(chain.Event{Kind: "consoled", Subject: t.Refusal})
		return nil
	},
}

var (
	notes      = app.NewMap[string, string]("notes")
	errUnlucky = app.NewFailure("unlucky")
)

// An Act is one of Acts.
type Act struct {
	Name   string
	To     chain.Address
	Asset  chain.Asset
	Amount uint64
}

// Check also changes the arguments.
func (a *Act) Check() error {
	if a.Name = strings.ToLower(a.Name); !slices.Contains(Acts, a.Name) {
		return errors.New("there is no such act")
	}
	return nil
}

var Acts = []string{"note", "forget", "close", "survey", "burn", "open", "move", "sponsor", "send", "spend", "waive", "panic", "fake-event"}

var Do = app.NewOperation("do", func(c *app.Context, a Act) error {
	switch c.Emit(chain.Event{Kind: "did", Subject: a.Name}); a.Name {
	case "note":
		notes.Set(c, fmt.Sprint(a.Amount%10), strings.Repeat("long", int(a.Amount%3*100)))
	case "forget":
		for key := range notes.KeysFrom(c, fmt.Sprint(a.Amount%10)) {
			notes.Delete(c, key)
		}
	case "close":
		notes.Set(c, "closed", "")
	case "survey":
		hash := c.SHA256([]byte(survey(&c.View, a.To)))
		notes.Set(c, "survey", hash.String())
	case "burn":
		return c.Burn(c.Sender, a.Amount)
	case "open":
		notes.Set(c, "opened", fmt.Sprint(notes.Has(c, strings.Repeat("long", 25_000))))
		c.OpenAccount(a.To)
	case "move":
		return c.TransferAsset(c.Sender, a.To, a.Asset, a.Amount/10)
	case "sponsor":
		return c.Sponsor(c.Sender, a.To, a.Amount)
	case "send":
		number, err := c.Send(c.Sender, app.Remittance{Ledger: 3 - c.Ledger, To: a.To, Asset: a.Asset, Amount: a.Amount, Memo: "hello"})
		sent, _ := c.Outgoing(number - 1)
		if notes.Set(c, "sent", fmt.Sprint(number, sent)); !errors.Is(err, app.ErrInsufficientFunds) {
			return err
		}
	case "spend":
		c.Spend(a.Amount % 2 * app.TxWork)
	case "waive":
		notes.Set(c, "waived", fmt.Sprint(c.HasWaivedVital()))
		c.WaiveVital()
	case "panic":
		panic("as asked")
	case "fake-event":
		c.Emit(chain.Event{Kind: chain.EventTransfer})
	}
	return nil
}).Vital()

var Later = app.NewOperation("later", func(*app.Context, struct{}) error { return nil }).Since(2).SinceRules(chain.ProvenRules)

var Survey = app.NewQuery("survey", func(v *app.View, from chain.Address) (string, error) { return survey(v, from), nil })

func survey(v *app.View, from chain.Address) string {
	text := fmt.Appendln(nil, v.Supply(), v.Balance(from), v.HasAccount(from), v.FeeCredit(from), v.HasFeeCredits(), v.AssetBalance(from, 2), v.Port())
	for account, amount := range v.Balances(from) {
		text = fmt.Appendln(text, account[0], amount)
	}
	for account, amount := range v.FeeCredits() {
		text = fmt.Appendln(text, account[0], amount)
	}
	for holding := range v.Holdings(from) {
		text = fmt.Appendln(text, holding.Account[0], holding.Asset, holding.Amount)
	}
	for key, note := range notes.All(v) {
		text = fmt.Appendln(text, key, note)
	}
	return string(text)
}

// Standing reads what only the bank knows of an account.
var Standing = app.NewQuery("standing", func(v *app.View, account chain.Address) (string, error) {
	currency, _ := app.OwnCurrency.Answer(v, struct{}{})
	bans, err := app.Bans.Answer(v, app.Ban{Asset: v.Currency()})
	isIssuer := currency.Issue != nil && currency.Issue.Issuer == account
	return fmt.Sprint(isIssuer, slices.Contains(bans.Frozen, account), app.IsHarbors(account)), err
})

// Standstill tells whether an account is frozen, and has been for some time.
var Standstill = app.NewQuery("standstill", func(v *app.View, account chain.Address) (bool, error) {
	isFrozen, still := app.Standstill(v, account)
	return isFrozen && still.Total > 0, nil
})

type Signed struct{ Key, Message, Signature []byte }

var Verify = app.NewOperation("verify", func(c *app.Context, s Signed) error {
	c.Emit(chain.Event{Kind: "verified", Subject: s.judge(&c.View)})
	return nil
})

var AskVerify = app.NewQuery("verify", func(v *app.View, s Signed) (string, error) { return s.judge(v), nil })

func (s Signed) judge(v *app.View) string {
	return fmt.Sprint(v.VerifyEd25519(s.Key, s.Message, s.Signature), v.VerifyP256(s.Key, s.Message, s.Signature), v.SHA256(s.Message))
}
