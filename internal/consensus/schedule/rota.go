package schedule

import (
	"slices"
	"strings"

	"harbor/chain"
)

// Horizon is how many heights ahead a block names the first leader, so that entry nodes know where to
// send what the next block is too soon for.
const Horizon = 3

// A Rota is the part of a ledger's state that decides who leads. It never changes; Next makes another.
type Rota struct {
	Line *Line
	Turns
}

// Turns is the part of a rota that every block changes.
type Turns struct {
	// Point is where the walk along the line has got to.
	Point uint64
	// Coming names the first leaders of the next heights.
	Coming [Horizon]string
	// Witnesses are the newest distinct leaders, the newest first, and as many as hold over a third of the power.
	Witnesses []Witness
	// Lapses has, in order of name, the validators that have lately missed a block or a turn.
	Lapses []Lapse
}

// A Witness is a validator, and the last block that it led.
type Witness struct {
	Name   string
	Height uint64
}

// A Lapse is what stands against a validator.
type Lapse struct {
	Name string
	// LeftOutSince is the first of the newest blocks that all leave it out of their attendance, or 0.
	LeftOutSince uint64
	// Away means that it is passed over until a block includes it.
	Away bool
	// Missed counts its turns in a row whose block another built, and Forfeits those that it is yet to sit out.
	Missed, Forfeits uint8
}

// A Block is what a rota goes by. It holds no round, since nodes may have certificates of different rounds.
type Block struct {
	Height uint64
	Parent chain.Hash
	Leader string
	// Absent names, in order, those whom its attendance leaves out.
	Absent []string
	// Signers is the set that certifies it, and Next that of the block after.
	Signers, Next *chain.Set
}

const (
	// awayAfter is how many blocks in a row must leave a validator out. When blocks are short, a distant
	// validator attends only a few.
	awayAfter = 16
	// carefulRounds is how many rounds pass over anyone. Later ones do not, so that every height ends.
	carefulRounds = 4
	// longestWalk bounds the search for a first leader. Two thirds of the line at most is passed over, as a rule.
	longestWalk = 64
)

// forfeits is how many turns a validator sits out after missing so many in a row. One is bad luck.
var forfeits = [...]uint8{0, 0, 2, 8, 32}

// Start returns the first rota of a ledger, after a block or a genesis that has that hash.
func Start(height uint64, hash chain.Hash, next *chain.Set) *Rota {
	r := &Rota{Line: drawLine(next, height, hash)}
	for i := range r.Coming {
		r.Coming[i] = r.walk(next)
	}
	return r
}

// Next returns the rota after one more block.
func (r *Rota) Next(b Block) *Rota {
	next := &Rota{Line: r.Line, Turns: Turns{Point: r.Point, Lapses: slices.Clone(r.Lapses)}}
	if b.Height >= r.Line.Until || b.Next.Hash() != b.Signers.Hash() && !r.Line.standsFor(b.Next) {
		next.Line = drawLine(b.Next, b.Height, b.Parent)
	}
	next.judgeAttendance(b, next.hear(b, r.Witnesses))
	next.judgeTurn(b, r.Coming[0])
	copy(next.Coming[:], r.Coming[1:])
	next.Coming[Horizon-1] = next.walk(b.Next)
	// One that is on the line keeps its record, or a block outside the set would clear it.
	next.Lapses = slices.DeleteFunc(next.Lapses, func(l Lapse) bool {
		_, seated := b.Next.ByName(l.Name)
		return l == Lapse{Name: l.Name} || !seated && !slices.ContainsFunc(next.Line.Stretches, func(s Stretch) bool { return s.Name == l.Name })
	})
	return next
}

// hear adds a block's leader to the witnesses. It returns the newest height from which on the leaders
// hold over a third of the power, so that one of them is honest, or 0.
func (r *Rota) hear(b Block, earlier []Witness) (since uint64) {
	var power uint64
	for i, witness := range slices.Concat([]Witness{{b.Leader, b.Height}}, earlier) {
		seat, seated := b.Signers.ByName(witness.Name)
		if !seated || i > 0 && witness.Name == b.Leader {
			continue
		}
		r.Witnesses, power = append(r.Witnesses, witness), power+b.Signers.Members()[seat].Power
		if b.Signers.IsOverThird(power) {
			return witness.Height
		}
	}
	return 0
}

