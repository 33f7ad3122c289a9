package signingkeys

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
)

func TestANodeWithTheWrongKeyKeepsThoseThatAreNotInTheWay(t *testing.T) {
	key := func(seed byte) chain.PrivateKey { return chain.KeyFromSeed([32]byte{seed}) }
	right, other, prepared, wrong := key(1), key(2), numbered{5, key(3)}, numbered{4, key(4)}
	for name, c := range map[string]struct {
		files map[int]chain.PrivateKey
		want  []numbered
	}{
		"all are lost":                  {nil, []numbered{prepared, wrong}},
		"older keys remain":             {map[int]chain.PrivateKey{3: other, 4: wrong.key}, []numbered{prepared, wrong}},
		"the right one is in its place": {map[int]chain.PrivateKey{4: right}, []numbered{prepared}},
		"the right one is below":        {map[int]chain.PrivateKey{1: right}, []numbered{prepared}},
		"the right one is second":       {map[int]chain.PrivateKey{1: right, 2: other}, nil},
		"two others are above":          {map[int]chain.PrivateKey{6: other, 7: right}, nil},
	} {
		s := &Guard{Home: home.Home(t.TempDir())}
		for number, key := range c.files {
			require.NoError(t, home.WriteKey(Path(s.Home, number), key))
		}
		require.Equal(t, c.want, s.notInTheWay([]numbered{prepared, wrong}, right.Public()), name)
	}
}
