package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
)

func TestABlocksOwnResultHoldsTheFailureOfEveryBlockFromRulesVersion2(t *testing.T) {
	for code, everyBlock := range map[string]func(*app.Context) error{
		"":                  func(*app.Context) error { return nil },
		"application_panic": func(*app.Context) error { panic("no refund") },
		"too_much_work":     func(c *app.Context) error { c.Spend(app.QueryWork + 1); return nil },
		"not_found":         func(*app.Context) error { return app.ErrNotFound },
	} {
		p := newPairOf(t, &app.Application{Name: "payments", Version: 1, EveryBlock: everyBlock})
		for i, want := range []string{"", code} {
			built, err := p.leader.Build(p.offerRules(uint32(i + 1)))
			require.NoError(t, err)
			executed, err := p.voter.Execute(built.Block)
			require.NoError(t, err)
			p.finalize(built, executed)
			own, err := codec.Decode[chain.Result](executed.Results[0])
			require.NoError(t, err)
			require.Equal(t, want, own.Failure)
		}
	}
}
