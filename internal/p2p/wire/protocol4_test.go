package wire

import (
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The file holds the samples as release 0.3.0 encodes them, and -update never rewrites it.
func TestAPeerOfProtocol4GetsItsOwnKindsUnchangedAndNoOther(t *testing.T) {
	var sent strings.Builder
	for i, m := range samples() {
		if raw := ForProtocol4(Encode(m)); m.WantWhereabouts != nil {
			require.Equal(t, Encode(&Message{Call: &Call{Nonce: m.WantWhereabouts.Nonce}}), raw)
		} else if raw != nil {
			fmt.Fprintf(&sent, "%s %x\n", reflect.TypeFor[Message]().Field(i).Name, raw)
		}
	}
	want, err := os.ReadFile("testdata/protocol4.txt")
	require.NoError(t, err)
	require.Equal(t, string(want), sent.String())

	nextKind := append(make([]byte, reflect.TypeFor[Message]().NumField()), 1)
	require.Nil(t, ForProtocol4(nextKind))
}
