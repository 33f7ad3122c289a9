package apptest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app/apptest"
	"harbor/app/testdata/lodger"
)

func TestHandlersThatUseTwoCollectionsOfOneNameFailTheTest(t *testing.T) {
	write, err := lodger.Application.Operation("write").FromJSON([]byte("1"))
	require.NoError(t, err)
	var complaint lastComplaint
	apptest.New(&complaint, lodger.Application, apptest.Funds{"alice": 0}).Must("alice", write)
	require.Contains(t, complaint, `two collections named "q"`)
	require.Contains(t, complaint, "store/store.go")
}
