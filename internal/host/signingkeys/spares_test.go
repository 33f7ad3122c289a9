package signingkeys

import (
	"crypto/sha256"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
)

func TestSparesMendAChangedDigitAndLeaveASpentKeyDestroyed(t *testing.T) {
	h, old, current := home.Home(t.TempDir()), chain.KeyFromSeed([32]byte{1}), chain.KeyFromSeed([32]byte{2})
	require.NoError(t, AddFirst(h, old))
	require.NoError(t, Add(h, current))
	spares := Spares{Home: h}
	require.NoError(t, spares.Hold([]chain.PrivateKey{current, old}))

	text, err := os.ReadFile(Path(h, 2))
	require.NoError(t, err)
	text[0]++
	require.NoError(t, os.WriteFile(Path(h, 2), text, 0o600))
	require.NoError(t, os.Remove(Path(h, 1)))
	mended, err := spares.Mend(func(key chain.PublicKey) bool { return key == old.Public() })
	require.NoError(t, err)
	require.Equal(t, []string{Path(h, 2)}, mended)
	stored, err := Read(h)
	require.NoError(t, err)
	require.Equal(t, []chain.PublicKey{current.Public()}, Public(stored))
}

func TestSparesLeaveAKeyThatTheOperatorHasPutInPlaceAndKeepTheirOwnBesideIt(t *testing.T) {
	h, wrong, right := home.Home(t.TempDir()), chain.KeyFromSeed(sha256.Sum256([]byte("wrong"))), chain.KeyFromSeed(sha256.Sum256([]byte("right")))
	require.NoError(t, AddFirst(h, wrong))
	spares := Spares{Home: h}
	require.NoError(t, spares.Hold([]chain.PrivateKey{wrong}))
	mend := func() []string {
		mended, err := spares.Mend(func(chain.PublicKey) bool { return false })
		require.NoError(t, err)
		return mended
	}

	require.NoError(t, os.Remove(Path(h, 1)))
	require.NoError(t, home.WriteKey(Path(h, 1), right))
	mended := mend()
	stored, err := Read(h)
	require.NoError(t, err)
	require.Equal(t, []chain.PublicKey{right.Public()}, Public(stored))
	require.Len(t, mended, 1)
	beside, err := home.ReadKey(mended[0])
	require.NoError(t, err)
	require.Equal(t, wrong.Public(), beside.Public())
	require.Empty(t, mend())

	require.NoError(t, os.Remove(Path(h, 1)))
	require.Equal(t, []string{Path(h, 1)}, mend())
}

func TestSparesGuardTheCopyBesideAnotherKeyUntilItIsSpent(t *testing.T) {
	h, own, other := home.Home(t.TempDir()), chain.KeyFromSeed(sha256.Sum256([]byte("own"))), chain.KeyFromSeed(sha256.Sum256([]byte("other")))
	require.NoError(t, AddFirst(h, own))
	spares := Spares{Home: h}
	require.NoError(t, spares.Hold([]chain.PrivateKey{own}))
	mend := func(isSpent bool) []string {
		mended, err := spares.Mend(func(chain.PublicKey) bool { return isSpent })
		require.NoError(t, err)
		return mended
	}
	require.NoError(t, os.Remove(Path(h, 1)))
	require.NoError(t, home.WriteKey(Path(h, 1), other))
	beside := mend(false)
	require.Len(t, beside, 1)

	for _, lose := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 0) }} {
		require.NoError(t, lose(beside[0]))
		require.Equal(t, beside, mend(false))
		key, err := home.ReadKey(beside[0])
		require.NoError(t, err)
		require.Equal(t, own.Public(), key.Public())
		require.Empty(t, mend(false))
	}
	require.NoError(t, os.Remove(beside[0]))
	require.Empty(t, mend(true))
	require.NoFileExists(t, beside[0])
}
