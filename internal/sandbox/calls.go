package sandbox

import (
	"bytes"
	"strings"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/sandbox/abi"
)

// This file answers a module's calls, whose arguments may be any bytes.

const (
	maxOutputBytes = 4 << 20
	// maxTextBytes bounds a failure's detail and its stack.
	maxTextBytes = 4 << 10
	// A key that is read is cut to maxSoughtBytes. No entry's is that long, so the rest changes no answer.
	maxSoughtBytes = app.MaxKeyBytes + 1
	// refusalWork pays for wording a refusal of the bank, which may have read nothing.
	refusalWork = 4
)

var errMisuse = app.ErrPanic.Because("the module made a call that is malformed, unknown or not allowed there")

func need(holds bool) {
	if !holds {
		panic(errMisuse)
	}
}

func (s *session) serve(call abi.Call, a, b, c []byte) (reply []byte) {
	switch {
	case call < abi.Spend:
		s.takeAnswer(call, a, b, c)
		return nil
	case call < abi.Get:
		return s.compute(call, a, b, c)
	case call < abi.Balance:
		return s.readEntry(s.view, call == abi.Seek, a, b)
	case call == abi.GetOfBank, call == abi.SeekOfBank:
		need(s.view.Rules >= chain.GuardedRules)
		return s.readEntry(app.BankOf(s.view), call == abi.SeekOfBank, a, b)
	case call == abi.IsHarbors && s.context == nil && s.view.Rules >= chain.GuardedRules:
		// Only modules that release 0.4.0 has built ask this outside a handler.
		return yes(app.IsHarbors(abi.Read[abi.Order](a).From))
	case call < abi.Set:
		return s.readBank(call, abi.Read[abi.Order](a))
	}
	need(s.context != nil)
	return s.change(call, a, b, c)
}

func (s *session) takeAnswer(call abi.Call, a, b, c []byte) {
	switch call {
	case abi.Output:
		if len(s.output)+len(a) > maxOutputBytes {
			panic(app.ErrTooMuchWork.Because("the answer is over %d bytes", maxOutputBytes))
		}
		s.output = append(s.output, a...)
	case abi.Fail:
		// The module knows only the code of the bank's refusal, and people want its words.
		if s.failure = s.refusal; s.refusal == nil || string(a) != app.FailureCode(s.refusal) {
			s.failure = app.ReportedFailure(shortText(a), shortText(b), shortText(c))
		}
	case abi.Checked, abi.HintEntry, abi.HintAccount:
		need(s.checked != nil)
		s.checked.note(call, a)
	default:
		panic(errMisuse)
	}
}

func shortText(text []byte) string {
	return strings.ToValidUTF8(string(text[:min(len(text), maxTextBytes)]), "")
}

func (s *session) compute(call abi.Call, a, b, c []byte) []byte {
	switch v := s.view; call {
	case abi.Spend:
		// One more than the call has ends it, and leaves an unmetered view its work.
		v.Spend(min(abi.Read[abi.Order](a).Amount, app.WorkLeft(v)-s.spare+1))
		return nil
	case abi.SHA256:
		hash := v.SHA256(a)
		return append(s.reply, hash[:]...)
	case abi.VerifyEd25519:
		return yes(v.VerifyEd25519(a, b, c))
	case abi.VerifyP256:
		return yes(v.VerifyP256(a, b, c))
	}
	panic(errMisuse)
}

func (s *session) readEntry(v *app.View, seeks bool, a, b []byte) []byte {
	a, b = a[:min(len(a), maxSoughtBytes)], b[:min(len(b), maxSoughtBytes)]
	if !seeks {
		value, found := app.GetEntry(v, a)
		if len(value) == 0 {
			return yes(found)
		}
		return value
	}
	need(bytes.HasPrefix(b, a))
	if key, value, found := app.SeekEntry(v, a, b); found {
		return append(append(append(s.reply, byte(len(key))), key...), value...)
	}
	return nil
}

func (s *session) readBank(call abi.Call, o abi.Order) []byte {
	switch v := s.view; call {
	case abi.Balance:
		return s.number(v.Balance(o.From))
	case abi.HasAccount:
		return yes(v.HasAccount(o.From))
	case abi.Supply:
		return s.number(v.Supply())
	case abi.AssetBalance:
		return s.number(v.AssetBalance(o.From, o.Asset))
	case abi.FeeCredit:
		return s.number(v.FeeCredit(o.From))
	case abi.Port:
		return codec.Append(s.reply, new(v.Port()))
	case abi.Outgoing:
		if transfer, found := v.Outgoing(o.Amount); found {
			return codec.Append(s.reply, &transfer)
		}
	case abi.NextBalance:
		for account, amount := range v.Balances(o.From) {
			return s.order(abi.Order{From: account, Amount: amount})
		}
	case abi.NextHolding:
		for holding := range v.HoldingsFrom(o.From, o.Asset) {
			return s.order(abi.Order{From: holding.Account, Asset: holding.Asset, Amount: holding.Amount})
		}
	case abi.NextFeeCredit:
		for account, amount := range v.FeeCreditsFrom(o.From) {
			return s.order(abi.Order{From: account, Amount: amount})
		}
	default:
		panic(errMisuse)
	}
	return nil
}

func (s *session) change(call abi.Call, a, b, c []byte) []byte {
	switch ctx, o := s.context, abi.Read[abi.Order](a); call {
	case abi.Set:
		app.SetEntry(ctx, a, b)
	case abi.Delete:
		app.DeleteEntry(ctx, a)
	case abi.Emit:
		event := chain.Event{Kind: string(b), From: o.From, To: o.To, Amount: o.Amount, Subject: string(c)}
		if err := ctx.CheckEvent(event); err != nil {
			panic(app.ErrPanic.Because("%v", err))
		}
		ctx.Emit(event)
	case abi.OpenAccount:
		ctx.OpenAccount(o.From)
	case abi.Transfer:
		return s.verdict(ctx.Transfer(o.From, o.To, o.Amount))
	case abi.Burn:
		return s.verdict(ctx.Burn(o.From, o.Amount))
	case abi.TransferAsset:
		return s.verdict(ctx.TransferAsset(o.From, o.To, o.Asset, o.Amount))
	case abi.Sponsor:
		return s.verdict(ctx.Sponsor(o.From, o.To, o.Amount))
	case abi.Send:
		var err error
		s.sent, err = ctx.Send(o.From, app.Remittance{Ledger: o.Ledger, To: o.To, Asset: o.Asset, Amount: o.Amount, Memo: string(b)})
		return s.verdict(err)
	case abi.SentNumber:
		return s.number(s.sent)
	case abi.IsHarbors:
		return yes(app.IsHarbors(o.From) || app.IsUnopened(&ctx.View, o.From))
	case abi.WaiveVital:
		ctx.WaiveVital()
	case abi.HasWaivedVital:
		return yes(ctx.HasWaivedVital())
	default:
		panic(errMisuse)
	}
	return nil
}

func yes(is bool) []byte {
	if is {
		return []byte{}
	}
	return nil
}

func (s *session) number(n uint64) []byte   { return append(s.reply, abi.Bytes(&n)...) }
func (s *session) order(o abi.Order) []byte { return append(s.reply, abi.Bytes(&o)...) }

// verdict gives only a failure's code. Its wording differs between releases, and a module could act on that.
func (s *session) verdict(err error) []byte {
	if err == nil {
		return nil
	}
	s.view.Spend(refusalWork)
	s.refusal = err
	return append(s.reply, app.FailureCode(err)...)
}