// judgeAttendance takes one signature as proof of presence, and only many leaders' word for absence.
func (r *Rota) judgeAttendance(b Block, witnessedSince uint64) {
	for i := range r.Lapses {
		if _, absent := slices.BinarySearch(b.Absent, r.Lapses[i].Name); !absent {
			r.Lapses[i].LeftOutSince, r.Lapses[i].Away = 0, false
		}
	}
	for _, name := range b.Absent {
		lapse := r.open(name)
		if lapse.LeftOutSince == 0 {
			lapse.LeftOutSince = b.Height
		}
		if b.Height+1-lapse.LeftOutSince >= awayAfter && lapse.LeftOutSince <= witnessedSince {
			lapse.Away = true
		}
	}
}

// judgeTurn goes by who built the block. It takes a quorum to skip a first leader, and honest
// validators join in only once it is late or gone.
func (r *Rota) judgeTurn(b Block, first string) {
	if lapse := r.find(b.Leader); lapse != nil {
		lapse.Missed, lapse.Forfeits = 0, 0
	}
	seat, seated := b.Signers.ByName(first)
	if !seated || first == b.Leader {
		return
	}
	// If over a third seem to fail then the network is at fault, and fewer leaders would not cure it.
	power := b.Signers.Members()[seat].Power
	for _, other := range r.Lapses {
		if seat, seated := b.Signers.ByName(other.Name); seated && other.Name != first && other.passesOver() {
			power += b.Signers.Members()[seat].Power
		}
	}
	lapse := r.open(first)
	lapse.Away, lapse.Missed = true, min(lapse.Missed+1, uint8(len(forfeits)-1))
	if !b.Signers.IsOverThird(power) {
		lapse.Forfeits = forfeits[lapse.Missed]
	}
}

// walk returns the next validator on the line that may lead. A turn that is passed over is dropped and
// goes to nobody in particular, so no place is better for being next to another.
func (r *Rota) walk(set *chain.Set) (name string) {
	line := r.Line.ends()
	for range longestWalk {
		r.Point += goldenStep
		name = r.Line.Stretches[line.at(r.Point)].Name
		lapse := r.find(name)
		if _, seated := set.ByName(name); seated && !lapse.passesOver() {
			break
		}
		if lapse != nil && lapse.Forfeits > 0 {
			lapse.Forfeits--
		}
	}
	return name
}

func (l *Lapse) passesOver() bool { return l != nil && (l.Away || l.Forfeits > 0) }

func (r *Rota) search(name string) (int, bool) {
	return slices.BinarySearchFunc(r.Lapses, name, func(l Lapse, name string) int { return strings.Compare(l.Name, name) })
}

func (r *Rota) find(name string) *Lapse {
	if at, found := r.search(name); found {
		return &r.Lapses[at]
	}
	return nil
}

func (r *Rota) open(name string) *Lapse {
	at, found := r.search(name)
	if !found {
		r.Lapses = slices.Insert(r.Lapses, at, Lapse{Name: name})
	}
	return &r.Lapses[at]
}

// IsAway reports whether a validator has missed its turn, or an honest leader's block among many, and has
// not been seen since.
func (r *Rota) IsAway(name string) bool {
	lapse := r.find(name)
	return lapse != nil && lapse.Away
}

// LeftOutOf returns how many blocks in a row, up to the rota's own at a height, leave a validator out of their attendance.
func (r *Rota) LeftOutOf(name string, height uint64) uint64 {
	if lapse := r.find(name); lapse != nil && lapse.LeftOutSince != 0 {
		return height + 1 - lapse.LeftOutSince
	}
	return 0
}

// Schedule returns that of the height which comes so many after the next, for the next height's set. Its
// first leader is certain, as long as that validator stays in the set. ahead is below Horizon.
func (r *Rota) Schedule(height uint64, ahead int, set *chain.Set) *Schedule {
	lengths := r.Line.lengthsIn(set)
	s := &Schedule{set: set, origin: height * thirdStep, ends: endsOf(lengths)}
	for _, lapse := range r.Lapses {
		if seat, seated := set.ByName(lapse.Name); seated && lapse.passesOver() {
			lengths[seat] = 0
		}
	}
	if seat, seated := set.ByName(r.Coming[ahead]); seated {
		s.chosen, lengths[seat] = append(s.chosen, seat), 0
	}
	for left := endsOf(lengths); len(s.chosen) < carefulRounds && left.length() > 0; {
		seat := left.at(s.point(uint32(len(s.chosen))))
		s.chosen = append(s.chosen, seat)
		left.drop(seat)
	}
	return s
}
