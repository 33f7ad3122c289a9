package app_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
)

func TestRemovingAValueCostsAsMuchAsReadingItButOnlyOnce(t *testing.T) {
	remove := func(keys string) func(*app.Context) {
		return func(c *app.Context) {
			for _, key := range []byte(keys) {
				app.DeleteEntry(c, []byte{key})
			}
		}
	}
	for name, test := range map[string]struct {
		do          func(*app.Context)
		before, now uint64
	}{
		"a delete":          {remove("s"), 1, 101},
		"a shorter value":   {func(c *app.Context) { app.SetEntry(c, []byte("s"), make([]byte, 2560)) }, 11, 101},
		"after a read":      {func(c *app.Context) { app.GetEntry(&c.View, []byte("s")); remove("s")(c) }, 102, 102},
		"the largest value": {remove("a"), 1, 1 + app.TxWork/2},
		"several of those":  {remove("abc"), 3, app.TxWork},
	} {
		for rules, want := range map[uint32]uint64{chain.ProvenRules: test.before, chain.GuardedRules: test.now} {
			f := newFixture()
			f.Rules = rules
			for key, size := range map[string]int{"s": 25_600, "a": app.MaxValueBytes, "b": app.MaxValueBytes, "c": app.MaxValueBytes} {
				app.SetEntry(f.Context, []byte(key), make([]byte, size))
			}
			root := f.store.Root()
			work, err := f.run.Try(app.TxWork, func() error { test.do(f.Context); return nil })
			require.Equal(t, want, work, name)
			require.Equal(t, want == app.TxWork, err != nil, name)
			require.Equal(t, err != nil, root == f.store.Root(), "%s is undone if it fails", name)
		}
	}
}
