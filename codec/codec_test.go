package codec

import (
	"encoding/hex"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

type sample struct {
	Small  uint8
	Flag   bool
	Number uint32
	Fixed  [2]byte
	Text   string `max:"4"`
	Raw    []byte
	List   []uint64 `max:"3"`
	Maybe  *struct{ Pair [2]uint16 }
}

var (
	full    = sample{200, true, 300, [2]byte{0xaa, 0xbb}, "hé", []byte{9}, []uint64{0, 1 << 63}, &struct{ Pair [2]uint16 }{[2]uint16{1, 128}}}
	fullHex = "c8" + "01" + "ac02" + "aabb" + "0368c3a9" + "0109" + "020080808080808080808001" + "01018001"
)

func TestEveryKindHasFixedBytes(t *testing.T) {
	raw := Encode(&full)
	require.Equal(t, fullHex, hex.EncodeToString(raw))
	decoded, err := Decode[sample](raw)
	require.NoError(t, err)
	clear(raw)
	require.Equal(t, full, decoded)
}

func TestEveryOtherEncodingIsRefused(t *testing.T) {
	for cause, text := range map[string]string{
		"neither 0 nor 1":   "00" + "02",
		"shortest form":     "0000" + "8000",
		"does not fit":      "0000" + "8080808010",
		"overflows":         "0000" + "ffffffffffffffffff02",
		"over the limit":    "0000000000" + "056162636465",
		"not valid UTF-8":   "0000000000" + "01ff",
		"ends too soon":     "000000000000" + "ffffffff07",
		"follow the value":  fullHex + "00",
		"List: it ends too": "00000000000000" + "0301",
	} {
		raw, err := hex.DecodeString(text)
		require.NoError(t, err)
		_, err = Decode[sample](raw)
		require.ErrorIs(t, err, ErrMalformed)
		require.ErrorContains(t, err, cause)
	}
}

type nested struct {
	Small uint8
	Rows  [2]struct {
		Name  string `max:"2"`
		Count uint16
	}
	Lists [][]string
}

func TestFieldsWithinFieldsKeepTheirPlacesAndNames(t *testing.T) {
	value := nested{Small: 1, Lists: [][]string{{"a", strings.Repeat("b", 100)}, nil, {""}}}
	value.Rows[0].Name, value.Rows[1].Name, value.Rows[1].Count = "x", "yz", 65535
	raw := Encode(&value)
	decoded, err := Decode[nested](raw)
	require.NoError(t, err)
	clear(raw)
	runtime.GC()
	require.Equal(t, value, decoded)

	value.Rows[1].Name = "xyz"
	_, err = Decode[nested](Encode(&value))
	require.ErrorContains(t, err, "Rows: 1: Name: length 3")
	require.ErrorContains(t, CheckBounds(&value), "Rows: 1: Name: length 3")
}

func TestStringsThatShareASlotStayApart(t *testing.T) {
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for i := range 3 * len(knownTexts) {
				text := strconv.Itoa(i)
				if decoded, err := Decode[string](Encode(&text)); err != nil || decoded != text {
					t.Errorf("%q came back as %q, %v", text, decoded, err)
				}
			}
		})
	}
	group.Wait()
}

type recursive struct{ Next *recursive }

func TestTypesWithoutOneEncodingPanicAtOnce(t *testing.T) {
	require.Panics(t, Check[map[string]uint8])
	require.Panics(t, Check[[]float64])
	require.Panics(t, Check[int])
	require.Panics(t, Check[recursive])
	require.Panics(t, Check[struct{ _ uint8 }])
}

func FuzzWhateverDecodesEncodesToTheSameBytes(f *testing.F) {
	f.Add(Encode(&full))
	f.Add(Encode(&sample{}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if value, err := Decode[sample](raw); err == nil {
			require.Equal(t, raw, Encode(&value))
		}
	})
}
