package schema_test

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/schema"
	"harbor/chain"
	"harbor/internal/knownbug"
)

// A quote only writes its own JSON.
type quote struct {
	Price uint64    `json:"price"`
	Floor uint64    `json:"floor"`
	Picks [3]uint64 `json:"picks,omitzero"`
}

func (quote) MarshalJSON() ([]byte, error) { return []byte("{}"), nil }

// A ticket reads its own JSON in the usual way. Any side but "buy" sells.
type ticket struct {
	Price uint64
	Picks [3]uint64
	Tags  []uint64
	Buys  bool
}

func (t *ticket) UnmarshalJSON(text []byte) error {
	var given struct {
		Price uint64
		Picks [3]uint64
		Tags  []uint64
		Side  string
	}
	err := json.Unmarshal(text, &given)
	*t = ticket{given.Price, given.Picks, given.Tags, given.Side == "buy"}
	return err
}

type limits struct{ Price, Count uint64 }

func (l *limits) UnmarshalJSON(text []byte) error {
	given := map[string]uint64{"count": 1}
	err := json.Unmarshal(text, &given)
	*l = limits{given["price"], given["count"]}
	return err
}

// A mask is written as the list of its bits.
type mask uint64

func (m *mask) UnmarshalJSON(text []byte) error {
	var bits []uint
	err := json.Unmarshal(text, &bits)
	for _, bit := range bits {
		*m |= 1 << bit
	}
	return err
}

type (
	Terms struct{ Price, Floor uint64 }
	Extra struct{ Tip uint64 }
	// An offer's description cannot lift its embedded fields.
	offer struct {
		Terms
		*Extra
	}
)

// A leg refuses null, as the manual asks.
type leg struct{ Price uint64 }

func (l *leg) UnmarshalJSON(text []byte) error {
	type plain leg
	if err := json.Unmarshal(text, (*plain)(l)); err != nil || l.Price > 0 {
		return err
	}
	return errors.New("a leg needs a price")
}

type route struct {
	Legs   [3]leg
	Spares []leg
}

func (r *route) UnmarshalJSON(text []byte) error {
	type plain route
	return json.Unmarshal(text, (*plain)(r))
}

// A split has a rule that refuses any filler.
type split struct{ Legs [3]leg }

func (s *split) UnmarshalJSON(text []byte) error {
	type plain split
	if err := json.Unmarshal(text, (*plain)(s)); err != nil || s.Legs[0].Price+s.Legs[1].Price+s.Legs[2].Price <= 100 {
		return err
	}
	return errors.New("the prices pass 100")
}

// A terseSplit hides the errors of package json.
type terseSplit split

func (s *terseSplit) UnmarshalJSON(text []byte) error {
	if (*split)(s).UnmarshalJSON(text) != nil {
		return errors.New("it is no split")
	}
	return nil
}

// A bareSplit is written as its legs alone.
type bareSplit split

func (s *bareSplit) UnmarshalJSON(text []byte) error {
	return (*terseSplit)(s).UnmarshalJSON([]byte(`{"legs":` + string(text) + `}`))
}

type renamedSplit split

func (s *renamedSplit) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &struct{ Parts *bareSplit }{(*bareSplit)(s)})
}

// A flatSplit is read as a terseSplit, and keeps no array.
type flatSplit struct{ First, Second, Third uint64 }

func (s *flatSplit) UnmarshalJSON(text []byte) error {
	var given terseSplit
	err := given.UnmarshalJSON(text)
	*s = flatSplit{given.Legs[0].Price, given.Legs[1].Price, given.Legs[2].Price}
	return err
}

// A hand keeps a list of any length in an array.
type hand struct {
	Cards [5]uint64
	Count uint8
}

func (h *hand) UnmarshalJSON(text []byte) error {
	var cards []uint64
	err := json.Unmarshal(text, &cards)
	h.Count = uint8(copy(h.Cards[:], cards))
	return err
}

type wideMask [4]uint64

