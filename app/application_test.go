package app_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
)

type note struct {
	Slot uint8  `json:"slot"`
	Text string `json:"text" max:"8"`
}

func (n note) Check() error {
	if n.Text == "panic" {
		panic("in a check")
	}
	if n.Text == "" {
		return errors.New("the note is empty")
	}
	return nil
}

var (
	write = app.NewOperation("write", func(c *app.Context, n note) error {
		texts.Set(c, n.Slot, n.Text)
		return nil
	})
	read = app.NewQuery("read", func(v *app.View, slot uint8) (string, error) {
		for slot == 255 {
			texts.Has(v, slot)
		}
		text, _ := texts.Get(v, slot)
		return text, nil
	})
)

func TestAnOperationGoesFromJSONToStateAndAQueryReadsItBack(t *testing.T) {
	f := newFixture()
	operation, err := write.FromJSON([]byte(`{"slot": 3, "text": "hello"}`))
	require.NoError(t, err)
	require.Equal(t, write.With(note{3, "hello"}), operation)
	text, err := write.ToJSON(operation.Body)
	require.NoError(t, err)
	require.JSONEq(t, `{"slot": 3, "text": "hello"}`, string(text))

	step, err := write.Decode(operation.Body)
	require.NoError(t, err)
	require.NoError(t, step.Apply(f.Context))
	answer, err := read.AnswerJSON(app.NewView(f.store, app.Namespace, app.Moment{}), []byte("3"))
	require.NoError(t, err)
	require.Equal(t, `"hello"`, string(answer))
}

func TestABadOperationIsRefusedBeforeItRuns(t *testing.T) {
	for name, body := range map[string][]byte{
		"no bytes":         nil,
		"trailing bytes":   append(write.With(note{1, "a"}).Body, 0),
		"text over limit":  append([]byte{1, 9}, "123456789"...),
		"a failed check":   write.With(note{}).Body,
		"a check's panics": write.With(note{1, "panic"}).Body,
	} {
		step, err := write.Decode(body)
		require.Error(t, err, name)
		require.Nil(t, step, name)
	}
}

func TestJSONThatDoesNotFitTheTypeIsRefused(t *testing.T) {
	for _, text := range []string{`{"sloth": 1}`, `{"slot": -1}`, `{"slot": 256}`, `{"slot": 1.5}`, `[`, `{} {}`} {
		_, err := write.FromJSON([]byte(text))
		require.ErrorIs(t, err, app.ErrInvalid, text)
	}
}

func TestAnEndlessQueryRunsOutOfWork(t *testing.T) {
	_, err := read.Answer(app.NewView(newFixture().store, app.Namespace, app.Moment{}), 255)
	require.ErrorIs(t, err, app.ErrTooMuchWork)
}

func TestABalanceOfNobodyIsRefusedRatherThanZero(t *testing.T) {
	_, err := app.Balance.AnswerJSON(nil, []byte("{}"))
	require.ErrorIs(t, err, app.ErrInvalid)
}

func TestAnApplicationThatCouldNotRunIsRefused(t *testing.T) {
	twin := app.NewOperation("write", func(*app.Context, note) error { return nil })
	shadow := app.NewQuery("balance", func(*app.View, note) (bool, error) { return true, nil })
	for want, application := range map[string]*app.Application{
		"lower-case":     {Name: "Notes", Version: 1},
		"Version":        {Name: "notes"},
		"two operations": {Name: "notes", Version: 1, Operations: []app.AnyOperation{write, twin}},
		"two queries":    {Name: "notes", Version: 1, Queries: []app.AnyQuery{shadow}},
	} {
		require.ErrorContains(t, application.Check(), want)
	}

	notes := &app.Application{Name: "notes", Version: 1, Operations: []app.AnyOperation{write}, Queries: []app.AnyQuery{read}}
	require.NoError(t, notes.Check())
	require.Same(t, app.Supply, notes.Query("supply"))
	require.Nil(t, notes.Operation("erase"))
}
