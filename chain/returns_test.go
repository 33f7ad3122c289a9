package chain

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/codec"
)

func TestAnUpdateNamesAnyOfItsRecordsAsBackFromJail(t *testing.T) {
	var all []string
	var records []Validator
	for i := range MaxValidators {
		all = append(all, fmt.Sprint("v", i))
		records = append(records, Validator{Name: all[i]})
	}
	for _, names := range [][]string{nil, {"v0", "v63", "v64", "v255"}, all} {
		update := Update{Records: records}
		update.TellReturns(names)
		read, err := codec.Decode[Update](codec.Encode(&update))
		require.NoError(t, err)
		require.Equal(t, names, read.Returns())
	}
}
