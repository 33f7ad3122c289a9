package peer

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFramesCarryEachLaneInOrderHoweverTheyInterleave(t *testing.T) {
	noise := randomBytes(3 * batchBytes)
	rapid.Check(t, func(t *rapid.T) {
		var (
			o              outbox
			wire           bytes.Buffer
			sent, received [laneCount][][]byte
		)
		take := func() {
			batch, _ := o.take(nil)
			require.LessOrEqual(t, len(batch), batchBytes)
			wire.Write(batch)
		}
		for range rapid.IntRange(1, 20).Draw(t, "messages") {
			lane := lane(rapid.IntRange(0, 1).Draw(t, "lane"))
			size := rapid.IntRange(0, 10).Draw(t, "pieces")*maxPieceBytes + rapid.IntRange(0, maxPieceBytes).Draw(t, "rest")
			sent[lane] = append(sent[lane], noise[len(noise)-size:])
			require.True(t, o.push(lane, noise[len(noise)-size:], testMaxMessage))
			if rapid.Bool().Draw(t, "writes") {
				o.pushControl(kindPing, 7)
				take()
			}
		}
		for !o.isEmpty() {
			take()
		}
		require.Zero(t, o.bytes())
		reader := frameReader{source: &wire, maxMessage: testMaxMessage}
		for wire.Len() > 0 {
			f, err := reader.next()
			require.NoError(t, err)
			if f.message != nil {
				received[f.kind] = append(received[f.kind], f.message)
			}
		}
		for lane := range laneCount {
			require.True(t, slices.EqualFunc(sent[lane], received[lane], bytes.Equal))
		}
	})
}

func TestBadFramesAreGarbage(t *testing.T) {
	for name, wire := range map[string][]byte{
		"unknown kind":      {6, 0, 0},
		"piece too large":   {0, 0xff, 0xff},
		"empty piece":       {continued, 0, 0},
		"message too large": {continued, 0, 3, 1, 2, 3, 0, 0, 2},
	} {
		reader := frameReader{source: bytes.NewReader(wire), maxMessage: 4}
		var err error
		for err == nil {
			_, err = reader.next()
		}
		require.ErrorIs(t, err, errGarbage, name)
	}
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 2, 'h', 'i', kindPing, 1, 2})
	f.Add([]byte{3, 0, 1, 'a', 0, 0, 0, 1, 0, 1, 'b'})
	f.Add([]byte{2, 0x3f, 0xfd})
	f.Fuzz(func(t *testing.T, wire []byte) {
		const maxMessage = 40_000
		reader := frameReader{source: bytes.NewReader(wire), maxMessage: maxMessage}
		for {
			f, err := reader.next()
			require.LessOrEqual(t, len(f.message), maxMessage)
			require.LessOrEqual(t, int(reader.held.Load()), len(wire)+int(laneCount)*maxPieceBytes)
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				return
			}
			if err != nil {
				require.ErrorIs(t, err, errGarbage)
				return
			}
		}
	})
}
