package flow

// BacklogRoom is how far a backlog may fill a block. When a region returns every ledger has one, and a window
// counts only a machine's jobs: with its links and its kernel it does three or four times that work.
func BacklogRoom(window int) int { return window / 4 }

// An Allowance is how many bytes an entry node may hold for its clients, and send to one leader.
type Allowance struct {
	Bytes int
	// Backlog is how much of a backlog is worth sending at one height, to however many leaders in turn.
	Backlog int
}

// An Outcome is what a final block shows an entry node of the room that there is.
type Outcome struct {
	// Bytes is the size of the block's transactions, of which Saved came from this node.
	Bytes, Saved int
	// Spare is the room for which its leader says that it had nothing fresh.
	Spare int
}

// OnFinal takes a final block, and returns the new allowance. That is what the node can expect to have saved
// in the time that a transaction needs when nothing waits. More would only be a queue, so it is refused at the door.
//
// The node expects what blocks have lately taken from it, or an equal share, and the room that was spare. A
// leader that has taken next to nothing is not believed if it says that there was none.
func (w *Window) OnFinal(last Outcome) Allowance {
	spare := min(max(last.Spare, min(w.offeredBytes/4, usualOffer)-last.Bytes, 0), 4*max(w.offeredBytes, usualOffer))
	// A leader has room to spare if its forwards are stuck in full links, and more would only add to them.
	if w.chokedFor > 0 {
		w.chokedFor, spare = w.chokedFor-1, 0
	}
	w.OfferAfterBlock()
	w.restart()
	w.mostOffered = max(w.offered, w.mostOffered/8*7)
	w.concluded, w.offeredBytes, w.lastBytes, w.saved = false, w.OwnBytes(), last.Bytes, max(last.Saved, w.saved*3/4)

	// Blocks differ, so a queue of nearly one more must not cost anyone a refusal.
	blocksUnderWay := min(1.75+2*w.Pace.Usual().Seconds()/w.Pace.Period().Seconds(), 4)
	expected := max(w.saved, last.Bytes/w.Peers.Members().Len(), 1)
	return Allowance{
		// A burst earns a larger window while it streams, so spare room counts for more than it is.
		Bytes: int(float64(expected+4*spare) * blocksUnderWay),
		// Where one node has a backlog, many do, so each starts from its share and doubles what is taken.
		Backlog: int(float64(max(expected, BacklogRoom(last.Bytes+spare)/w.Peers.Members().Len())) * blocksUnderWay),
	}
}
