package peer

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestOtherNetworkOrLedgerIsRefusedWithOneWarning(t *testing.T) {
	for cause, domain := range map[error]chain.Domain{
		errNetwork: {Network: chain.Hash{2}, Ledger: testDomain.Ledger},
		errLedger:  {Network: testDomain.Network, Ledger: 4},
	} {
		a, b := newNode(t), newNode(t, func(c *Config, _ *timing) { c.Domain = domain })
		a.want(b)
		await(t, "it is tried three times", func() bool { return b.Stats().Handshakes >= 3 })
		for _, n := range []*node{a, b} {
			require.Equal(t, 1, strings.Count(n.warnings(), cause.Error()))
			require.Zero(t, n.Stats().Linked)
		}
	}
}

func TestBadHelloIsRefusedWithItsCause(t *testing.T) {
	keys := []chain.PrivateKey{chain.NewPrivateKey()}
	for cause, hello := range map[string]func(ID) []byte{
		"it has 7, this node 6":      func(ID) []byte { return []byte{Version + 1, 0} },
		"malformed encoding":         func(ID) []byte { return []byte{Version, 1, 0} },
		"does not prove to hold key": func(ID) []byte { return encodeHello(testDomain, ID{7}, keys) },
		"verdict 200":                func(id ID) []byte { return append(encodeHello(testDomain, id, keys), 200) },
	} {
		a := newNode(t)
		awaitHangUp(t, dialAs(a, hello))
		await(t, cause, func() bool { return strings.Contains(a.warnings(), cause) })
		require.Zero(t, a.Stats().Linked)
	}
}

func TestClaimForAnotherLedgerCannotBeReused(t *testing.T) {
	other := chain.Domain{Network: testDomain.Network, Ledger: 4}
	forged := encodeHello(other, ID{7}, []chain.PrivateKey{chain.NewPrivateKey()})
	forged[2+len(other.Network)] = byte(testDomain.Ledger)
	_, err := readHello(bytes.NewReader(forged), testDomain, ID{7})
	require.ErrorIs(t, err, errGarbage)
}

func TestHelloKeepsItsBytes(t *testing.T) {
	hello := encodeHello(testDomain, ID{7}, []chain.PrivateKey{chain.KeyFromSeed([32]byte{9})})
	const want = "0682" +
		"01000000000000000000000000000000000000000000000000000000000000000301" +
		"bb5c672482b0dcca91a21a4ed63b15afde8aa1378da72cd01b349589d6e7dd6a" +
		"dabe053137b5d8720036a3d7c21c8ad7631b0dada2a0b546e004bcd0985c010f" +
		"c81892ab45957c87e09fa1466a000e2861fa86aeb754f3c9ea25186c94a50606"
	require.Equal(t, want, hex.EncodeToString(hello))
}

func TestStartRefusesWhatCannotWork(t *testing.T) {
	a, key := newNode(t), chain.NewPrivateKey()
	for cause, config := range map[string]Config{
		"need a handler":          {MaxMessage: 1},
		"at most 2 signing keys":  {MaxMessage: 1, Handler: a, Vouch: VouchWith(testDomain, key, key, key)},
		"cannot listen for peers": {MaxMessage: 1, Handler: a, Listen: a.Address()},
	} {
		_, err := Start(config)
		require.ErrorContains(t, err, cause)
	}
}

func FuzzHello(f *testing.F) {
	keys := []chain.PrivateKey{chain.KeyFromSeed([32]byte{1}), chain.KeyFromSeed([32]byte{2})}
	for count := range maxKeys + 1 {
		f.Add(encodeHello(testDomain, ID{7}, keys[:count]))
	}
	f.Add(encodeHello(testDomain, ID{8}, []chain.PrivateKey{chain.KeyFromSeed([32]byte{3})}))
	f.Fuzz(func(t *testing.T, data []byte) {
		proven, _ := readHello(bytes.NewReader(data), testDomain, ID{7})
		require.LessOrEqual(t, len(proven), maxKeys)
		for _, key := range proven {
			require.NotZero(t, key)
			if key.CheckStrong() == nil {
				require.Contains(t, []chain.PublicKey{keys[0].Public(), keys[1].Public()}, key)
			}
		}
	})
}
