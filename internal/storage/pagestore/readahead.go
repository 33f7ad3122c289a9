package pagestore

import "harbor/internal/storage/disk"

// An Order has the disk fetch pages that are about to be read. Neighbours are fetched together.
type Order struct {
	edition *Edition
	// The range that is yet to be asked for.
	file       *file
	start, end int
}

// Order starts an empty one.
func (e *Edition) Order() Order { return Order{edition: e} }

// Add takes any number. A failure is left for Read to find.
func (o *Order) Add(number Number) {
	if s, slot, _ := o.edition.shelfOf(number); s != nil {
		o.add(s.file, s.slots[slot].extent)
	}
}

func (o *Order) add(f *file, at extent) {
	if f != o.file || int(at.offset) != o.end || at.end()-o.start > disk.MostEarlyBytes {
		o.Send()
		o.file, o.start = f, int(at.offset)
	}
	o.end = at.end()
}

// Send comes after the last Add.
func (o *Order) Send() {
	if o.file != nil {
		disk.StartRead(o.file.File, int64(o.start), int64(o.end-o.start))
		o.file = nil
	}
}

// order fetches the pages of some slots.
func (s *shelf) order(first, end int) {
	var o Order
	for _, slot := range s.slots[first:min(end, len(s.slots))] {
		if slot.size > 0 {
			o.add(s.file, slot.extent)
		}
	}
	o.Send()
}
