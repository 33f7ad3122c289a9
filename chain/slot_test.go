package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALedgerListensAtTheBasePortPlusItsSlot(t *testing.T) {
	for base, want := range map[string]string{
		"north.example.org:26000": "north.example.org:26031", "[::1]:65504": "[::1]:65535", ":80": ":111",
		"": "", "north": "", "north:http": "", "north:65536": "",
	} {
		address, ok := SlotAddress(base, MaxLedgers-1)
		require.Equal(t, want, address, base)
		require.Equal(t, want != "", ok, base)
	}
}
