package largestate

import (
	"encoding/binary"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAToolsStateIsTheSameOnDiskAndLeavesNoFile(t *testing.T) {
	temporary := t.TempDir()
	t.Setenv("TMPDIR", temporary)
	var failure error
	numbers := func(add func(key, value []byte)) error {
		for i := range uint32(5000) {
			add(binary.BigEndian.AppendUint32(nil, i), make([]byte, i%300))
		}
		return failure
	}
	small, err := Scratch(numbers)
	require.NoError(t, err)
	large, err := scratch(numbers, 10_000)
	require.NoError(t, err)
	defer large.Close()
	require.Equal(t, []bool{false, true}, []bool{small.IsOnDisk(), large.IsOnDisk()})
	require.Equal(t, small.Root(), large.Root())

	failure = errors.New("the source ends badly")
	_, err = scratch(numbers, 10_000)
	require.ErrorIs(t, err, failure)
	left, err := os.ReadDir(temporary)
	require.NoError(t, err)
	require.Empty(t, left)

	failure = nil
	t.Setenv("TMPDIR", temporary+"/absent")
	_, err = scratch(numbers, 10_000)
	require.ErrorIs(t, err, ErrNotStored)
}
