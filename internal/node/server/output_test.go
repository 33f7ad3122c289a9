package server

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type packets []string

func (p *packets) Write(data []byte) (int, error) {
	*p = append(*p, string(data))
	return len(data), nil
}

func TestWindowUpdatesLeaveWithTheNextWriteOrSoonAfterAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const update = updateStart + "\x00\x00\x00\x01\x00\x00\x10\x00"
		var sent packets
		out, large := &output{socket: &sent}, strings.Repeat("x", maxHeldBytes)
		for _, data := range []string{update, update + update, "answer", "another", update, large, update} {
			count, err := io.WriteString(out, data)
			require.NoError(t, err)
			require.Len(t, data, count)
		}
		time.Sleep(holdUpdatesFor)
		synctest.Wait()
		require.Equal(t, packets{update + update + update + "answer", "another", update, large, update}, sent)
	})
}
