package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
)

func TestANodeWithTheWrongKeyKeepsThoseThatAreNotInTheWay(t *testing.T) {
	key := func(seed byte) chain.PrivateKey { return chain.KeyFromSeed([32]byte{seed}) }
	right, other, prepared, wrong := key(1), key(2), signingKey{5, key(3)}, signingKey{4, key(4)}
	for name, c := range map[string]struct {
		files map[int]chain.PrivateKey
		want  []signingKey
	}{
		"all are lost":                  {nil, []signingKey{prepared, wrong}},
		"older keys remain":             {map[int]chain.PrivateKey{3: other, 4: wrong.key}, []signingKey{prepared, wrong}},
		"the right one is in its place": {map[int]chain.PrivateKey{4: right}, []signingKey{prepared}},
		"the right one is below":        {map[int]chain.PrivateKey{1: right}, []signingKey{prepared}},
		"the right one is second":       {map[int]chain.PrivateKey{1: right, 2: other}, nil},
		"two others are above":          {map[int]chain.PrivateKey{6: other, 7: right}, nil},
	} {
		s := &supervisor{Options: Options{Home: home.Home(t.TempDir())}}
		for number, key := range c.files {
			require.NoError(t, home.WriteKey(signingKeyPath(s.Home, number), key))
		}
		require.Equal(t, c.want, s.notInTheWay([]signingKey{prepared, wrong}, right.Public()), name)
	}
}
