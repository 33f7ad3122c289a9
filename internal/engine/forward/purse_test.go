package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/ledger/ledgertest"
)

// A leader that starts late has time to grant credit only once.
func TestSmallBacklogsOfManyNodesFillTheirPartOfALateBlock(t *testing.T) {
	const nodes, held, room = 150, 2000, 100_000
	timing := pace.New()
	timing.SetInterval(time.Second)
	var members []chain.Validator
	for i := range nodes {
		name := fmt.Sprintf("v%03d", i)
		members = append(members, chain.Validator{Name: name, Power: 1, Key: ledgertest.SigningKey(name).Public()})
	}
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	peers, bank := peerset.New(nil, 0), Bank{Pace: timing}
	peers.Seat(set, 0)
	for i := range nodes {
		f := New(Config{Peers: peers, Pace: timing, Pool: mempool.New(room, 0)})
		f.unsent.PutBack([]*mempool.Entry{{Tx: &chain.Tx{Raw: make([]byte, held)}, Backlog: true}})
		for _, demand := range f.demands(&batch{height: 1}, 0) {
			bank.OnDemand(new(peerset.Peer), chain.PublicKey{byte(i)}, demand, 1)
		}
	}
	vacancy := func(uint64) Vacancy {
		return Vacancy{Window: 2 * room, Backlog: room, PartOf: func(chain.PublicKey) float64 { return 0 }}
	}
	sent, alarm := 0, pace.NewAlarm(time.Second)
	for _, grant := range bank.Advance(1, vacancy, &alarm) {
		sent += min(int(grant.Bytes), held)
	}
	require.InEpsilon(t, room, sent, 0.25)
}
