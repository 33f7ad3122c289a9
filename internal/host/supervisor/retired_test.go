package supervisor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/host/home"
	"harbor/internal/sleep"
)

func TestAReusedSlotIsLeftToLateValidatorsAfterTheRetirement(t *testing.T) {
	for ago, wait := range map[time.Duration]time.Duration{0: client.DefaultPatience, time.Second: client.DefaultPatience - time.Second, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			l := new(ledger)
			l.genesis = &chain.Genesis{Domain: chain.Domain{Ledger: 1}}
			s := &supervisor{Options: Options{Home: home.Home(t.TempDir())}, ledgers: []*ledger{l}, retirements: sleep.NewBell()}
			s.retire(l, new(staking.Ledger))
			time.Sleep(ago)
			began := time.Now()
			s.vacate(t.Context(), &chain.Genesis{ProviderHeight: 1})
			require.Equal(t, wait, time.Since(began), "retired %v before", ago)
		})
	}
}
