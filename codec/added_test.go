package codec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/codec"
)

type grown struct {
	Old    uint8
	First  uint64 `codec:"added"`
	Second string `codec:"added" max:"2"`
}

func TestAddedFieldsLeaveOldValuesTheirBytes(t *testing.T) {
	for value, encoding := range map[grown][]byte{
		{Old: 7}:              {7},
		{Old: 7, First: 1}:    {7, 1},
		{Old: 7, Second: "a"}: {7, 0, 1, 'a'},
	} {
		require.Equal(t, encoding, codec.Encode(&value))
		decoded, err := codec.Decode[grown](encoding)
		require.NoError(t, err)
		require.Equal(t, value, decoded)
	}
}

func TestAddedFieldsHaveOneEncoding(t *testing.T) {
	for _, encoding := range [][]byte{{}, {7, 0}, {7, 1, 0}, {7, 0, 0}, {7, 0, 1, 'a', 0}} {
		_, err := codec.Decode[grown](encoding)
		require.ErrorIs(t, err, codec.ErrMalformed, "%v", encoding)
	}
	require.Error(t, codec.CheckBounds(&grown{Second: "abc"}))
}

func TestAddedFieldsMustEndTheEncoding(t *testing.T) {
	require.Panics(t, codec.Check[[]grown])
	require.Panics(t, codec.Check[struct{ Inner grown }])
	require.Panics(t, codec.Check[struct {
		New uint8 `codec:"added"`
		Old uint8
	}])
}
