package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/signerhost"
)

func TestAHostIsNotAllowedAMistypedLedger(t *testing.T) {
	w := newWorld(t)
	w.Step()
	require.NoError(t, (&signerhost.Config{Listen: signerhost.DefaultListen}).Save(w.home))
	allow := "signer allow north " + strings.Repeat("ab", 32) + " --ledger "
	w.json(allow + "quill,provider,2")
	w.refuse("quil", allow+"tessel,quil")
	w.json(allow + "mint --future-ledgers")
}
