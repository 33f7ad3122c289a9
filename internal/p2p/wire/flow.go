package wire

// A Credit lets its receiver forward so many more bytes of transactions to a leader of a height. As a Demand it asks for that.
type Credit struct {
	Height uint64
	Bytes  uint32
	// Backlog is as in a Forward.
	Backlog bool
}

// A Probe follows a burst of shards, and is answered at once. Its sender learns from that how long the burst queued.
type Probe struct {
	Number   uint32
	IsAnswer bool
	Padding  []byte `max:"65536"`
}

// MaxPadding is how many bytes of Padding a Probe may have.
const MaxPadding = 64 << 10

// BlockBytes returns how much of a block a Shard or a Part holds.
func (m *Message) BlockBytes() int {
	if m.Shard != nil {
		return len(m.Shard.Data)
	}
	return len(m.Part.Whole)
}
