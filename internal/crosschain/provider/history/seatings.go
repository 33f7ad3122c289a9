package history

import "harbor/app"

// A seating is a block that gave a seat to a validator that had none, under version 4 of the rules.
type seating struct {
	Validator string
	Height    uint64
}

type seatingAge struct {
	Height    uint64
	Validator string
}

// Each is filed twice: by validator, and in the order in which the horizon passes them.
var (
	seatings    = app.NewMap[seating, struct{}]("seating")
	seatingAges = app.NewMap[seatingAge, struct{}]("seating-age")
)

// NoteSeating records that this block gives a validator a seat.
func NoteSeating(c *app.Context, validator string) {
	seatings.Set(c, seating{validator, c.Height}, struct{}{})
	seatingAges.Set(c, seatingAge{c.Height, validator}, struct{}{})
}

// NextSeating returns the first block that gave a validator a seat, after one at or above the horizon.
func NextSeating(s app.State, validator string, after uint64) (height uint64, found bool) {
	for next := range seatings.Within(s, seating{validator, after + 1}, 1) {
		return next.Height, true
	}
	return 0, false
}

func dropSeatings(c *app.Context, horizon uint64) {
	budget := dropsPerBlock
	for old := range seatingAges.All(c) {
		if budget--; old.Height > horizon || budget < 0 {
			return
		}
		seatings.Delete(c, seating{old.Validator, old.Height})
		seatingAges.Delete(c, old)
	}
}
