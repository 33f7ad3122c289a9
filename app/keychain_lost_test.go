package app

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
)

func TestACopyLosesEveryKeychainButThatOfTheFirstKeyAlone(t *testing.T) {
	first, spare := chain.NewPrivateKey().Address(), chain.NewPrivateKey().Address()
	isLost := func(keys ...chain.Address) bool {
		key := slices.Concat([]byte(BankNamespace), []byte(keychains.prefix), first[:])
		_, isLost := LostWithoutKeychain(key, codec.Encode(&Keychain{Keys: keys, Threshold: 1}))
		return isLost
	}
	require.False(t, isLost(first))
	require.True(t, isLost(first, spare), "the spare may be the only key that is left")
	require.True(t, isLost(spare))
}
