package grants_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/genesis/grants"
)

func anyone(string) (chain.Address, error) { return chain.Address{1}, nil }

func TestADecimalMarkIsRefusedWhereItCouldMeanAnotherAmount(t *testing.T) {
	for _, amount := range []string{"1500.00", "2,250.00", "25,0"} {
		_, err := grants.Read(strings.NewReader("bob;"+amount), anyone, 2)
		require.ErrorIs(t, err, grants.ErrPoint)
		_, err = grants.Parse("bob="+amount, anyone, 2)
		require.ErrorIs(t, err, grants.ErrPoint)
	}
	for _, amount := range []string{"5,0000", "1000,000"} {
		_, err := grants.Read(strings.NewReader("bob;"+amount), anyone, 0)
		require.ErrorContains(t, err, "ambiguous")
	}
	_, err := grants.Read(strings.NewReader("bob;1,500,000"), anyone, 2)
	require.NoError(t, err)
}
