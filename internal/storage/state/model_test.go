package state_test

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// A model is what a tree should hold.
type model map[string]string

func (m model) keys() []string { return slices.Sorted(maps.Keys(m)) }

func (m model) tree() *state.Tree {
	tree := state.New()
	draft := tree.Draft()
	for key, value := range m {
		draft.Set([]byte(key), []byte(value), nil)
	}
	draft.Commit()
	return tree
}

// root follows docs/storage.md to the letter, and shares no code with the tree.
func (m model) root() chain.Hash {
	if len(m) == 0 {
		return sha256.Sum256(nil)
	}
	return m.subtree(m.keys())
}

func (m model) subtree(keys []string) chain.Hash {
	if len(keys) == 1 {
		kind, content := byte(3), []byte(m[keys[0]])
		if len(content) > 256 {
			digest := sha256.Sum256(content)
			kind, content = 4, digest[:]
		}
		return sha256.Sum256(slices.Concat([]byte{kind, byte(len(keys[0]))}, []byte(keys[0]), content))
	}
	for at := 0; ; at++ {
		i, j := at/16, at%16
		split := slices.IndexFunc(keys, func(key string) bool {
			return i < len(key) && (j == 0 || j <= 8 && key[i]>>(8-j)&1 == 1)
		})
		if split > 0 {
			left, right := m.subtree(keys[:split]), m.subtree(keys[split:])
			return sha256.Sum256(slices.Concat([]byte{2, byte(at >> 8), byte(at)}, left[:], right[:]))
		}
	}
}

// A query is a Get of from, or a Seek.
type query struct {
	seek         bool
	prefix, from []byte
}

type answer struct {
	key, value string
	found      bool
}

func (q query) ask(reader app.Reader) answer {
	if q.seek {
		key, value, found := reader.Seek(q.prefix, q.from)
		return answer{string(key), string(value), found}
	}
	value, found := reader.Get(q.from)
	return answer{"", string(value), found}
}

func (m model) answer(q query) answer {
	if !q.seek {
		value, found := m[string(q.from)]
		return answer{"", value, found}
	}
	for _, key := range m.keys() {
		if key >= string(q.from) && strings.HasPrefix(key, string(q.prefix)) {
			return answer{key, m[key], true}
		}
	}
	return answer{}
}

func scanAll(reader app.Reader) model {
	all := model{}
	for from := []byte{}; ; {
		key, value, found := reader.Seek(nil, from)
		if !found {
			return all
		}
		all[string(key)], from = string(value), append(bytes.Clone(key), 0)
	}
}

type rooted interface {
	app.Reader
	Root() chain.Hash
}

func (m model) requireEqual(t require.TestingT, got rooted) {
	require.Equal(t, m, scanAll(got))
	require.Equal(t, m.root(), got.Root())
}

// Keys come from few bytes, so that they often repeat, extend each other and differ in one bit.
var (
	shortKeys = rapid.SliceOfN(rapid.SampledFrom([]byte{0x00, 0x01, 0x7f, 0x80, 0xff}), 0, 3)
	longKeys  = rapid.Map(shortKeys, func(end []byte) []byte { return append(make([]byte, app.MaxKeyBytes-3), end...) })
	anyKeys   = rapid.OneOf(shortKeys, shortKeys, shortKeys, longKeys)
	anyValues = rapid.Custom(func(t *rapid.T) []byte {
		size := rapid.SampledFrom([]int{0, 1, 5, 32, 256, 257, 2000}).Draw(t, "size")
		return bytes.Repeat([]byte{rapid.ByteMax(2).Draw(t, "fill")}, size)
	})
	anyQueries = rapid.Custom(func(t *rapid.T) query {
		prefix := anyKeys.Draw(t, "prefix")
		from := append(anyKeys.Draw(t, "from"), make([]byte, rapid.IntRange(0, 1).Draw(t, "zeros"))...)
		return query{seek: rapid.Bool().Draw(t, "seek"), prefix: prefix[:rapid.IntRange(0, len(prefix)).Draw(t, "cut")], from: from}
	})
	anyModels = rapid.Map(rapid.MapOf(asText(anyKeys), asText(anyValues)), func(m map[string]string) model { return m })
)

func asText(g *rapid.Generator[[]byte]) *rapid.Generator[string] {
	return rapid.Map(g, func(b []byte) string { return string(b) })
}
