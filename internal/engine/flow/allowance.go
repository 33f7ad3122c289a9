package flow

// An Outcome is what a final block shows an entry node of the room that there is.
type Outcome struct {
	// Bytes is the size of the block's transactions, of which Saved came from this node.
	Bytes, Saved int
	// Spare is the room for which its leader says that it had nothing.
	Spare int
}

// OnFinal takes a final block, and returns how many bytes an entry node may now hold for its clients, and
// send to one leader. That is what it can expect to have saved in the time that a transaction needs when
// nothing waits. More would only be a queue, so it is refused at the door.
//
// The node expects what blocks have lately taken from it, or an equal share, and the room that was spare. A
// leader that has taken next to nothing is not believed if it says that there was none.
func (w *Window) OnFinal(last Outcome) (allowance int) {
	spare := min(max(last.Spare, min(w.offeredBytes/4, usualOffer)-last.Bytes, 0), 4*max(w.offeredBytes, usualOffer))
	// A leader has room to spare if its forwards are stuck in full links, and more would only add to them.
	if w.chokedFor > 0 {
		w.chokedFor, spare = w.chokedFor-1, 0
	}
	w.OfferAfterBlock()
	w.restart()
	w.mostOffered = max(w.offered, w.mostOffered/8*7)
	w.concluded, w.offeredBytes, w.lastBytes, w.saved = false, w.OwnBytes(), last.Bytes, max(last.Saved, w.saved*3/4)

	// A burst earns a larger window while it streams, so spare room counts for more than it is.
	expected := max(w.saved, last.Bytes/w.Peers.Members().Len(), 1) + 4*spare
	// Blocks differ, so a queue of nearly one more must not cost anyone a refusal.
	blocksUnderWay := 1.75 + 2*w.Pace.Usual().Seconds()/w.Pace.Period().Seconds()
	return int(float64(expected) * min(blocksUnderWay, 4))
}
