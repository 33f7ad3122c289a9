package app_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
)

type size uint8

func (s size) MarshalText() ([]byte, error) { return []byte([]string{"small", "large"}[s]), nil }

func (*size) UnmarshalText([]byte) error { panic("unwritten") }

func TestABuildersMarshalersCannotPanicOrGiveBrokenText(t *testing.T) {
	order := app.NewOperation("order", func(*app.Context, size) error { return nil })
	_, err := order.ToJSON(order.With(7).Body)
	require.ErrorIs(t, err, app.ErrPanic)
	_, err = order.FromJSON([]byte(`"small"`))
	require.ErrorIs(t, err, app.ErrPanic)

	largest := app.NewQuery("largest", func(*app.View, struct{}) (size, error) { return 7, nil })
	_, err = largest.AnswerJSON(nil, nil)
	require.ErrorIs(t, err, app.ErrPanic)

	note := app.NewOperation("note", func(*app.Context, json.RawMessage) error { return nil })
	_, err = note.ToJSON(note.With(json.RawMessage("\"caf\xe9\"")).Body)
	require.ErrorContains(t, err, "UTF-8")
}