func (m *wideMask) UnmarshalJSON(text []byte) error {
	var bits []uint16
	err := json.Unmarshal(text, &bits)
	for _, bit := range bits {
		m[bit/64] |= 1 << (bit % 64)
	}
	return err
}

// A trail is a list of points, or one point alone.
type trail [][2]uint64

func (t *trail) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, (*[][2]uint64)(t)) == nil {
		return nil
	}
	*t = make(trail, 1)
	return json.Unmarshal(text, &(*t)[0])
}

// A tagged is a list of names, or one name and its weight.
type tagged []string

func (t *tagged) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, (*[]string)(t)) == nil {
		return nil
	}
	var pair [2]json.RawMessage
	if err := json.Unmarshal(text, &pair); err != nil {
		return err
	}
	*t = make(tagged, 1)
	return errors.Join(json.Unmarshal(pair[0], &(*t)[0]), json.Unmarshal(pair[1], new(uint8)))
}

// A ballot has no array but an address.
type ballot struct {
	Choices []uint16
	Proxy   chain.Address
}

func (b *ballot) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &struct{ Options *[]uint16 }{&b.Choices})
}

// A countedHand is given its count.
type countedHand hand

func (h *countedHand) UnmarshalJSON(text []byte) error {
	var given struct {
		Cards []uint64
		Count uint8
	}
	err := json.Unmarshal(text, &given)
	h.Count = given.Count
	copy(h.Cards[:], given.Cards)
	return err
}

// A ranking keeps its whole list, and the first three again.
type ranking struct {
	All    []uint64
	Podium [3]uint64
}

func (r *ranking) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, &r.All)
	copy(r.Podium[:], r.All)
	return err
}

// seats are bits that are numbered from 1.
type seats [2]uint64

func (s *seats) UnmarshalJSON(text []byte) error {
	var numbers []uint8
	err := json.Unmarshal(text, &numbers)
	for _, number := range numbers {
		s[(number-1)/64%2] |= 1 << ((number - 1) % 64)
	}
	return err
}

// A basket has no tags and no code of its own.
type basket struct {
	First  limits
	Others []struct{ Ticket *ticket }
}

func readAs[T any](text []byte) ([]byte, error) {
	operation, err := app.NewOperation("own", func(*app.Context, T) error { return nil }).FromJSON(text)
	return operation.Body, err
}

