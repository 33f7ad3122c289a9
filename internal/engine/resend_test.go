package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine"
)

func TestAHaltedNodeDoesNotRefuseWhatItHolds(t *testing.T) {
	c, _ := newConsumerCluster(t)
	m := c.members[0]
	leaseEnd := m.Head().LeaseEnd
	c.pass((leaseEnd - 1).Since(m.Now()).Std())
	outlastLease := func(b *chain.TxBody) { b.Guard.Expiry = leaseEnd.Add(30 * chain.Second) }
	held := c.payment(outlastLease)
	require.Nil(t, m.submit(held.Raw)[0].Err)
	c.now += (2 * chain.Millisecond).Std()
	admissions := m.submit(held.Raw, c.payment(outlastLease).Raw)
	require.Equal(t, engine.RefusedHalted, admissions[1].Err.Code)
	require.True(t, m.Pending(held.ID))
	require.Nil(t, admissions[0].Err)
}
