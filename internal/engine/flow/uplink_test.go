package flow

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/peerset"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
)

const farTrip = 150 * time.Millisecond

type farNetwork struct{ peerset.Network }

func (farNetwork) RoundTrip(peer.ID) time.Duration { return farTrip }

// limitAfterBareTrial has one of 50 distant validators time its link. A probe's delay goes by its own bytes, and by all that have left with it.
func limitAfterBareTrial(t *testing.T, delay func(own, all int) time.Duration) float64 {
	var members []chain.Validator
	for i := range 50 {
		name := ledgertest.Validator(i)
		members = append(members, chain.Validator{Name: name, Power: 1, Key: ledgertest.SigningKey(name).Public()})
	}
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	u := uplink{peers: peerset.New(farNetwork{}, 0), limit: mostOffer}
	u.peers.Seat(set, 0)
	for i, member := range set.Members()[1:] {
		u.peers.Add(peer.ID{byte(i)}, []chain.PublicKey{member.Key}, 0)
	}

	type answer struct {
		from peer.ID
		at   time.Duration
	}
	// The padding needs three trials to grow to its full size.
	for trial := 0; trial < 3 && u.proven == 0; trial++ {
		var answers []answer
		began, sent := time.Duration(trial)*time.Second, 0
		for _, letter := range u.send(nil, true, began) {
			for _, id := range letter.To {
				sent += len(letter.Message.Probe.Padding)
				answers = append(answers, answer{id, began + farTrip + delay(len(letter.Message.Probe.Padding), sent)})
			}
		}
		slices.SortStableFunc(answers, func(a, b answer) int { return cmp.Compare(a.at, b.at) })
		for _, a := range answers {
			u.onAnswer(u.peers.ByID(a.from), u.number, a.at)
			u.conclude(a.at)
		}
	}
	require.Positive(t, u.proven)
	return u.limit
}

func TestAnIdleConnectionsWindowIsNotTakenForASlowUplink(t *testing.T) {
	const firstWindow = 10 * 1448
	limit := limitAfterBareTrial(t, func(own, _ int) time.Duration { return time.Duration(own/firstWindow) * farTrip })
	require.EqualValues(t, mostOffer, limit)
}

func TestATrialWithoutShardsFindsASlowUplink(t *testing.T) {
	limit := limitAfterBareTrial(t, func(_, all int) time.Duration { return time.Duration(all) * time.Second / mega })
	require.InEpsilon(t, mega, limit, 0.01)
}