func checkOwn[T any](t *testing.T, sound []string, refused map[string]string) {
	read := readAs[T]
	for _, text := range sound {
		want, _ := read([]byte(text))
		got, err := schema.OfArguments[T]().EncodeWith([]byte(text), read)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
	for text, cause := range refused {
		t.Run(text, func(t *testing.T) {
			_, err := schema.OfArguments[T]().EncodeWith([]byte(text), read)
			require.ErrorContains(t, err, cause)
		})
	}
}

func TestWhatATypesOwnCodeWouldDropOrPadIsRefused(t *testing.T) {
	const unread = `": the application does not read it`
	checkOwn[quote](t, []string{`{"price":12,"floor":0}`}, map[string]string{
		`{"price":12}`:                             `"floor": it is missing`,
		`{"price":12,"floor":null}`:                `"floor": it is missing`,
		`{"price":12,"floor":9,"picks":[4,5,6,7]}`: "4 elements, not 3",
	})
	checkOwn[ticket](t, []string{` { "picks" : [ 4, 0, 0 ], "PRICE": 0, "tags": [ ] } `, `{"tags":[1,1],"side":"sell"}`}, map[string]string{
		`{"picks":[4,5,6,7]}`:              "picks[3]" + unread,
		`{"picks":[4,5]}`:                  `"picks": it has 2 elements`,
		`{"picks":[]}`:                     `"picks": it has 0 elements`,
		`{"Price":1,"price":12}`:           "Price" + unread,
		`{"price":1,"Price":12,"cuont":3}`: "price" + unread,
	})
	checkOwn[limits](t, []string{`{"price":0,"count":1}`}, map[string]string{
		`{"price":12,"cuont":3}`: "cuont" + unread,
		`{"Price":12}`:           "Price" + unread,
	})
	checkOwn[offer](t, []string{`{"price":1,"floor":2}`, `{"price":1,"floor":2,"tip":3}`}, map[string]string{
		`{"price":1,"tip":3}`: `"Floor": it is missing`,
	})
	checkOwn[basket](t, []string{`{"first":{"price":1},"OTHERS":[{"ticket":{"picks":[4,5,6]}}]}`}, map[string]string{
		`{"first":{"price":1,"cuont":3},"others":[]}`:                 "first.cuont" + unread,
		`{"First":{"price":1},"others":[{"ticket":{"picks":[4,5]}}]}`: `"others[0].ticket.picks": it has 2 elements`,
	})
	checkOwn[route](t, []string{`{"legs":[{"price":4},{"price":5},{"price":5}],"spares":[{"price":6}]}`, `{"spares":[]}`}, map[string]string{
		`{"legs":[{"price":4},{"price":5}]}`: `"legs": it has 2 elements`,
		`{"legs":[{"price":4}]}`:             `"legs": it has 1 elements`,
	})
	checkOwn[terseSplit](t, nil, map[string]string{`{"legs":[{"price":4},{"price":5}]}`: `"legs": it has 2 elements`})
	checkOwn[mask](t, []string{`[0,3,3]`, `[]`}, nil)
	checkOwn[json.RawMessage](t, []string{`{"b": [1], "a": {"A": 1, "a": 2}}`}, nil)
}

func TestASoundListIsTakenThoughItResemblesAPaddedArray(t *testing.T) {
	for name, check := range map[string]func(*testing.T){
		"a count":         func(t *testing.T) { checkOwn[hand](t, []string{`[]`, `[7]`, `[7,8]`}, nil) },
		"a given count":   func(t *testing.T) { checkOwn[countedHand](t, []string{`{"cards":[7,8],"count":2}`}, nil) },
		"bits":            func(t *testing.T) { checkOwn[wideMask](t, []string{`[]`, `[0]`, `[1,70]`}, nil) },
		"bits from 1":     func(t *testing.T) { checkOwn[seats](t, []string{`[1]`, `[2]`}, nil) },
		"an address":      func(t *testing.T) { checkOwn[ballot](t, []string{`{"options":[0]}`}, nil) },
		"a copy":          func(t *testing.T) { checkOwn[ranking](t, []string{`[9,5]`}, nil) },
		"points or one":   func(t *testing.T) { checkOwn[trail](t, []string{`[]`, `[[1,2]]`, `[1,2]`}, nil) },
		"names or a pair": func(t *testing.T) { checkOwn[tagged](t, []string{`["a"]`}, nil) },
	} {
		t.Run(name, check)
	}
}

// expectPadding shows the known bug for each of some short lists.
func expectPadding[T any](t *testing.T, whole string, short ...string) {
	checkOwn[T](t, []string{whole}, nil)
	for _, text := range short {
		t.Run(text, func(t *testing.T) {
			_, err := schema.OfArguments[T]().EncodeWith([]byte(text), readAs[T])
			knownbug.Expect(t, "builder-pads-array-under-a-rule", func(t require.TestingT) { require.Error(t, err) })
		})
	}
}

func TestAShortListIsRefusedThoughARuleRefusesEveryFiller(t *testing.T) {
	const short, whole = `[{"price":40},{"price":35}]`, `[{"price":40},{"price":35},{"price":25}]`
	expectPadding[split](t, `{"legs":`+whole+`}`, `{"legs":`+short+`}`, `{"legs":[]}`)
	expectPadding[terseSplit](t, `{"legs":`+whole+`}`, `{"legs":`+short+`}`)
	expectPadding[flatSplit](t, `{"legs":`+whole+`}`, `{"legs":`+short+`}`)
	expectPadding[struct{ All []*terseSplit }](t, `{"all":[{"LEGS":`+whole+`}]}`, `{"all":[{"LEGS":`+short+`}]}`)
	expectPadding[bareSplit](t, whole, short)
	expectPadding[renamedSplit](t, `{"parts":`+whole+`}`, `{"parts":`+short+`}`)
}
