package supervisor

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/host/child"
	"harbor/internal/host/home"
	"harbor/internal/knownbug"
	"harbor/internal/sleep"
	"harbor/light"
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

// closedByQuorum stands in for a node that holds a quorum's closings.
func closedByQuorum(t *testing.T) *process {
	p := &process{Process: new(child.Process), unsent: sleep.NewBell()}
	go func() {
		for {
			select {
			case <-p.unsent:
			case <-t.Context().Done():
				return
			}
			p.mu.Lock()
			for _, q := range p.want.Questions {
				p.deliver(&answer{ID: q.ID, Data: []byte("true")})
			}
			p.mu.Unlock()
		}
	}()
	return p
}

// lastSet stands in for the API of a retired ledger's node.
type lastSet struct {
	harborv1.LedgerServiceClient
	members []chain.Validator
}

func (l lastSet) GetValidators(context.Context, *harborv1.GetValidatorsRequest) (*harborv1.GetValidatorsResponse, error) {
	return &harborv1.GetValidatorsResponse{Validators: api.Validators(l.members)}, nil
}

// leaverOfFour returns a leaver of a ledger that all but the first of its four validators have closed and left.
func leaverOfFour(t *testing.T) (s *supervisor, l *ledger, members []chain.Validator) {
	var closings []chain.Closing
	for _, name := range []string{"east", "north", "south", "west"} {
		key := chain.NewPrivateKey().Public()
		members, closings = append(members, chain.Validator{Name: name, Key: key, Power: 1}), append(closings, chain.Closing{Key: key})
	}
	staying, err := chain.NewSet(members[:1])
	require.NoError(t, err)
	l = new(ledger)
	l.genesis = &chain.Genesis{Domain: chain.Domain{Ledger: 1}}
	s = &supervisor{Options: Options{Home: home.Home(t.TempDir())}}
	s.config.Store(&Config{Data: DefaultData})
	s.program.Store(new(installation))
	s.verified.Store(&light.Checkpoint{ProviderHeight: 1, Set: staying})
	keepClosings(t, s.nodeOf(l).Dir, closings[1:])
	return s, l, members
}

func TestLeaversThatAreAQuorumWaitForAValidatorThatStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, l, members := leaverOfFour(t)
		require.False(t, s.isClosingHeard(t.Context(), l, 1), "the validator that stays has not closed")
		l.process = closedByQuorum(t)
		l.process.api = lastSet{members: members}
		require.False(t, s.isClosingHeard(t.Context(), l, 1))
		l.process.api = lastSet{members: members[1:]}
		require.True(t, s.isClosingHeard(t.Context(), l, 1), "none of the ledger's validators stays")
		failedOver := slices.Clone(members)
		failedOver[0].Key = chain.NewPrivateKey().Public()
		l.process.api = lastSet{members: failedOver}
		require.True(t, s.isClosingHeard(t.Context(), l, 1), "the one that stays is on a new host, with no node of the ledger")
	})
}

func TestLeaversWaitForAValidatorThatStaysAndHasRotatedItsKey(t *testing.T) {
	var isSafe bool
	synctest.Test(t, func(t *testing.T) {
		s, l, members := leaverOfFour(t)
		l.process = closedByQuorum(t)
		l.process.api = lastSet{members: members}
		require.False(t, s.isClosingHeard(t.Context(), l, 1))
		stayer := members[0]
		stayer.Key = chain.NewPrivateKey().Public()
		rotated, err := chain.NewSet([]chain.Validator{stayer})
		require.NoError(t, err)
		s.verified.Store(&light.Checkpoint{ProviderHeight: 2, Set: rotated})
		isSafe = s.isClosingHeard(t.Context(), l, 1)
	})
	knownbug.Expect(t, "leaver-never-safe-after-stayers-failover", func(t require.TestingT) {
		require.False(t, isSafe, "a rotation looks like a failover, though this host has a node that lacks the closings")
	})
}

func TestAReusedSlotIsLeftToLateValidatorsThoughTheSupervisorRestarts(t *testing.T) {
	var waited time.Duration
	synctest.Test(t, func(t *testing.T) {
		s := &supervisor{Options: Options{Home: home.Home(t.TempDir())}, retirements: sleep.NewBell()}
		before, after := new(ledger), new(ledger)
		before.genesis = &chain.Genesis{Domain: chain.Domain{Ledger: 1}}
		record, retired := &staking.Ledger{ID: 1, Deadline: new(staking.Deadline)}, time.Now()
		s.retire(before, record)
		time.Sleep(time.Second)

		// The next supervisor recalls the retirement, and then reads it from the provider again.
		after.genesis = before.genesis
		after.retired.Store(recallRetirement(s.Home, after.genesis))
		require.NotNil(t, after.retired.Load())
		s.retire(after, record)
		after.process = closedByQuorum(t)
		after.awaitClosings(t.Context())
		waited = time.Since(retired)
	})
	require.GreaterOrEqual(t, waited, client.DefaultPatience)
}

func TestANodeThatStartsAsItsLedgerRetiresIsTold(t *testing.T) {
	s := &supervisor{Options: Options{Home: home.Home(t.TempDir())}, retirements: sleep.NewBell()}
	l, orders := new(ledger), filepath.Join(t.TempDir(), "orders")
	l.spawn = func([]chain.PublicKey) (*process, error) {
		p := new(process)
		command := child.Command{Program: "/bin/sh", Args: []string{"-c", `cat > "$0"`, orders}, Output: os.Stderr}
		return p, p.start(command, order{}, func() error {
			s.retire(l, &staking.Ledger{ID: 1, ReportedHeight: 7})
			return nil
		})
	}
	require.NoError(t, l.release())
	defer l.close()
	require.Eventually(t, func() bool {
		heard, _ := os.ReadFile(orders)
		return strings.Contains(string(heard), `"retired":true,"reached":7`)
	}, time.Minute, 10*time.Millisecond)
}
